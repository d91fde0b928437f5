package io.tallyhall.node.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.FlowControl;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AdmissionTest {
  private static final long PATIENT_MS = 10_000;
  private static final long INTERVAL_NANOS = 40_000_000;
  private static final Amounts ONE = Amounts.of("tokens", 1);
  private static final Answer ALLOWED = new Answer.Allowed(1, null, false);

  private long cpuNanos;
  private final Admission admission = new Admission(0, Admission.MOST_ROOM, () -> cpuNanos);
  private final Map<String, Deque<Admission.Place>> underWay = new HashMap<>();
  private long now;
  private int paceMicros;

  @Test
  void aFloodIsBoundedAndLeavesRoomForOtherWorkspaces() {
    showGreatSpeed();
    assertThat(flood("hot", PATIENT_MS)).isEqualTo(32_768);
    assertThat(admission.isCrowded(PATIENT_MS)).isTrue();
    assertThat(enter("quiet", 20)).isTrue();
    assertThat(enter("hot", PATIENT_MS)).isFalse();
    assertThat(admission.admits(Op.COMMIT, "hot", PATIENT_MS)).as("a commit").isTrue();
    serve("hot", 2);
    assertThat(enter("hot", PATIENT_MS)).isTrue();
  }

  @Test
  void changesThatWaitLeaveRoomForTheirWorkspacesDecisions() {
    showGreatSpeed();
    assertThat(fill(new Request.Grant("hot", "tokens", "bonus", 1), PATIENT_MS)).isNotEmpty();
    assertThat(flood("hot", PATIENT_MS)).isEqualTo(32_768);
  }

  @Test
  void aReadTakesNoMoreOfTheTimeThanADecision() {
    int reads = fill(new Request.ReadUsage("hot", null), 100).size();

    assertThat(reads).isEqualTo(flood("hot", 100));
  }

  /** The 20,000 charges that step aside in each interval show a quick node. */
  @ParameterizedTest
  @CsvSource({"CHECK, 2000, 4000", "LOOKUP, 2000, 4000", "CHARGE, 16384, 32768"})
  void callsThatWaitElsewhereNeitherShrinkTheRoomNorCutAWindow(Op op, int window, int room) {
    List<CallerFlow> callers = open(50);
    Request call =
        switch (op) {
          case CHECK -> Request.Decide.check("hot", ONE);
          case LOOKUP -> Request.Decide.lookup("hot", "k");
          default -> Request.Decide.charge("hot", "k", ONE);
        };
    for (int interval = 0; interval < 10; interval++) {
      callers.forEach(caller -> caller.frameRead(false));
      List<Admission.Place> waiting = new ArrayList<>();
      for (int i = 0; i < 20_000; i++) {
        Admission.Place place = admission.enter(call, 100);
        if (place != null) {
          admission.stepAside(place);
          waiting.add(place);
        }
      }
      for (int i = 0; i < waiting.size(); i++) {
        admission.answered(waiting.get(i), i < 100 ? ALLOWED : admission.refusal(now), 90, 10);
      }
      nextInterval();
    }

    assertThat(callers.getFirst().update()).isEqualTo(new FlowControl(window, 0));
    assertThat(flood("hot", 100)).isEqualTo(room);
  }

  @Test
  void fullPagesCountByTheirRows() {
    showGreatSpeed();
    Request page = new Request.ListHolds("lister", Position.home("lister"), 1_000);
    List<Admission.Place> pages = fill(page, PATIENT_MS);
    assertThat(pages).hasSize(33);
    assertThat(enter("quiet", PATIENT_MS)).isTrue();
    admission.answered(pages.getFirst(), ALLOWED, 0, 100);
    assertThat(fill(page, PATIENT_MS)).hasSize(1);
  }

  /** Each takes about 4 KB, and a thread's calls that step aside may have a 16th of its heap. */
  @Test
  void wideCallsAreBoundedByTheHeapAlsoOnceTheyStepAside() {
    Admission small = new Admission(0, Admission.roomIn(64 << 20), () -> 0);
    Request wide =
        Request.Decide.charge("w", "k", Amounts.of(64, i -> "meter" + (100 + i), _ -> 1));
    List<Admission.Place> places = new ArrayList<>();
    for (Admission.Place place;
        places.size() < 9_999 && (place = small.enter(wide, 100)) != null; ) {
      small.stepAside(place);
      places.add(place);
    }

    assertThat(places).hasSizeBetween(900, 1_024);
    assertThat(small.admits(Op.CHARGE, "quiet", 100)).isTrue();
    small.answered(places.getFirst(), ALLOWED, 0, 100);
    assertThat(small.enter(wide, 100)).isNotNull();
  }

  @Test
  void manyWorkspacesTogetherAreBoundedToo() {
    showGreatSpeed();
    long admitted = IntStream.range(0, 200_000).filter(i -> enter("w" + i, PATIENT_MS)).count();
    assertThat(admitted).isBetween(32_768L, 65_536L);
  }

  @Test
  void aCallerIsLetInOnlyIfTheNodeHasShownThatItCanAnswerInTime() {
    assertThat(flood("hot", 100)).isEqualTo(4_000);
    assertThat(flood("hot", 200)).isEqualTo(4_000);
    serve("hot", 8_000);
    nextInterval();
    assertThat(flood("hot", 100)).as("at 200 answers a millisecond").isEqualTo(20_000);
  }

  @Test
  void patientCallersGetNoQueueLongerThanHalfASecond() {
    assertThat(flood("hot", PATIENT_MS)).isEqualTo(20_000);
  }

  @Test
  void aQuietNodeSetsNoPaceAndABusyOneKeepsItsFramesNearTheBudget() {
    List<CallerFlow> callers = open(200);
    assertThat(paceAfter(25, callers, 1)).isZero();
    assertThat(paceAfter(200, callers, 24)).isBetween(7_000, 9_000);
    assertThat(paceAfter(25, callers, 1)).isZero();
  }

  @Test
  void aConnectionThatWouldGatherLittleIsNotPaced() {
    CallerFlow rare = open(1).getFirst();
    assertThat(paceAfter(25, open(200), 24)).isPositive();
    rare.requestRead(100);
    assertThat(rare.update().paceMicros()).isZero();
  }

  @Test
  void aSuddenLoadIsPacedWithinTwoIntervalsAndNoMoreThanItNeeds() {
    List<CallerFlow> callers = open(200);

    assertThat(paceAfter(2, callers, 24)).isEqualTo(8_000);
    assertThat(paceAfter(3, callers, 24)).isBetween(7_000, 8_000);
  }

  @Test
  void aSuccessorHasRoomAndAPaceBeforeItsCallsCome() {
    List<CallerFlow> callers = open(200);

    assertThat(admission.expect(now, 120_000, 200)).isTrue();

    assertThat(callers.getFirst().update()).isEqualTo(new FlowControl(6_000, 8_000));
    assertThat(flood("hot", 100)).isEqualTo(12_000);
  }

  @Test
  void aPaceForCallsThatNeverCameIsTakenBack() {
    CallerFlow caller = open(1).getFirst();
    admission.expect(now, 120_000, 200);
    assertThat(caller.update().paceMicros()).isPositive();

    IntStream.range(0, 7).forEach(_ -> nextInterval());

    assertThat(caller.update().paceMicros()).isZero();
  }

  @Test
  void aSliceThatIsExpectedSetsNoPace() {
    CallerFlow caller = open(1).getFirst();
    assertThat(admission.expect(now, 4_000, 200)).isFalse();
    assertThat(caller.update().paceMicros()).isZero();
  }

  @Test
  void thePaceOutlastsAStall() {
    List<CallerFlow> callers = open(200);
    paceAfter(25, callers, 24);
    IntStream.range(0, 10).forEach(_ -> nextInterval());
    FlowControl update = callers.getFirst().update();
    assertThat(update == null ? paceMicros : update.paceMicros()).isGreaterThanOrEqualTo(6_000);
  }

  @Test
  void aLightCallerIsNotPacedEvenIfItsCallsComeInClusters() {
    List<CallerFlow> hot = open(500);
    CallerFlow light = open(1).getFirst();
    for (int interval = 0; interval < 100; interval++) {
      IntStream.range(0, interval % 10 < 2 ? 6 : 0).forEach(_ -> light.requestRead(100));
      cpuNanos += INTERVAL_NANOS;
      paceAfter(1, hot, 24);
      FlowControl update = light.update();
      assertThat(update == null ? 0 : update.paceMicros()).isZero();
    }
    assertThat(paceMicros).isEqualTo(16_000);
  }

  @Test
  void aPaceThatSavesLittleIsSetOnlyByAThreadThatIsShortOfRoom() {
    List<CallerFlow> callers = open(500);
    assertThat(paceAfter(25, callers, 4)).isZero();
    for (int interval = 0; interval < 2; interval++) {
      cpuNanos += INTERVAL_NANOS * 9 / 10;
      paceAfter(1, callers, 4);
    }
    assertThat(paceMicros).isEqualTo(16_000);
  }

  @Test
  void aCallerThatFillsItsOwnFramesIsNotPaced() {
    CallerFlow caller = open(1).getFirst();
    for (int i = 0; i < 10; i++) {
      caller.frameRead(false);
      IntStream.range(0, 4_000).forEach(_ -> caller.requestRead(100));
      nextInterval();
    }
    assertThat(caller.update().paceMicros()).isZero();
  }

  @Test
  void aBusyThreadSetsAPaceForFramesThatAnIdleOneWouldTake() {
    List<CallerFlow> callers = open(1);
    assertThat(paceAfter(10, callers, 800)).isZero();
    IntStream.range(0, 800).forEach(_ -> callers.getFirst().frameRead(false));
    cpuNanos += INTERVAL_NANOS * 9 / 10;
    nextInterval();
    assertThat(callers.getFirst().update()).isEqualTo(new FlowControl(2_000, 1_000));
  }

  @Test
  void aFloodOfRefusalsCutsEveryWindowToAnEqualShareAndCalmLetsThemGrowBack() {
    List<CallerFlow> callers = open(50);
    CallerFlow first = callers.getFirst();
    assertThat(first.update()).isEqualTo(new FlowControl(2_000, 0));
    assertThat(first.update()).as("nothing new").isNull();

    callers.forEach(caller -> caller.frameRead(false));
    long admitted = flood("hot", 100);
    nextInterval();
    assertThat(first.update()).isEqualTo(new FlowControl(40, 0));

    Answer refusal = admission.refusal(now);
    for (int i = 0; i < admitted; i++) {
      answer("hot", refusal, 0);
    }
    for (int i = 0; i < 150; i++) {
      callers.forEach(caller -> caller.frameRead(false));
      nextInterval();
    }
    assertThat(first.update()).isEqualTo(new FlowControl(2_000, 0));
  }

  @Test
  void callersThatFallSilentInAStallKeepTheirPartOfTheRoom() {
    List<CallerFlow> callers = open(50);
    callers.forEach(caller -> caller.frameRead(false));
    flood("hot", 100);
    nextInterval();

    callers.getFirst().frameRead(false);
    flood("hot", 100);
    nextInterval();

    assertThat(callers.getFirst().update()).isEqualTo(new FlowControl(40, 0));
  }

  @Test
  void aCallerWhoseSocketStaysBehindHasItsWindowCutAndIsNotRefusedIfItObeys() {
    CallerFlow caller = open(1).getFirst();
    IntStream.range(0, 100).forEach(_ -> caller.frameRead(true));
    assertThat(caller.update().window()).as("one burst").isGreaterThan(1_000);

    for (int overloads = 0; overloads < 10; overloads++) {
      stayBehind(caller, 2);
      assertThat(caller.update().window()).isEqualTo(4);
      assertThat(caller.isFarBehind(1)).isFalse();
      caller.frameRead(false);
      assertThat(caller.update().window()).isGreaterThan(4);
    }
  }

  @Test
  void aCallerBeyondItsWindowIsFarBehindFromAQuarterOfItsPatienceUntilItsSocketIsEmpty() {
    CallerFlow caller = open(1).getFirst();
    stayBehind(caller, 4);
    assertThat(caller.isFarBehind(250)).isTrue();
    assertThat(caller.isFarBehind(2_000)).isFalse();

    for (int floods = 0; floods < 100; floods++) {
      caller.frameRead(false);
      stayBehind(caller, 1);
      assertThat(caller.isFarBehind(1)).as("one burst").isFalse();
      stayBehind(caller, 1);
      assertThat(caller.isFarBehind(250)).isTrue();
    }

    caller.frameRead(false);
    IntStream.range(0, 125).forEach(_ -> nextInterval());
    stayBehind(caller, 2);
    assertThat(caller.isFarBehind(250)).as("trusted again").isFalse();
  }

  @Test
  void aFewRefusalsOfImpatientCallersCutNoWindow() {
    List<CallerFlow> callers = open(50);
    callers.forEach(caller -> caller.frameRead(false));
    IntStream.range(0, 1_000).forEach(_ -> enter("hot", 100));
    assertThat(enter("hot", 1)).isFalse();
    serve("hot", 1_000);
    nextInterval();
    assertThat(callers.getFirst().update()).isEqualTo(new FlowControl(2_000, 0));
  }

  @Test
  void aCrowdedNodeLeavesABusyCallerItsPartOfTheCalls() {
    List<CallerFlow> callers = open(50);
    callers.forEach(caller -> caller.frameRead(false));
    CallerFlow busy = callers.getFirst();
    IntStream.range(0, 800).forEach(_ -> busy.requestRead(100));
    IntStream.range(0, 2_000).forEach(_ -> enter("hot", 100));
    nextInterval();
    busy.requestRead(100);

    assertThat(busy.update().window()).isBetween(950, 1_050);
    assertThat(callers.getLast().update().window()).isEqualTo(40);
  }

  @Test
  void theRoomFallsOnlyIfTheNodeBothDropsAttemptsAndServesSlowly() {
    assertThat(roomAfterAnInterval(100, 5)).as("a stalled range").isEqualTo(4_000);
    assertThat(roomAfterAnInterval(0, 60)).as("a slow disk").isEqualTo(4_000);
    assertThat(roomAfterAnInterval(100, 60)).isEqualTo(3_200);
    IntStream.range(0, 12).forEach(_ -> nextInterval());
    assertThat(roomAfterAnInterval(0, 5)).isEqualTo(4_000);
  }

  @Test
  void aCallerBeyondItsWindowJoinsOnlyAShortQueueOnceItCouldHaveHeardOfTheCut() {
    List<CallerFlow> callers = open(50);
    CallerFlow first = callers.getFirst();
    first.update();
    callers.forEach(caller -> caller.frameRead(false));
    IntStream.range(0, 2).forEach(_ -> nextInterval());
    flood("hot", 100);
    int window = first.update().window();

    assertThat(first.timeToQueueMs(100, window + 1)).isEqualTo(100);
    IntStream.range(0, 2).forEach(_ -> nextInterval());
    assertThat(first.timeToQueueMs(100, window)).isEqualTo(100);
    assertThat(first.timeToQueueMs(100, window + 1)).isEqualTo(25);
  }

  /** For callers of 100 ms, of whom 100 are served after that wait. */
  private long roomAfterAnInterval(int dropped, long waitedMs) {
    for (int i = 0; i < 100 + dropped; i++) {
      enter("hot", 100);
      answer("hot", i < dropped ? admission.refusal(now) : ALLOWED, waitedMs);
    }
    nextInterval();
    int room = 0;
    for (; !admission.isCrowded(100); room++) {
      enter("hot", 100);
    }
    var redirect = new Answer.Retry(Status.MOVING, "moving", 0, null);
    IntStream.range(0, room).forEach(_ -> answer("hot", redirect, 0));
    return room;
  }

  private void stayBehind(CallerFlow caller, int intervals) {
    for (int i = 0; i < intervals; i++) {
      nextInterval();
      caller.frameRead(true);
    }
  }

  private List<CallerFlow> open(int count) {
    List<CallerFlow> callers = Stream.generate(admission::open).limit(count).toList();
    callers.forEach(caller -> caller.requestRead(100));
    return callers;
  }

  /** Each caller makes so many calls an interval, in as many frames as its pace allows. */
  private int paceAfter(int intervals, List<CallerFlow> callers, int calls) {
    for (int i = 0; i < intervals; i++) {
      int frames = paceMicros == 0 ? calls : Math.min(calls, 40_000 / paceMicros);
      for (CallerFlow caller : callers) {
        IntStream.range(0, frames).forEach(_ -> caller.frameRead(false));
        IntStream.range(0, calls).forEach(_ -> caller.requestRead(100));
      }
      nextInterval();
      FlowControl update = callers.getFirst().update();
      paceMicros = update == null ? paceMicros : update.paceMicros();
    }
    return paceMicros;
  }

  private void showGreatSpeed() {
    for (int i = 0; i < 100; i++) {
      serve("fast", (int) IntStream.range(0, 1_000).filter(_ -> enter("fast", 100)).count());
    }
    nextInterval();
  }

  private void nextInterval() {
    now += INTERVAL_NANOS;
    admission.adapt(now);
  }

  private long flood(String workspace, long timeoutMs) {
    return IntStream.range(0, 100_000).filter(_ -> enter(workspace, timeoutMs)).count();
  }

  private boolean enter(String workspace, long timeoutMs) {
    Admission.Place place = admission.enter(Request.Decide.charge(workspace, "k", ONE), timeoutMs);
    return place != null && underWay.computeIfAbsent(workspace, _ -> new ArrayDeque<>()).add(place);
  }

  private List<Admission.Place> fill(Request request, long timeoutMs) {
    return Stream.generate(() -> admission.enter(request, timeoutMs))
        .takeWhile(Objects::nonNull)
        .toList();
  }

  private void answer(String workspace, Answer answer, long waitedMs) {
    admission.answered(underWay.get(workspace).remove(), answer, waitedMs, 100 - waitedMs);
  }

  private void serve(String workspace, int attempts) {
    IntStream.range(0, attempts).forEach(_ -> answer(workspace, ALLOWED, 0));
  }
}
