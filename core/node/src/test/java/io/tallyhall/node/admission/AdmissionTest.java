package io.tallyhall.node.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.FlowControl;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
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

class AdmissionTest {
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
    assertThat(flood("hot")).isEqualTo(32_768);
    assertThat(admission.isCrowded(Admission.MOST_ROOM)).isTrue();
    assertThat(enter("quiet")).isTrue();
    assertThat(enter("hot")).isFalse();
    assertThat(admission.admits(Op.COMMIT, "hot", Admission.MOST_ROOM)).as("a commit").isTrue();
    serve("hot", 2);
    assertThat(enter("hot")).isTrue();
  }

  @Test
  void changesThatWaitLeaveRoomForTheirWorkspacesDecisions() {
    assertThat(fill(new Request.Grant("hot", "tokens", "bonus", 1))).isNotEmpty();
    assertThat(flood("hot")).isEqualTo(32_768);
  }

  @Test
  void fullPagesCountByTheirRows() {
    Request page = new Request.ListHolds("lister", Position.home("lister"), 1_000);
    List<Admission.Place> pages = fill(page);
    assertThat(pages).hasSize(33);
    assertThat(enter("quiet")).isTrue();
    admission.answered(pages.getFirst(), ALLOWED, 0, 0);
    assertThat(fill(page)).hasSize(1);
  }

  /** Each takes about 4 KB, and a thread's calls that step aside may have a 16th of its heap. */
  @Test
  void wideCallsAreBoundedByTheHeapAlsoOnceTheyStepAside() {
    Admission small = new Admission(0, Admission.roomIn(64 << 20), () -> 0);
    Request wide =
        Request.Decide.charge("w", "k", Amounts.of(64, i -> "meter" + (100 + i), _ -> 1));
    List<Admission.Place> places = new ArrayList<>();
    for (Admission.Place place; places.size() < 9_999 && (place = small.enter(wide)) != null; ) {
      small.stepAside(place, 0, 0);
      places.add(place);
    }

    assertThat(places).hasSizeBetween(900, 1_024);
    assertThat(small.admits(Op.CHARGE, "quiet", Admission.LEAST_ROOM)).isTrue();
    small.answered(places.getFirst(), ALLOWED, 0, 0);
    assertThat(small.enter(wide)).isNotNull();
  }

  @Test
  void manyWorkspacesTogetherAreBoundedToo() {
    long admitted = IntStream.range(0, 200_000).filter(i -> enter("w" + i)).count();
    assertThat(admitted).isBetween(32_768L, 65_536L);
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

    assertThat(callers.getFirst().update().paceMicros()).isEqualTo(8_000);
    assertThat(admission.credit.answeredIn(100)).isEqualTo(12_000);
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
    assertThat(callers.getFirst().update().paceMicros()).isEqualTo(1_000);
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

  private void nextInterval() {
    now += INTERVAL_NANOS;
    admission.adapt(now);
  }

  private long flood(String workspace) {
    return IntStream.range(0, 100_000).filter(_ -> enter(workspace)).count();
  }

  private boolean enter(String workspace) {
    Admission.Place place = admission.enter(Request.Decide.charge(workspace, "k", ONE));
    return place != null && underWay.computeIfAbsent(workspace, _ -> new ArrayDeque<>()).add(place);
  }

  private List<Admission.Place> fill(Request request) {
    return Stream.generate(() -> admission.enter(request)).takeWhile(Objects::nonNull).toList();
  }

  private void serve(String workspace, int attempts) {
    IntStream.range(0, attempts)
        .forEach(_ -> admission.answered(underWay.get(workspace).remove(), ALLOWED, 0, 0));
  }
}
