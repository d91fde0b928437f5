package io.tallyhall.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Party;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.server.gateway.GateCall.Kind;
import io.tallyhall.server.security.Access;
import io.tallyhall.server.security.Scope;
import io.tallyhall.server.security.StoredToken;
import io.tallyhall.server.security.Tokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class GateTest {
  private static final Amounts ONE = Amounts.of("requests", 1);
  private static final Answer ALLOWED = new Answer.Allowed(1, null, false);
  private static final Answer REFUNDED = new Answer.Refunded(ONE, 2, false);
  private static final Answer COMMITTED = new Answer.Committed(ONE, Amounts.NONE, false);
  private static final Answer BUSY = new Answer.Retry(Status.BUSY, "", 0, null);
  private static final Answer UNKNOWN = new Answer.Retry(Status.UNKNOWN, "", 0, null);
  private static final long HEAP_FOR_THREE = 3 * 65_536;
  private static final long DAY_MS = 86_400_000;

  private final List<Status> told = new ArrayList<>();
  private ScriptedCluster cluster;
  private Path data;
  private Backlog backlog;
  private Gate gate;
  private Access access = Tokens.IN_DOUBT;
  private boolean waits = true;
  private long freeDiskBytes = Long.MAX_VALUE;

  @BeforeEach
  void start(@TempDir Path folder) throws IOException {
    data = folder;
    startNode(HEAP_FOR_THREE);
  }

  private void startNode(long heapBytes) throws IOException {
    startInAnOutage(heapBytes);
    backlog.noteClusterTime(System.currentTimeMillis());
  }

  private void startInAnOutage(long heapBytes) throws IOException {
    cluster = new ScriptedCluster();
    backlog = new Backlog(heapBytes, data, () -> freeDiskBytes - backlog.storedBytes());
    gate = new Gate(cluster, backlog, _ -> access);
  }

  private void restart() throws IOException {
    backlog.close();
    startNode(HEAP_FOR_THREE);
  }

  /** As a cluster that has allowed every charge. Returns the keys that it billed or refunded. */
  private List<String> answerAll() {
    List<String> keys = new ArrayList<>();
    while (true) {
      backlog.flush();
      backlog.resume(gate::resume);
      if (cluster.unanswered.isEmpty()) {
        return keys;
      }
      Decide next = (Decide) cluster.unanswered.element().request();
      cluster.answer(
          switch (next.op()) {
            case RECORD -> COMMITTED;
            case REFUND -> REFUNDED;
            default -> ALLOWED;
          });
      if (!next.finishOnly()) {
        keys.add(next.key());
      }
    }
  }

  private Decide recordOf(String id, Amounts amounts) {
    return gate.requestFor(new GateCall(Kind.RECORD, "acme", Party.of("ann"), amounts, id));
  }

  private Decide ask(Kind kind, String workspace, @Nullable String id) {
    var call = new GateCall(kind, workspace, Party.of("ann"), ONE, id);
    Decide request = gate.requestFor(call);
    gate.decide(
        call,
        request,
        () -> waits,
        answer -> told.add(gate.conclude(request, answer, waits).status()));
    return request;
  }

  private Decide charge() {
    return ask(Kind.CHARGE, "acme", null);
  }

  @Test
  void eachCallGetsANewKeyThatLiesWithItsSubject() {
    Decide first = charge();

    assertThat(charge().key()).isNotEqualTo(first.key());
    assertThat(first.party().offsetFrom(first.position())).isZero();
  }

  @Test
  void anAnswerThatTheProxyHearsNeedsNothingMore() {
    for (Answer answer : List.of(ALLOWED, BUSY)) {
      charge();
      cluster.answer(answer);
    }

    assertThat(told).containsExactly(Status.ALLOWED, Status.BUSY);
    assertThat(cluster.unanswered).isEmpty();
  }

  @Test
  void aChargeInDoubtIsFinishedAndRefunded() {
    Decide charge = charge();
    cluster.answer(UNKNOWN);
    assertThat(told).containsExactly(Status.UNKNOWN);
    cluster.answer(BUSY);
    cluster.pass(FollowUps.PAUSE_MS);

    assertThat(cluster.answer(ALLOWED)).isEqualTo(charge.asFinishOnly());
    cluster.answer(UNKNOWN);
    cluster.pass(FollowUps.PAUSE_MS);
    assertThat(cluster.answer(REFUNDED))
        .isEqualTo(Decide.refund("acme", charge.key(), Amounts.NONE));
    assertThat(List.of(backlog.open.sum(), backlog.refunded.sum())).containsExactly(0L, 1L);
  }

  @Test
  void aChargeWhoseProxyHasLeftIsRefundedAndNeverCalledAllowed() {
    Decide charge = charge();
    waits = false;
    cluster.answer(ALLOWED);
    charge();

    assertThat(told).containsExactly(Status.UNKNOWN, Status.INVALID);
    assertThat(cluster.answer(REFUNDED))
        .isEqualTo(Decide.refund("acme", charge.key(), Amounts.NONE));
    assertThat(cluster.unanswered).isEmpty();
  }

  @Test
  void aProxysOwnIdIsLeftToTheProxy() {
    Decide first = ask(Kind.CHARGE, "acme", "r1");
    cluster.answer(UNKNOWN);

    assertThat(cluster.unanswered).isEmpty();
    assertThat(ask(Kind.CHARGE, "acme", "r1")).isEqualTo(first);
  }

  @Test
  void aRefusedRecordIsSentAgainAndSoIsNotCalledBusy() {
    waits = false;
    Decide record = ask(Kind.RECORD, "acme", null);
    cluster.answer(BUSY);
    cluster.pass(FollowUps.PAUSE_MS);

    assertThat(told).containsExactly(Status.UNKNOWN);
    assertThat(cluster.unanswered)
        .extracting(ScriptedCluster.Sent::request)
        .containsExactly(record);
  }

  @Test
  void noAttemptOfARecordBeginsTooLateToBeAnswered() {
    ask(Kind.RECORD, "acme", null);
    for (int call = 0; call < 2; call++) {
      BooleanSupplier isResent = cluster.unanswered.element().wanted();
      assertThat(isResent.getAsBoolean()).isTrue();
      cluster.pass(1_500);
      assertThat(isResent.getAsBoolean()).isFalse();
      cluster.answer(BUSY);
    }
  }

  @Test
  void eachRecordOfARequestHasAKeyOfItsOwn() {
    for (String id : List.of("r1", "a/b", "r".repeat(255))) {
      assertThat(recordOf(id, ONE).key())
          .isEqualTo(recordOf(id, ONE).key())
          .isNotEqualTo(recordOf(id, Amounts.of("tokens", 1)).key())
          .isNotEqualTo(ask(Kind.CHARGE, "acme", id).key());
    }
  }

  @Test
  void aWorkspacesFollowUpsTakeTurnsInAWindowUntilTheyAreDecided() throws IOException {
    startNode(100 * HEAP_FOR_THREE);
    for (int i = 0; i <= FollowUps.WINDOW; i++) {
      gate.followUp(recordOf("r" + i, ONE), null);
    }
    assertThat(cluster.unanswered).hasSize(FollowUps.WINDOW);
    gate.followUp(Decide.record("other", "k", ONE), null);
    assertThat(cluster.unanswered).hasSize(FollowUps.WINDOW + 1);
    refuseAll();
    cluster.pass(FollowUps.PAUSE_MS);
    assertThat(cluster.unanswered)
        .extracting(ScriptedCluster.Sent::request)
        .contains(recordOf("r" + FollowUps.WINDOW, ONE));

    refuseAll();
    cluster.pass(FollowUps.PATIENCE_MS);
    assertThat(answerAll()).hasSize(FollowUps.WINDOW + 2);
    assertThat(backlog.open.sum()).isZero();
    assertThat(backlog.abandoned.sum()).isZero();
  }

  @Test
  void anHourOldRecordSaysHowOldItIsAndKeepsItsCopy() throws IOException {
    Decide record = recordAnswered(BUSY, BUSY);
    backlog.flush();
    freeDiskBytes = 0;
    backlog.noteClusterTime(System.currentTimeMillis() + DAY_MS);
    cluster.pass(DAY_MS);
    List<Decide> resent = cluster.unanswered.stream().map(sent -> (Decide) sent.request()).toList();
    killAfterAFlush();

    assertThat(answerAll()).containsExactly(record.key());
    assertThat(resent).singleElement().matches(call -> call.firstSentAtMs() > 0);
  }

  private void assertOnlyTheNoteOfTheTimeIsLeft() {
    assertThat(data.resolve(Backlog.FOLDER)).isDirectoryNotContaining(it -> !it.endsWith("time"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hourOldCallsMakeWayForStoredOnesAndKeepTheirCopiesMeanwhile(boolean diskFills)
      throws IOException {
    for (int i = 0; i < 4; i++) {
      gate.followUp(recordOf("r" + i, ONE), null);
      backlog.flush();
    }
    refuseAll();
    freeDiskBytes = diskFills ? 0 : Long.MAX_VALUE;
    cluster.pass(FollowUps.PATIENCE_MS + FollowUps.PAUSE_MS);
    assertThat(backlog.hasRoomInMemory()).isTrue();
    backlog.flush();
    killAfterAFlush();

    freeDiskBytes = Long.MAX_VALUE;
    assertThat(Set.copyOf(answerAll())).hasSize(4);
  }

  private void refuseAll() {
    while (!cluster.unanswered.isEmpty()) {
      cluster.answer(BUSY);
    }
  }

  @Test
  void recordsThatDoNotFitInMemoryWaitOnDisk() {
    List<String> keys = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      keys.add(ask(Kind.RECORD, "acme", null).key());
      refuseAll();
      backlog.flush();
    }
    assertThat(backlog.inMemory()).isEqualTo(3);
    cluster.pass(FollowUps.PAUSE_MS);

    assertThat(answerAll()).containsExactlyInAnyOrderElementsOf(keys);
    assertOnlyTheNoteOfTheTimeIsLeft();
    assertThat(backlog.storedBytes()).isZero();
  }

  @Test
  void whileTheDiskFailsMemoryStaysBoundedAndTheLossIsCounted() throws IOException {
    Path obstacle = Files.createFile(data.resolve(Backlog.FOLDER));
    for (int i = 0; i < 8; i++) {
      gate.followUp(recordOf("r" + i, ONE), null);
      backlog.flush();
    }
    Files.delete(obstacle);

    assertThat(backlog.abandoned.sum()).isEqualTo(2);
    assertThat(answerAll()).hasSize(6);
  }

  @Test
  void theNextRunFinishesWhatAStopLeaves() throws IOException {
    Decide inDoubt = charge();
    cluster.answer(UNKNOWN);
    cluster.answer(BUSY);
    Decide underWay = charge();
    Decide record = ask(Kind.RECORD, "acme", null);
    ask(Kind.CHARGE, "acme", "the proxy's");
    gate.stop();
    cluster.answer(ALLOWED);
    restart();
    backlog.resume(gate::resume);
    gate.stop();
    restart();

    assertThat(told).containsExactly(Status.UNKNOWN, Status.UNKNOWN);
    assertThat(answerAll()).containsExactlyInAnyOrder(inDoubt.key(), underWay.key(), record.key());
    assertOnlyTheNoteOfTheTimeIsLeft();
  }

  @Test
  void theNextRunFinishesWhatAKillLeaves() throws IOException {
    Decide inDoubt = charge();
    cluster.answer(UNKNOWN);
    cluster.answer(BUSY);
    Decide record = recordAnswered(BUSY, BUSY);
    killAfterAFlush();

    assertThat(answerAll()).containsExactlyInAnyOrder(inDoubt.key(), record.key());
    assertOnlyTheNoteOfTheTimeIsLeft();
  }

  @Test
  void aRecordThatAKillLeavesMayHaveBeenBilled() throws IOException {
    recordAnswered(BUSY, BUSY);
    killAfterAFlush();
    backlog.resume(gate::resume);

    assertThat(((Decide) cluster.answer(COMMITTED)).firstSentAtMs()).isPositive();
  }

  @Test
  void theNextRunBillsARecordThatAKillMetUnderWay() throws IOException {
    Decide record = ask(Kind.RECORD, "acme", null);
    killAfterAFlush();

    assertThat(answerAll()).containsExactly(record.key());
  }

  @Test
  @ExpectedToFail("calls are written down only every 50 ms")
  void theNextRunBillsARecordThatCameJustBeforeAKill() throws IOException {
    Decide record = ask(Kind.RECORD, "acme", null);
    startNode(HEAP_FOR_THREE);

    assertThat(answerAll()).containsExactly(record.key());
  }

  private void killAfterAFlush() throws IOException {
    backlog.flush();
    startNode(HEAP_FOR_THREE);
  }

  @Test
  void aStopStoresACallOnceThoughItHasACopy() throws IOException {
    Decide record = recordAnswered(BUSY, BUSY);
    backlog.flush();

    assertThat(sentByTheNextRun()).containsExactly(record);
  }

  @Test
  void aStoredRecordSaysHowOldItIs() throws IOException {
    Decide record = ask(Kind.RECORD, "acme", null);
    gate.stop();
    restart();
    backlog.resume(gate::resume);

    Decide resent = (Decide) cluster.answer(new Answer.Refused(Status.TOO_OLD, ""));
    assertThat(resent.firstSentAtMs()).isPositive();
    assertThat(resent.party()).isEqualTo(record.party());
    assertThat(resent.amounts()).isEqualTo(ONE);
    assertThat(backlog.abandoned.sum()).isEqualTo(1);
  }

  @Test
  void aStoredRecordHasNoAgeUntilItMayHaveBeenBilled() throws IOException {
    Decide refused = recordAnswered(BUSY, BUSY);
    recordAnswered(UNKNOWN, BUSY);
    recordAnswered(BUSY, UNKNOWN);
    cluster.pass(FollowUps.PAUSE_MS);
    refuseAll();
    Decide spilled = recordAnswered(BUSY);
    recordAnswered(UNKNOWN);

    assertThat(sentByTheNextRun())
        .hasSize(5)
        .filteredOn(call -> call.firstSentAtMs() == 0)
        .containsExactlyInAnyOrder(refused, spilled);
    assertThat(sentByTheNextRun()).hasSize(5).allMatch(call -> call.firstSentAtMs() > 0);
  }

  @Test
  void aStoredRecordIsDatedByTheClustersTime() throws IOException {
    long tomorrowMs = System.currentTimeMillis() + DAY_MS;
    backlog.noteClusterTime(tomorrowMs + DAY_MS);
    recordAnswered(UNKNOWN, BUSY);

    assertThat(sentByTheNextRun().getFirst().firstSentAtMs()).isGreaterThan(tomorrowMs);
  }

  @Test
  void aSlowClockDatesNoRecordBeforeTheTimeThatTheLastRunKnew() throws IOException {
    long clusterMs = System.currentTimeMillis() + 2 * DAY_MS;
    backlog.noteClusterTime(clusterMs);
    backlog.flush();
    startInAnOutage(HEAP_FOR_THREE);
    recordAnswered(UNKNOWN, BUSY);

    assertThat(sentByTheNextRun().getFirst().firstSentAtMs()).isGreaterThanOrEqualTo(clusterMs);
  }

  @Test
  void aSlowClockCannotMakeAnOldRecordPassForYoung() throws IOException {
    recordAnswered(BUSY, BUSY);
    gate.stop();
    backlog.close();
    startInAnOutage(HEAP_FOR_THREE);
    backlog.resume(gate::resume);
    backlog.noteClusterTime(System.currentTimeMillis() + 2 * DAY_MS);
    backlog.resume(gate::resume);

    assertThat(((Decide) cluster.answer(COMMITTED)).firstSentAtMs()).isPositive();
  }

  private Decide recordAnswered(Answer... answers) {
    Decide record = ask(Kind.RECORD, "acme", null);
    List.of(answers).forEach(cluster::answer);
    return record;
  }

  private List<Decide> sentByTheNextRun() throws IOException {
    gate.stop();
    restart();
    backlog.resume(gate::resume);
    return cluster.unanswered.stream().map(sent -> (Decide) sent.request()).toList();
  }

  @Test
  void aDamagedFileBillsNothing() throws IOException {
    ask(Kind.RECORD, "acme", null);
    gate.stop();
    restart();
    try (var files = Files.list(data.resolve(Backlog.FOLDER))) {
      Path file = files.filter(each -> each.toString().endsWith(".calls")).findAny().orElseThrow();
      byte[] text = Files.readAllBytes(file);
      text[60] = (byte) (text[60] == 'Y' ? 'Z' : 'Y');
      Files.write(file, text);
    }

    assertThat(answerAll()).isEmpty();
    assertThat(backlog.abandoned.sum()).isEqualTo(1);
    backlog.flush();
    assertThat(backlog.storedBytes()).isZero();
  }

  @Test
  void aFileThatCannotBeDeletedIsTriedAgain() throws IOException {
    ask(Kind.RECORD, "acme", null);
    backlog.flush();
    Path folder = data.resolve(Backlog.FOLDER);
    Path away = Files.move(folder, data.resolve("away"));
    Files.createFile(folder);
    answerAll();
    assertThat(backlog.storedBytes()).isPositive();
    Files.delete(folder);
    Files.move(away, folder);
    backlog.flush();

    assertThat(backlog.storedBytes()).isZero();
    assertOnlyTheNoteOfTheTimeIsLeft();
  }

  @Test
  void theFilesTakeAQuarterOfWhatAShortDiskHasLeft() {
    freeDiskBytes = (1 << 20) + 4 * 10_000;
    List<Answer> answers = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      answers.add(gate.followUp(recordOf("r" + i, ONE), null));
      backlog.flush();
    }

    assertThat(backlog.storedBytes()).isBetween(10_000L, 15_000L);
    assertThat(answers).filteredOn(Gate.GIVEN_UP::equals).hasSize(20 - answerAll().size());
  }

  @Test
  void recordsThatDoNotFitInMemoryWaitEvenOnAShortDisk() {
    freeDiskBytes = 100 << 20;
    for (int i = 0; i < 20; i++) {
      gate.followUp(recordOf("r" + i, ONE), null);
      backlog.flush();
    }

    assertThat(answerAll()).hasSize(20);
  }

  @Test
  void aTrickleOfRecordsSharesItsFiles() throws IOException {
    startNode(50 * HEAP_FOR_THREE);
    List<String> keys = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      keys.add(recordOf("r" + i, ONE).key());
      gate.followUp(recordOf("r" + i, ONE), null);
      backlog.flush();
    }
    assertThat(backlog.storedBytes()).isLessThan(300 * 200);
    killAfterAFlush();

    assertThat(answerAll()).containsExactlyInAnyOrderElementsOf(keys);
    assertOnlyTheNoteOfTheTimeIsLeft();
  }

  @Test
  void aStopStoresItsRecordsEvenBeyondThatQuarter() throws IOException {
    freeDiskBytes = 100 << 10;
    Decide record = recordAnswered(BUSY, BUSY);

    assertThat(sentByTheNextRun()).map(Decide::key).containsExactly(record.key());
  }

  @Test
  void aKillOnAShortDiskLeavesTheirCopies() throws IOException {
    freeDiskBytes = 100 << 20;
    Decide record = recordAnswered(BUSY, BUSY);
    killAfterAFlush();

    assertThat(answerAll()).containsExactly(record.key());
  }

  @Test
  void spareCopiesLeaveMostOfWhatADiskHasLeft() throws IOException {
    startNode(100 * HEAP_FOR_THREE);
    freeDiskBytes = 2 << 20;
    for (int i = 0; i < 150; i++) {
      gate.followUp(recordOf("r" + i, ONE), null);
      backlog.flush();
    }

    assertThat(backlog.storedBytes()).isBetween(1L, freeDiskBytes / 4);
  }

  @Test
  void aRecordWaitsUntilItsTokenIsOutOfDoubt() throws IOException {
    gate.followUp(recordOf("r1", ONE), "hash");
    gate.stop();
    restart();
    assertThat(answerAll()).isEmpty();
    access = Access.FULL;
    cluster.pass(FollowUps.PAUSE_MS);

    assertThat(answerAll()).containsExactly(recordOf("r1", ONE).key());
  }

  @Test
  void aRevocationUndoesOnlyTheRecordsThatCameAfterItsTokenWasLastHonoured() {
    long nowMs = System.currentTimeMillis();
    for (int i = 0; i < 5; i++) {
      gate.followUp(recordOf("before" + i, ONE), "hash");
    }
    var granted = new Access.Granted(List.of(Scope.DECIDE), null);
    backlog.noteTokens(List.of(new StoredToken("proxy", "hash", granted)), nowMs + DAY_MS);
    backlog.noteClusterTime(nowMs + DAY_MS + 1);
    gate.followUp(recordOf("after", ONE), "hash");
    access = new Access.None(new Answer.Refused(Status.UNAUTHORIZED, ""));
    cluster.pass(FollowUps.PAUSE_MS);

    assertThat(answerAll()).hasSize(5).allMatch(key -> key.contains("before"));
    assertThat(backlog.abandoned.sum()).isEqualTo(1);
  }

  @Test
  void aTokenThatTurnsOutRevokedBillsNothing() {
    gate.followUp(recordOf("r1", ONE), "hash");
    access = new Access.None(new Answer.Refused(Status.UNAUTHORIZED, ""));
    cluster.pass(FollowUps.PAUSE_MS);

    assertThat(answerAll()).isEmpty();
    assertThat(backlog.open.sum()).isZero();
  }
}
