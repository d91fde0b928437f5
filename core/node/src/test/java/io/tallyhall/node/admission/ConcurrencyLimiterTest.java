package io.tallyhall.node.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.FlowControl;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConcurrencyLimiterTest {
  private static final long PATIENT_MS = 10_000;
  private static final long INTERVAL_NANOS = 40_000_000;
  private static final Answer ALLOWED = new Answer.Allowed(1, null, false);

  private long cpuNanos;
  private final ConcurrencyLimiter limiter =
      new ConcurrencyLimiter(0, ConcurrencyLimiter.MOST_ROOM, () -> cpuNanos);
  private long now;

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
    limiter.leave(lister, weight, ALLOWED);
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
    assertThat(flood("hot", 100)).isEqualTo(3_000);
    assertThat(flood("hot", 200)).isEqualTo(3_000);
    serve("hot", 6_000);
    nextInterval();
    assertThat(flood("hot", 100)).as("at 150 answers a millisecond").isEqualTo(11_250);
  }

  @Test
  void patientCallersGetNoQueueLongerThanAQuarterOfASecond() {
    assertThat(flood("hot", PATIENT_MS)).isEqualTo(7_500);
  }

  @Test
  void aQuietNodeSetsNoPaceAndABusyOneKeepsItsFramesNearTheBudget() {
    List<FlowController.Connection> callers = open(200);
    List<Integer> paces = new ArrayList<>();
    int paceMicros = 0;
    for (int framesWanted : new int[] {1, 1, 24, 24, 24, 24, 24, 24, 24, 24, 1, 1, 1}) {
      int frames = Math.min(framesWanted, paceMicros == 0 ? 40 : 40_000 / paceMicros);
      callers.forEach(caller -> IntStream.range(0, frames).forEach(_ -> caller.frameRead()));
      nextInterval();
      FlowControl update = callers.getFirst().update();
      paceMicros = update == null ? paceMicros : update.paceMicros();
      paces.add(paceMicros);
    }
    assertThat(paces).startsWith(0, 0, 1_000, 2_000, 4_000).contains(8_000).endsWith(0);
  }

  @Test
  void oneBusyCallerGetsTheLeastPace() {
    FlowController.Connection caller = open(1).getFirst();
    for (int requests : new int[] {4_000, 400}) {
      caller.frameRead();
      IntStream.range(0, requests).forEach(_ -> caller.requestRead(100));
      nextInterval();
      assertThat(caller.update().paceMicros()).isEqualTo(requests == 4_000 ? 1_000 : 0);
    }
  }

  @Test
  void aBusyThreadSetsAPaceForFramesThatAnIdleOneWouldTake() {
    FlowController.Connection caller = open(1).getFirst();
    for (long busyNanos : new long[] {0, INTERVAL_NANOS * 9 / 10}) {
      IntStream.range(0, 800).forEach(_ -> caller.frameRead());
      cpuNanos += busyNanos;
      nextInterval();
      assertThat(caller.update()).isEqualTo(new FlowControl(1_500, busyNanos == 0 ? 0 : 1_000));
    }
  }

  @Test
  void aFloodOfRefusalsCutsEveryWindowToAnEqualShareAndCalmLetsThemGrowBack() {
    List<FlowController.Connection> callers = open(50);
    FlowController.Connection first = callers.getFirst();
    assertThat(first.update()).isEqualTo(new FlowControl(1_500, 0));
    assertThat(first.update()).as("nothing new").isNull();

    callers.forEach(FlowController.Connection::frameRead);
    long admitted = flood("hot", 100);
    nextInterval();
    assertThat(first.update()).isEqualTo(new FlowControl(60, 0));

    Answer refusal = limiter.refusal(now);
    for (int i = 0; i < admitted; i++) {
      limiter.leave(ConcurrencyLimiter.hashOf("hot"), 1, refusal);
    }
    for (int i = 0; i < 20; i++) {
      callers.forEach(FlowController.Connection::frameRead);
      nextInterval();
    }
    assertThat(first.update()).isEqualTo(new FlowControl(1_500, 0));
  }

  @Test
  void aFewRefusalsOfImpatientCallersCutNoWindow() {
    List<FlowController.Connection> callers = open(50);
    callers.forEach(FlowController.Connection::frameRead);
    IntStream.range(0, 1_000).forEach(_ -> enter("hot", 100));
    assertThat(enter("hot", 1)).isFalse();
    serve("hot", 1_000);
    nextInterval();
    assertThat(callers.getFirst().update()).isEqualTo(new FlowControl(1_500, 0));
  }

  private List<FlowController.Connection> open(int count) {
    List<FlowController.Connection> callers =
        Stream.generate(limiter.flow()::open).limit(count).toList();
    callers.forEach(caller -> caller.requestRead(100));
    return callers;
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
        .forEach(_ -> limiter.leave(ConcurrencyLimiter.hashOf(workspace), 1, ALLOWED));
  }
}
