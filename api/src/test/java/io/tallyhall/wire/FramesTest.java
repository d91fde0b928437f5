package io.tallyhall.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.ChangeTerms;
import io.tallyhall.api.FeedCursor;
import io.tallyhall.api.FeedPage;
import io.tallyhall.api.FeedRow;
import io.tallyhall.api.FeedSelection;
import io.tallyhall.api.FlowControl;
import io.tallyhall.api.HistoryPage;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Labels;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.ListMembers;
import io.tallyhall.api.ListSubjects;
import io.tallyhall.api.PaidBy;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.PlanList;
import io.tallyhall.api.PlanView;
import io.tallyhall.api.Position;
import io.tallyhall.api.ReadFeed;
import io.tallyhall.api.ReadHistory;
import io.tallyhall.api.ReadPlans;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.ReadWorkspace;
import io.tallyhall.api.Request;
import io.tallyhall.api.RoomAhead;
import io.tallyhall.api.Route;
import io.tallyhall.api.Rules;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.Status;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.api.Window;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceEdit;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FramesTest {
  private static final Amounts AMOUNTS =
      Amounts.of(Map.of("requests", 1L, "tokens", Rules.MAX_AMOUNT));
  private static final LimitSpec SPEC =
      new LimitSpec("tokens", PeriodKind.MONTH, "Europe/Paris", -5L);
  private static final Position POSITION = Position.of("wö", "k");
  private static final Route ROUTE = new Route(9, Bounds.ALL, 2, 3, "a:1", List.of("a:1", "b:2"));
  private static final Answer.HoldView HOLD = new Answer.HoldView(HoldState.EXPIRED, 77);
  private static final Labels LABELS = Labels.of("model", "größer");
  private static final Plan PLAN = Plan.of("pro", new PlanLimit("monthly", SPEC, 5));
  private static final WorkspaceEdit EDIT =
      new WorkspaceEdit("pro", new WorkspaceEdit.Anchor(-5, "+01:00"), "Asia/Tokyo", true, false);
  private static final Party PARTY = Party.of("sö", "m");
  private static final Answer.Limit LIMIT = new Answer.Limit("monthly", SPEC, 5, 6);

  /** In the order of protocol.txt, as are the answers. */
  private static final List<Request> REQUESTS =
      List.of(
          Request.Decide.charge("wö", "k\uFFFD", AMOUNTS).asFinishOnly().firstSentAt(99),
          Request.Decide.reserve("w", "k", AMOUNTS, 500),
          Request.Decide.commit("w", "k", Amounts.NONE),
          Request.Decide.release("w", "k"),
          Request.Decide.extend("w", "k", 1),
          Request.Decide.check("w", AMOUNTS),
          Request.Decide.lookup("w", "k"),
          new Request.ReadUsage("w", null),
          new Request.ReadUsage("w", -1L, true),
          new Request.PutLimit("w", "monthly", SPEC, 5, 0L, -8),
          new Request.DeleteLimit("w", "monthly", null, 8),
          new Request.ListLimits("w"),
          new Request.Grant("w", "monthly", "k", 4),
          new Request.ListHolds("wö", POSITION, 10),
          new Request.ReadAllotments("wö", POSITION),
          new Request.ListWorkspaces(POSITION, 1_000),
          new Request.FindRoutes(Position.MAX),
          Request.Decide.record("w", "k", AMOUNTS),
          Request.Decide.reserve("w", "k", AMOUNTS, 500).ownedBy("wörker\n1"),
          new Request.PutLimit("w", "monthly", SPEC, 5, 0L, -8).replacing(),
          new Request.PutLimit("w", "monthly", SPEC, 5, 0L, -8).withKey("k"),
          new Request.DeleteLimit("w", "monthly", null, 8).withKey("k"),
          new Request.ReadUsage("w", null, true, new UsageWindow(-1, 5, "monthly")),
          new Request.FindGrants("w", "k"),
          new Request.TakeTicket("w"),
          new Request.PutLimit("w", "monthly", SPEC, 5, 0L, -8).withTicket(9),
          new Request.DeleteLimit("w", "monthly", null, 8).withTicket(9),
          new Request.Relay(new Request.ListLimits("w")),
          Request.Decide.report("w", "k", AMOUNTS, 500).growingTo(Amounts.of("tokens", 8)),
          Request.Decide.finalReport("w", "k", AMOUNTS).firstSentAt(99),
          Request.Decide.extend("w", "k", 1).askingTime(),
          Request.Decide.extend("w", "k", 1).countingFrom(9),
          Request.Decide.charge("w", "k", AMOUNTS).by(PARTY),
          Request.Decide.release("w", "k").sentOn(new Answer.Onward(9)),
          new Request.PutLimit("w", "each", SPEC.withPer(Per.MEMBER), 5, null, 8),
          new ReadSubject("w", PARTY, 9L),
          new ListSubjects("wö", POSITION, 10),
          new SetOverride("w", PARTY, "each", 5L, 8).withTicket(9),
          new Request.TakeTicket("w", PARTY),
          Request.Decide.record("w", "k", AMOUNTS).labelled(LABELS),
          new ReadFeed(
              new FeedSelection("wö", 1, 1),
              new FeedCursor(1, 2, 3, 4, POSITION, 2, true),
              10,
              POSITION),
          new ReadHistory("wö", ReadHistory.Step.HOUR, List.of("model"), POSITION),
          new WorkspaceChange("wö", new WorkspaceChange.Put(EDIT, 7L), ChangeTerms.of(8).onlyAt(2L))
              .withKey("k")
              .withTicket(9),
          WorkspaceChange.delete("w", true, 8),
          new ReadWorkspace("w", true),
          PlanChange.put(PLAN, true, 8).withKey("k"),
          PlanChange.apply("pro", 8),
          new ReadPlans("pro"),
          Request.Decide.refund("w", "k", AMOUNTS),
          new Request.Grant("w", "monthly", "k", 4, Answer.NEVER),
          new Request.ListGrants("w", "monthly"),
          Request.ReadUsage.lookingAhead("w"),
          new Request.PutLimit(
              "w",
              "rate",
              LimitSpec.of("t", PeriodKind.SECOND).withSliding(true).withEvery(10),
              5,
              null,
              8),
          new Request.PutLimit("w", "open", LimitSpec.of("t", PeriodKind.CONCURRENT), 5, null, 8),
          new Request.TakeBack("w", "monthly", "k"),
          new ListMembers("w", Party.of("sö"), 10),
          new Request.ConfirmHold("wö", POSITION, 7, 9));

  private static final List<Answer> ANSWERS =
      List.of(
          new Answer.Allowed(1, null, false),
          new Answer.Allowed(1, HOLD, true),
          new Answer.Denied(1, "monthly", Answer.NEVER, true),
          new Answer.Committed(AMOUNTS, Amounts.of("tokens", 2), true),
          new Answer.Closed(Status.VOIDED, true),
          new Answer.Extended(4),
          new Answer.Conflict("settled", HoldState.RELEASED),
          new Answer.Found(Status.ALLOWED, AMOUNTS, 3, HOLD, Amounts.NONE),
          new Answer.Retry(Status.MOVING, "moving", 12, ROUTE),
          new Answer.Refused(Status.NO_LIMIT, "none"),
          new Answer.Granted(1, -2, true),
          new Answer.Usage(List.of(new LimitUsage("a", "b", 1, 2, 3, 4, 5, 6, false, true, 0))),
          LIMIT,
          new Answer.Limits(List.of(LIMIT)),
          new Answer.Holds(List.of(new Answer.OpenHold("k", AMOUNTS, 1, 2)), POSITION),
          new Answer.Workspaces(List.of("w", "x"), null),
          new Answer.Allotments(9, List.of(new Answer.Share("a", 1, 2)), POSITION),
          new Answer.Routes(List.of(ROUTE)),
          new Answer.Found(Status.ALLOWED, AMOUNTS, 3, HOLD, Amounts.NONE, AMOUNTS, "monthly"),
          new Answer.Committed(AMOUNTS, Amounts.NONE, false, 5L),
          new Answer.Usage(List.of(new LimitUsage("a", "b", 1, 2, 3, 4, 5, 6, false, true, 7))),
          new Answer.Grants(List.of(new Answer.Grant("monthly", "k", 4, -2))),
          new Answer.Ticket(9),
          new Answer.Reported(AMOUNTS, HOLD, null, 5L),
          new Answer.Reported(AMOUNTS, HOLD, true, null),
          new Answer.Refused(Status.NO_LIMIT, "none", "tokens"),
          new Answer.Time(9),
          new Answer.Onward(9),
          new Answer.Denied(1, "each", 2, false).of(PARTY, Per.MEMBER),
          new Answer.Found(Status.ALLOWED, AMOUNTS, 3, HOLD, Amounts.NONE).by(PARTY),
          new Answer.Found(Status.ALLOWED, AMOUNTS, 3, HOLD, Amounts.NONE)
              .by(PARTY)
              .with(new Answer.Refunded(AMOUNTS, 4, false)),
          new Answer.Subjects(
              List.of(
                  new Answer.Subject(
                      "s", List.of(new LimitUsage("a", "b", 1, 2, 3, 4, 5, 6, false, false, 0)))),
              null),
          new FeedPage(
              List.of(
                  new FeedRow("id", FeedRow.Type.BILLED, "w", "k", AMOUNTS, 1, "s", "m", LABELS)),
              "next",
              2,
              true),
          new HistoryPage(
              List.of(new HistoryPage.Row(1, LABELS, Map.of("tokens", 2L))), 3, POSITION, 4),
          new WorkspaceView(
              1,
              "pro",
              2,
              -5L,
              "UTC",
              true,
              false,
              true,
              false,
              new WorkspaceView.Pending(7, EDIT, 3, "no")),
          new PlanView(PLAN, true, false, 3),
          new PlanList(List.of(new PlanView(PLAN, false, true, 0))),
          new Answer.Workspaces(List.of("a"), List.of("b"), null),
          new Answer.Refunded(AMOUNTS, 1, true),
          new Answer.Usage(
              List.of(
                  new LimitUsage("a", "b", 1, 2, 3, 4, 5, 6, false, true, 7, 8, 9, null, false))),
          new Answer.Balances(List.of(new Answer.Balance("k", 4, 5, 3))),
          new Answer.Outlook(
              List.of(new LimitUsage("a", "b", 1, 2, 3, 4, 5, 6, false, true, 7)),
              List.of(new RoomAhead("a", "b", 6, 9)),
              List.of("a"),
              2,
              3),
          new Answer.Usage(
              List.of(
                  new LimitUsage(
                      "a",
                      "b",
                      1,
                      0,
                      3,
                      4,
                      5,
                      6,
                      false,
                      false,
                      0,
                      0,
                      0,
                      new Window(90, 7, new Window(70, 8, Window.EMPTY)),
                      false))),
          new Answer.TakenBack(3, true),
          new Answer.Members(
              List.of(
                  new Answer.Member("m", List.of(), Map.of("a", 5L)),
                  new Answer.Member(null, List.of(), Map.of())),
              Map.of("b", 6L),
              POSITION),
          new Answer.Confirmation(1, 2, 2));

  /** Requests, and answers to the invalid ones, by id. */
  private static final class Received extends TreeMap<Long, Object>
      implements Frames.RequestHandler {
    @Override
    public void request(long id, long timeoutMs, Request request) {
      assertThat(timeoutMs).isBetween(0L, Frames.MAX_TIMEOUT_MS);
      put(id, request);
    }

    @Override
    public void invalid(long id, Answer answer) {
      put(id, answer);
    }
  }

  @Test
  void theExamplesCoverEveryKindOfRequestAndAnswer() {
    assertThat(kinds(Request.class)).allMatch(kind -> REQUESTS.stream().anyMatch(kind::isInstance));
    assertThat(kinds(Answer.class)).allMatch(kind -> ANSWERS.stream().anyMatch(kind::isInstance));
  }

  @Test
  void everyRequestSurvivesTheWire() {
    assertThat(read(requestBodies(REQUESTS)).values()).containsExactlyElementsOf(REQUESTS);
  }

  @Test
  void everyAnswerSurvivesTheWire() {
    List<Answer> read = new ArrayList<>();
    byte[] body = answerBody(ANSWERS);
    Frames.readAnswers(body, 0, body.length, (id, answer) -> read.add(answer));
    assertThat(read).isEqualTo(ANSWERS);
  }

  @Test
  void soDoHoldsWithTheirReports() {
    var hold = new Answer.OpenHold("k", AMOUNTS, 1, 2, List.of("l"), AMOUNTS);
    List<Answer> written = List.of(new Answer.Holds(List.of(hold), null));
    List<Answer> read = new ArrayList<>();
    byte[] body = answerBody(written);
    Frames.readAnswers(body, 0, body.length, (id, answer) -> read.add(answer));
    assertThat(read).isEqualTo(written);
  }

  @Test
  void aStormOfRefusalsTakesAFewBytesEachAndFlowControlTravelsAmongThem() {
    FlowControl flow = new FlowControl(30, 4_000);
    FrameWriter writer = new FrameWriter();
    List<Object> written = new ArrayList<>(List.of(flow));
    writer.flowControl(flow);
    for (int id = 0; id < 10_000; id++) {
      String message = Answer.Retry.nothingCharged(id == 5_000 ? "busy: other" : "busy");
      Answer refusal = new Answer.Retry(Status.BUSY, message, id % 100, null);
      writer.answer(id, refusal);
      written.add(refusal);
    }
    assertThat(writer.size()).isLessThan(41_000);

    List<Object> read = new ArrayList<>();
    Frames.AnswerHandler handler =
        new Frames.AnswerHandler() {
          @Override
          public void answer(long id, Answer answer) {
            read.add(answer);
          }

          @Override
          public void flowControl(FlowControl update) {
            read.add(update);
          }
        };
    writer.drainTo(
        (bytes, offset, length) -> {
          for (ByteBuffer frames = ByteBuffer.wrap(bytes, offset, length);
              frames.hasRemaining(); ) {
            byte[] body = new byte[frames.getInt()];
            frames.get(body);
            Frames.readAnswers(body, 0, body.length, handler);
          }
        });
    assertThat(read).isEqualTo(written);
  }

  @Test
  void aHelloKeepsItsBytes() {
    assertThat(HexFormat.of().formatHex(Hello.of("t").toFrame()))
        .isEqualTo("0000000b" + "54414c4c5948414c" + "05" + "0174");
    assertThat(HexFormat.of().formatHex(Hello.of("t", true).toFrame()))
        .isEqualTo("0000000c" + "54414c4c5948414c" + "05" + "0174" + "02");
  }

  @Test
  void requestsKeepTheRecordedBytes() throws IOException {

    assertThat(REQUESTS.stream().map(request -> requestBodies(List.of(request)).get(0)))
        .containsExactlyElementsOf(recorded("request"));
  }

  @Test
  void answersKeepTheRecordedBytes() throws IOException {
    assertThat(ANSWERS.stream().map(answer -> answerBody(List.of(answer))))
        .containsExactlyElementsOf(recorded("answer"));
  }

  @Test
  void aChangeUnderAKeyKeepsTheIdThatVersionOneStored() {
    assertThat(new Request.PutLimit("w", "monthly", SPEC, 5, 0L, 1).withKey("k").changeId())
        .isEqualTo(1262668127158999331L);
    assertThat(new Request.DeleteLimit("w", "monthly", null, 1).withKey("k").changeId())
        .isEqualTo(5231826942085432577L);
  }

  @ParameterizedTest
  @ValueSource(ints = {'\n', 0xff})
  void aBadKeyIsInvalidAndItsNeighboursAreServed(int badByte) {
    Request good = Request.Decide.lookup("w", "k");
    byte[] body = requestBodies(List.of(good, Request.Decide.lookup("w", "?"), good)).get(0);
    body[new String(body, StandardCharsets.ISO_8859_1).indexOf('?')] = (byte) badByte;

    Received received = read(List.of(body));
    assertThat(received).containsEntry(0L, good).containsEntry(2L, good);
    assertThat(received.get(1L).toString()).contains("INVALID", "key");
  }

  @Test
  void aLongBatchIsCutIntoBoundedFrames() {
    List<byte[]> bodies = requestBodies(Collections.nCopies(20_000, REQUESTS.get(0)));
    assertThat(bodies).allMatch(body -> body.length < Frames.MAX_REQUEST_FRAME_BYTES / 2);
    assertThat(read(bodies)).hasSize(20_000);
  }

  @Test
  void aLaterVersionsHelloIsRead() {
    byte[] frame = Arrays.copyOf(new Hello(99, "secret", null, null).toFrame(), 40);
    Hello later = Hello.read(frame, 4, frame.length - 4);
    assertThat(later).isEqualTo(new Hello(99, "secret", null, null));
  }

  @Test
  void aCallNumberComesBeforeTheWholeCall() {
    Request numbered =
        Request.Decide.extend("w", "k", 1)
            .countingFrom(9)
            .sentOn(new Answer.Onward(3))
            .numbered(70_000_001);
    ByteWriter out = new ByteWriter();
    new DecisionCodec().write(numbered, out);
    ByteReader in = new ByteReader(out.toArray());

    assertThat(in.u8()).isEqualTo(96);
    assertThat(new DecisionCodec().readRequest(96, in)).isEqualTo(numbered);
  }

  @Test
  void aNodesHelloNamesItsEpoch() {
    Hello hello = Hello.of("").answerFrom(new ClusterName(0x1234, 1_800_000_000_001L), "n1");
    byte[] frame = hello.toFrame();

    assertThat(Hello.read(frame, Integer.BYTES, frame.length - Integer.BYTES)).isEqualTo(hello);
  }

  @Test
  void aNodesHelloNamesItsClusterAndItself() {
    Hello hello = new Hello(4, "", null, null).answerFrom(new ClusterName(0x1234, 0), "n1");
    byte[] frame = hello.toFrame();
    assertThat(HexFormat.of().formatHex(frame)).endsWith("04000100000000000012340100026e31");
    assertThat(Hello.read(frame, 4, frame.length - 4)).isEqualTo(hello);
  }

  @Test
  void anotherProtocolIsNoHello() {
    byte[] http = "GET / HTTP/1.1".getBytes(StandardCharsets.US_ASCII);
    assertThatThrownBy(() -> Hello.read(http, 0, http.length))
        .isInstanceOf(MalformedException.class);
  }

  /** Anything but a clean refusal fails the test by being thrown. */
  @Test
  void damagedFramesAreReadOrRefusedAsMalformed() {
    byte[] requests = requestBodies(REQUESTS).get(0);
    byte[] answers = answerBody(ANSWERS);
    Random random = new Random(1);
    int refused = 0;
    for (int round = 0; round < 40_000; round++) {
      byte[] body = (round % 2 == 0 ? requests : answers).clone();
      for (int flips = random.nextInt(4); flips >= 0; flips--) {
        body[random.nextInt(body.length)] = (byte) random.nextInt(256);
      }
      try {
        if (round % 2 == 0) {
          Frames.readRequests(body, 0, body.length, new Received());
        } else {
          Frames.readAnswers(body, 0, body.length, (id, answer) -> {});
        }
      } catch (MalformedException e) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1_000, 39_000);
  }

  @Test
  void neighboursInAFrameKeepTheirOwnWorkspacesAndMeters() {
    List<String> workspaces =
        List.of(
            "shop",
            "shop",
            "shoq",
            "sho",
            "shop2",
            "sh\u00f6p",
            "sh\u00f6p",
            "w".repeat(200),
            "w".repeat(200));
    List<Map<String, Long>> amounts =
        List.of(
            Map.of("a", 1L),
            Map.of("a", 2L),
            Map.of("ab", 3L),
            Map.of("a", 4L, "b", 5L),
            Map.of("a", 6L, "b", 7L),
            Map.of("a", 8L, "c", 9L),
            Map.of("b", 1L, "c", 2L));
    List<Request> requests = new ArrayList<>();
    for (int i = 0; i < workspaces.size() * amounts.size(); i++) {
      requests.add(
          Request.Decide.charge(
              workspaces.get(i % workspaces.size()),
              "k" + i,
              Amounts.of(amounts.get(i % amounts.size()))));
    }
    assertThat(read(requestBodies(requests)).values()).containsExactlyElementsOf(requests);
  }

  @Test
  void usageSaysWhatACutWillTake() {
    Answer usage =
        new Answer.Usage(
            List.of(
                new LimitUsage("a", "b", 9, 2, 7, 4, 5, 6, false, false, 0, 5, 0, null, false)));
    ByteWriter out = new ByteWriter();
    AnswerCodec.write(usage, Hello.OLDEST_VERSION, out);
    assertThat(AnswerCodec.read(new ByteReader(out.toArray()))).isEqualTo(usage);
  }

  @Test
  void version4IsNotToldOfPayersReturnedRoomOrNewerAlerts() {
    var paid = new PaidBy(1, 2, 3, 4, 5);
    var found = new Answer.Found(Status.ALLOWED, AMOUNTS, 3, HOLD, Amounts.NONE);
    LimitSpec each = SPEC.withPer(Per.SUBJECT);
    Map<Answer, Answer> asVersion4 =
        Map.of(
            new Answer.Usage(
                List.of(
                    new LimitUsage(
                        "a", "b", 9, 6, 0, 4, 5, 6, true, false, 0, 0, 0, null, false, paid))),
            new Answer.Usage(List.of(new LimitUsage("a", "b", 9, 6, 0, 4, 5, 6, true, false, 0))),
            new Answer.Refunded(AMOUNTS, 1, true, Map.of("monthly", 0L, "total", 3L)),
            new Answer.Refunded(AMOUNTS, 1, true),
            found.with(new Answer.Refunded(AMOUNTS, 1, false, Map.of())),
            found.with(new Answer.Refunded(AMOUNTS, 1, false)),
            new Answer.Limit("a", SPEC.withAlertAt(80).withAlertBelow(5), 1, 2),
            new Answer.Limit("a", SPEC.withAlertAt(80), 1, 2),
            new PlanView(
                Plan.of("p", new PlanLimit("a", each.withAlertAt(80), 1)), false, false, 0),
            new PlanView(Plan.of("p", new PlanLimit("a", each, 1)), false, false, 0));

    asVersion4.forEach(
        (whole, older) -> {
          assertThat(sentIn(Hello.VERSION, whole)).isEqualTo(whole);
          assertThat(sentIn(Hello.OLDEST_VERSION, whole)).isEqualTo(older);
        });
  }

  private static Answer sentIn(int version, Answer answer) {
    ByteWriter out = new ByteWriter();
    AnswerCodec.write(answer, version, out);
    return AnswerCodec.read(new ByteReader(out.toArray()));
  }

  @Test
  void aWindowKeepsItsKindsOfPeriod() {
    var window = new UsageWindow(1, 5, "t", Set.of(PeriodKind.MONTH, PeriodKind.YEAR));
    Request request = new Request.ReadUsage("w", null, true, window);
    assertThat(read(requestBodies(List.of(request))).values()).containsExactly(request);
  }

  /** Frame bodies written by release 0.3.0, one to a line. */
  private static List<byte[]> recorded(String kind) throws IOException {
    try (InputStream file = FramesTest.class.getResourceAsStream("/protocol.txt")) {
      return new String(file.readAllBytes(), StandardCharsets.US_ASCII)
          .lines()
          .filter(line -> line.startsWith(kind))
          .map(line -> HexFormat.of().parseHex(line.substring(kind.length() + 1)))
          .toList();
    }
  }

  private static Stream<Class<?>> kinds(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses()).flatMap(FramesTest::kinds)
        : Stream.of(type);
  }

  private static Received read(List<byte[]> bodies) {
    Received received = new Received();
    bodies.forEach(body -> Frames.readRequests(body, 0, body.length, received));
    return received;
  }

  private static List<byte[]> requestBodies(List<Request> requests) {
    FrameWriter writer = new FrameWriter();
    for (int id = 0; id < requests.size(); id++) {
      writer.request(id, 100, requests.get(id));
    }
    return bodies(writer);
  }

  private static byte[] answerBody(List<Answer> answers) {
    FrameWriter writer = new FrameWriter();
    answers.forEach(answer -> writer.answer(1, answer));
    return bodies(writer).get(0);
  }

  private static List<byte[]> bodies(FrameWriter writer) {
    List<byte[]> bodies = new ArrayList<>();
    writer.drainTo(
        (bytes, offset, length) -> {
          for (ByteBuffer frames = ByteBuffer.wrap(bytes, offset, length);
              frames.hasRemaining(); ) {
            byte[] body = new byte[frames.getInt()];
            frames.get(body);
            bodies.add(body);
          }
        });
    return bodies;
  }
}
