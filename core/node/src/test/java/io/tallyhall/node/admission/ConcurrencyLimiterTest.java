package io.tallyhall.node.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.FlowControl;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConcurrencyLimiterTest {
  private static final long PATIENT_MS = 10_000;
  private static final long INTERVAL_NANOS = 40_000_000;
  private static final Answer ALLOWED = new Answer.Allowed(1, null, false);

  private long cpuNanos;
  private final ConcurrencyLimiter limiter =
      new ConcurrencyLimiter(0, ConcurrencyLimiter.MOST_ROOM, () -> cpuNanos);
  private long now;
  private int paceMicros;

  @Test
  void aFloodIsBoundedAndLeavesRoomForOtherWorkspaces() {
    showGreatSpeed();
    assertThat(flood("hot", PATIENT_MS)).isEqualTo(32_768);
    assertThat(limiter.isCrowded(PATIENT_MS)).isTrue();
    assertThat(enter("quiet", 20)).isTrue();
    assertThat(enter("hot", PATIENT_MS)).isFalse();
    assertThat(limiter.admits(ConcurrencyLimiter.hashOf("hot"), 1, PATIENT_MS, true))
        .as("a commit")
        .isTrue();
    serve("hot", 2);
    assertThat(enter("hot", PATIENT_MS)).isTrue();
  }

  @Test
  void changesThatWaitLeaveRoomForTheirWorkspacesDecisions() {
    showGreatSpeed();
    int hot = ConcurrencyLimiter.hashOf("hot");
    int weight = ConcurrencyLimiter.weightOf(new Request.Grant("hot", "tokens", "bonus", 1));
    while (limiter.admits(hot, weight, PATIENT_MS, false)) {
      limiter.enter(hot, weight);
    }
    assertThat(flood("hot", PATIENT_MS)).isEqualTo(32_768);
  }

  @Test
  void aReadTakesNoMoreOfTheTimeThanADecision() {
    int weight = ConcurrencyLimiter.weightOf(new Request.ReadUsage("hot", null));
    int reads = 0;
    for (; limiter.admits(1, weight, 100, false); reads++) {
      limiter.enter(1, weight);
    }

    assertThat(reads).isEqualTo(flood("hot", 100));
  }

  /** The 20,000 charges that step aside in each interval show a quick node. */
  @ParameterizedTest
  @CsvSource({"CHECK, 2000, 4000", "LOOKUP, 2000, 4000", "CHARGE, 16384, 32768"})
  void callsThatWaitElsewhereNeitherShrinkTheRoomNorCutAWindow(Op op, int window, int room) {
    List<FlowController.Connection> callers = open(50);
    int weight = ConcurrencyLimiter.weightOf(op);
    for (int interval = 0; interval < 10; interval++) {
      callers.forEach(FlowController.Connection::frameRead);
      List<Integer> waiting = new ArrayList<>();
      for (int i = 0; i < 20_000; i++) {
        if (limiter.admits(1, weight, 100, false)) {
          limiter.enter(1, weight);
          waiting.add(limiter.stepAside(1, weight));
        }
      }
      for (int i = 0; i < waiting.size(); i++) {
        limiter.leave(1, waiting.get(i), i < 100 ? ALLOWED : limiter.refusal(now), 90, 10);
      }
      nextInterval();
    }

    assertThat(callers.getFirst().update()).isEqualTo(new FlowControl(window, 0));
    assertThat(flood("hot", 100)).isEqualTo(room);
  }

  @Test
  void fullPagesCountByTheirRows() {
    showGreatSpeed();
    int lister = ConcurrencyLimiter.hashOf("lister");
    int weight =
        ConcurrencyLimiter.weightOf(
            new Request.ListHolds("lister", Position.home("lister"), 1_000));
    int pages = 0;
    for (; limiter.admits(lister, weight, PATIENT_MS, false); pages++) {
      limiter.enter(lister, weight);
    }
    assertThat(pages).isEqualTo(33);
    assertThat(enter("quiet", PATIENT_MS)).isTrue();
    limiter.leave(lister, weight, ALLOWED, 0, 100);
    assertThat(limiter.admits(lister, weight, PATIENT_MS, false)).isTrue();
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
    List<FlowController.Connection> callers = open(200);
    assertThat(paceAfter(25, callers, 1)).isZero();
    assertThat(paceAfter(200, callers, 24)).isBetween(7_000, 9_000);
    assertThat(paceAfter(25, callers, 1)).isZero();
  }

  @Test
  void aConnectionThatWouldGatherLittleIsNotPaced() {
    FlowController.Connection rare = open(1).getFirst();
    assertThat(paceAfter(25, open(200), 24)).isPositive();
    rare.requestRead(100);
    assertThat(rare.update().paceMicros()).isZero();
  }

  @Test
  void aSuddenLoadIsPacedWithinTwoIntervalsAndNoMoreThanItNeeds() {
    List<FlowController.Connection> callers = open(200);

    assertThat(paceAfter(2, callers, 24)).isEqualTo(8_000);
    assertThat(paceAfter(3, callers, 24)).isBetween(7_000, 8_000);
  }

  @Test
  void aSuccessorHasRoomAndAPaceBeforeItsCallsCome() {
    List<FlowController.Connection> callers = open(200);

    assertThat(limiter.expect(now, 120_000, 200)).isTrue();

    assertThat(callers.getFirst().update()).isEqualTo(new FlowControl(6_000, 8_000));
    assertThat(flood("hot", 100)).isEqualTo(12_000);
  }

  @Test
  void aPaceForCallsThatNeverCameIsTakenBack() {
    FlowController.Connection caller = open(1).getFirst();
    limiter.expect(now, 120_000, 200);
    assertThat(caller.update().paceMicros()).isPositive();

    IntStream.range(0, 7).forEach(_ -> nextInterval());

    assertThat(caller.update().paceMicros()).isZero();
  }

  @Test
  void aSliceThatIsExpectedSetsNoPace() {
    FlowController.Connection caller = open(1).getFirst();
    assertThat(limiter.expect(now, 4_000, 200)).isFalse();
    assertThat(caller.update().paceMicros()).isZero();
  }

  @Test
  void thePaceOutlastsAStall() {
    List<FlowController.Connection> callers = open(200);
    paceAfter(25, callers, 24);
    IntStream.range(0, 10).forEach(_ -> nextInterval());
    FlowControl update = callers.getFirst().update();
    assertThat(update == null ? paceMicros : update.paceMicros()).isGreaterThanOrEqualTo(6_000);
  }

  @Test
  void aLightCallerIsNotPacedEvenIfItsCallsComeInClusters() {
    List<FlowController.Connection> hot = open(500);
    FlowController.Connection light = open(1).getFirst();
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
    List<FlowController.Connection> callers = open(500);
    assertThat(paceAfter(25, callers, 4)).isZero();
    for (int interval = 0; interval < 2; interval++) {
      cpuNanos += INTERVAL_NANOS * 9 / 10;
      paceAfter(1, callers, 4);
    }
    assertThat(paceMicros).isEqualTo(16_000);
  }

  @Test
  void aCallerThatFillsItsOwnFramesIsNotPaced() {
    FlowController.Connection caller = open(1).getFirst();
    for (int i = 0; i < 10; i++) {
      caller.frameRead();
      IntStream.range(0, 4_000).forEach(_ -> caller.requestRead(100));
      nextInterval();
    }
    assertThat(caller.update().paceMicros()).isZero();
  }

  @Test
  void aBusyThreadSetsAPaceForFramesThatAnIdleOneWouldTake() {
    List<FlowController.Connection> callers = open(1);
    assertThat(paceAfter(10, callers, 800)).isZero();
    IntStream.range(0, 800).forEach(_ -> callers.getFirst().frameRead());
    cpuNanos += INTERVAL_NANOS * 9 / 10;
    nextInterval();
    assertThat(callers.getFirst().update()).isEqualTo(new FlowControl(2_000, 1_000));
  }

  @Test
  void aFloodOfRefusalsCutsEveryWindowToAnEqualShareAndCalmLetsThemGrowBack() {
    List<FlowController.Connection> callers = open(50);
    FlowController.Connection first = callers.getFirst();
    assertThat(first.update()).isEqualTo(new FlowControl(2_000, 0));
    assertThat(first.update()).as("nothing new").isNull();

    callers.forEach(FlowController.Connection::frameRead);
    long admitted = flood("hot", 100);
    nextInterval();
    assertThat(first.update()).isEqualTo(new FlowControl(40, 0));

    Answer refusal = limiter.refusal(now);
    for (int i = 0; i < admitted; i++) {
      limiter.leave(ConcurrencyLimiter.hashOf("hot"), 1, refusal, 0, 100);
    }
    for (int i = 0; i < 150; i++) {
      callers.forEach(FlowController.Connection::frameRead);
      nextInterval();
    }
    assertThat(first.update()).isEqualTo(new FlowControl(2_000, 0));
  }

  @Test
  void callersThatFallSilentInAStallKeepTheirPartOfTheRoom() {
    List<FlowController.Connection> callers = open(50);
    callers.forEach(FlowController.Connection::frameRead);
    flood("hot", 100);
    nextInterval();

    callers.getFirst().frameRead();
    flood("hot", 100);
    nextInterval();

    assertThat(callers.getFirst().update()).isEqualTo(new FlowControl(40, 0));
  }

  @Test
  void aCallerWhoseSocketStaysBehindHasItsWindowCutAndIsNotRefusedIfItObeys() {
    FlowController.Connection caller = open(1).getFirst();
    IntStream.range(0, 100).forEach(_ -> readFrame(caller, true));
    assertThat(caller.update().window()).as("one burst").isGreaterThan(1_000);

    for (int overloads = 0; overloads < 10; overloads++) {
      stayBehind(caller, 2);
      assertThat(caller.update().window()).isEqualTo(4);
      assertThat(caller.isFarBehind(1)).isFalse();
      readFrame(caller, false);
      assertThat(caller.update().window()).isGreaterThan(4);
    }
  }

  @Test
  void aCallerBeyondItsWindowIsFarBehindFromAQuarterOfItsPatienceUntilItsSocketIsEmpty() {
    FlowController.Connection caller = open(1).getFirst();
    stayBehind(caller, 4);
    assertThat(caller.isFarBehind(250)).isTrue();
    assertThat(caller.isFarBehind(2_000)).isFalse();

    for (int floods = 0; floods < 100; floods++) {
      readFrame(caller, false);
      stayBehind(caller, 1);
      assertThat(caller.isFarBehind(1)).as("one burst").isFalse();
      stayBehind(caller, 1);
      assertThat(caller.isFarBehind(250)).isTrue();
    }

    readFrame(caller, false);
    IntStream.range(0, 125).forEach(_ -> nextInterval());
    stayBehind(caller, 2);
    assertThat(caller.isFarBehind(250)).as("trusted again").isFalse();
  }

  @Test
  void aFewRefusalsOfImpatientCallersCutNoWindow() {
    List<FlowController.Connection> callers = open(50);
    callers.forEach(FlowController.Connection::frameRead);
    IntStream.range(0, 1_000).forEach(_ -> enter("hot", 100));
    assertThat(enter("hot", 1)).isFalse();
    serve("hot", 1_000);
    nextInterval();
    assertThat(callers.getFirst().update()).isEqualTo(new FlowControl(2_000, 0));
  }

  @Test
  void aCrowdedNodeLeavesABusyCallerItsPartOfTheCalls() {
    List<FlowController.Connection> callers = open(50);
    callers.forEach(FlowController.Connection::frameRead);
    FlowController.Connection busy = callers.getFirst();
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
    List<FlowController.Connection> callers = open(50);
    FlowController.Connection first = callers.getFirst();
    first.update();
    callers.forEach(FlowController.Connection::frameRead);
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
    int hot = ConcurrencyLimiter.hashOf("hot");
    for (int i = 0; i < 100 + dropped; i++) {
      limiter.enter(hot, 1);
      limiter.leave(hot, 1, i < dropped ? limiter.refusal(now) : ALLOWED, waitedMs, 100 - waitedMs);
    }
    nextInterval();
    int room = 0;
    for (; !limiter.isCrowded(100); room++) {
      limiter.enter(hot, 1);
    }
    var redirect = new Answer.Retry(Status.MOVING, "moving", 0, null);
    IntStream.range(0, room).forEach(_ -> limiter.leave(hot, 1, redirect, 0, 100));
    return room;
  }

  private void stayBehind(FlowController.Connection caller, int intervals) {
    for (int i = 0; i < intervals; i++) {
      nextInterval();
      readFrame(caller, true);
    }
  }

  private static void readFrame(FlowController.Connection caller, boolean behind) {
    caller.frameArrived(behind);
    caller.frameRead();
  }

  private List<FlowController.Connection> open(int count) {
    List<FlowController.Connection> callers =
        Stream.generate(limiter.flow()::open).limit(count).toList();
    callers.forEach(caller -> caller.requestRead(100));
    return callers;
  }

  /** Each caller makes so many calls an interval, in as many frames as its pace allows. */
  private int paceAfter(int intervals, List<FlowController.Connection> callers, int calls) {
    for (int i = 0; i < intervals; i++) {
      int frames = paceMicros == 0 ? calls : Math.min(calls, 40_000 / paceMicros);
      for (FlowController.Connection caller : callers) {
        IntStream.range(0, frames).forEach(_ -> caller.frameRead());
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
    limiter.adapt(now);
  }

  private long flood(String workspace, long timeoutMs) {
    return IntStream.range(0, 100_000).filter(_ -> enter(workspace, timeoutMs)).count();
  }

  private boolean enter(String workspace, long timeoutMs) {
    boolean admitted = limiter.admits(ConcurrencyLimiter.hashOf(workspace), 1, timeoutMs, false);
    if (admitted) {
      limiter.enter(ConcurrencyLimiter.hashOf(workspace), 1);
    }
    return admitted;
  }

  private void serve(String workspace, int attempts) {
    IntStream.range(0, attempts)
        .forEach(_ -> limiter.leave(ConcurrencyLimiter.hashOf(workspace), 1, ALLOWED, 0, 100));
  }
}
