package io.tallyhall.node.admission;

import static io.tallyhall.node.admission.VirtualTime.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.FlowControl;
import io.tallyhall.api.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** 50 callers of a node that answers 100 calls a millisecond. */
class WindowsTest {
  private static final Amounts ONE = Amounts.of("tokens", 1);
  private static final Request CHARGE = Request.Decide.charge("hot", "k", ONE);
  private static final Answer ALLOWED = new Answer.Allowed(1, null, false);

  private final Admission admission = new Admission(0, Admission.MOST_ROOM, () -> 0);
  private final List<Caller> callers = Stream.generate(Caller::new).limit(50).toList();
  private final Caller first = callers.getFirst();
  private long timeoutMs = 100;
  private long now;

  @Test
  void theWindowsOfACalmNodeFitIntoItsRoom() {
    run(10, 10, 0);

    assertThat(allWindows()).isBetween(15_000, 18_000);
    for (int i = allWindows(); i > 0; i--) {
      assertThat(admission.enter(CHARGE)).isNotNull();
    }
  }

  @Test
  void aQueueCutsTheWindowsToWhatKeepsTheNodeBusyAndTheyGrowBack() {
    run(20, 10, 30);
    assertThat(allWindows()).isBetween(2_400, 2_900);

    run(5, 10, 0);
    assertThat(allWindows()).isGreaterThan(5_000);
    run(40, 10, 0);
    assertThat(allWindows()).isGreaterThan(14_000);
  }

  @Test
  void aStarvedNodeDoesNotCutTheWindowsToNothing() {
    int roundTripIntervals = 5;
    for (int interval = 0; interval < 200; interval++) {
      // Each call waits as long, however few there are.
      for (int call = allWindows() / roundTripIntervals; call > 0; call--) {
        callers.get(call % callers.size()).send(1);
        admission.answered(admission.enter(CHARGE), ALLOWED, 60 * MS, 40 * MS);
      }
      nextInterval();
    }

    assertThat(allWindows()).isGreaterThan(900);
  }

  @Test
  void aLogThatIsTooSlowForItsCallersCountsAsAQueue() {
    run(20, 90, 0);

    assertThat(allWindows()).isBetween(3_600, 4_400);
  }

  @Test
  void slowCommitsAreNoQueueToPatientCallers() {
    timeoutMs = 2_000;
    run(20, 90, 0);
    assertThat(allWindows()).isGreaterThan(15_000);

    run(20, 90, 30);
    assertThat(allWindows()).isBetween(10_000, 12_000);
  }

  @Test
  void aStallCutsTheWindowsAtOnceButNotBelowWhatTheNodeHadShown() {
    run(10, 10, 0);
    IntStream.range(0, 10_000).forEach(_ -> admission.enter(CHARGE));
    IntStream.range(0, 10).forEach(_ -> nextInterval());

    assertThat(allWindows()).isBetween(3_000, 4_000);
  }

  @Test
  void anImpatientCallerOfTheLastReleaseIsRefusedWhereOthersAreHeldBack() {
    first.flow.callerIsOutdated();
    run(20, 10, 30);
    assertThat(first.window()).isEqualTo(Admission.MOST_ROOM);
    assertThat(first.flow.roomFor(100, 1)).isEqualTo(3_500);

    timeoutMs = 2_000;
    run(20, 10, 30);
    assertThat(first.window()).isLessThan(300);
    assertThat(first.flow.roomFor(100, 1)).isEqualTo(Admission.MOST_ROOM);
  }

  @Test
  void callsThatWaitElsewhereCutNoWindow() {
    run(10, 10, 0);
    int calm = allWindows();
    Request check = Request.Decide.check("hot", ONE);
    List<Admission.Place> waiting = new ArrayList<>();
    for (int i = 0; i < 10_000; i++) {
      waiting.add(admission.enter(check));
      waiting.add(admission.enter(CHARGE));
      admission.stepAside(waiting.getLast(), MS, 0);
    }
    nextInterval();
    assertThat(allWindows()).as("claims use no credit").isGreaterThan(calm + 9_000);

    waiting.forEach(place -> admission.answered(place, ALLOWED, 900 * MS, 800 * MS));
    nextInterval();
    assertThat(allWindows()).isEqualTo(calm);
  }

  @Test
  void aBusyCallerKeepsItsPartOfACrowdedNode() {
    run(20, 10, 30);
    for (int i = 0; i < 700; i++) {
      first.send(48);
      callers.forEach(caller -> caller.send(1));
    }

    assertThat(first.window()).isBetween(900, 1_700);
    assertThat(callers.getLast().window()).isLessThan(200);
  }

  @Test
  void callersThatEachSendAWholeWindowAtOnceDoNotWidenIt() {
    run(20, 10, 0);

    for (int roundTrip = 0; roundTrip < 20; roundTrip++) {
      callers.forEach(caller -> caller.send(caller.window()));
    }

    assertThat(allWindows()).isLessThan(Admission.MOST_ROOM * 3 / 4);
  }

  @Test
  void aQuietCallersWindowGrowsWithItsBurst() {
    run(10, 10, 0);
    Caller quiet = new Caller();
    int sent = 0;
    for (int roundTrip = 0; roundTrip < 6; roundTrip++) {
      int window = quiet.window();
      quiet.send(window);
      sent += window;
    }

    assertThat(sent).isGreaterThan(1_500);
  }

  @Test
  void aCallerBeyondItsWindowGetsOnlyAShortQueueOnceItMustHaveHeardOfTheCut() {
    run(10, 10, 0);
    int former = first.window();
    run(20, 10, 30);
    int window = first.window();

    first.send(former);
    assertThat(first.flow.roomFor(100, former)).isEqualTo(Admission.MOST_ROOM);
    first.send(former / 8);
    assertThat(first.flow.roomFor(100, window)).isEqualTo(Admission.MOST_ROOM);
    assertThat(first.flow.roomFor(100, window + 1)).isEqualTo(2_500);
  }

  @Test
  void aCallerWhoseSocketStaysBehindHasItsWindowCutAndIsNotRefusedIfItObeys() {
    run(10, 10, 0);
    IntStream.range(0, 100).forEach(_ -> first.flow.frameRead(true));
    assertThat(first.window()).as("one burst").isGreaterThan(300);

    for (int overloads = 0; overloads < 10; overloads++) {
      stayBehind(2);
      assertThat(first.window()).isEqualTo(2);
      stayBehind(10);
      assertThat(first.flow.isFarBehind(1)).as("within its former window").isFalse();
      first.flow.frameRead(false);
      assertThat(first.window()).isGreaterThan(2);
    }
  }

  @Test
  void aCallerBeyondItsWindowIsFarBehindFromAQuarterOfItsPatienceUntilItsSocketIsEmpty() {
    first.send(1);
    stayBehind(2);
    first.window();
    first.send(FlowControl.INITIAL.window() + 1);
    stayBehind(2);
    assertThat(first.flow.isFarBehind(250)).isTrue();
    assertThat(first.flow.isFarBehind(2_000)).isFalse();

    for (int floods = 0; floods < 100; floods++) {
      first.flow.frameRead(false);
      stayBehind(1);
      assertThat(first.flow.isFarBehind(1)).as("one burst").isFalse();
      stayBehind(1);
      assertThat(first.flow.isFarBehind(250)).isTrue();
    }

    first.flow.frameRead(false);
    IntStream.range(0, 125).forEach(_ -> nextInterval());
    stayBehind(2);
    assertThat(first.flow.isFarBehind(250)).as("trusted again").isFalse();
  }

  private void run(int intervals, long decidingMs, long queuedMs) {
    for (int interval = 0; interval < intervals; interval++) {
      for (int call = 0; call < 4_000; call++) {
        callers.get(call % callers.size()).send(1);
        Admission.Place place = admission.enter(CHARGE);
        admission.answered(place, ALLOWED, (decidingMs + queuedMs) * MS, queuedMs * MS);
      }
      nextInterval();
    }
  }

  private void stayBehind(int intervals) {
    for (int i = 0; i < intervals; i++) {
      nextInterval();
      first.flow.frameRead(true);
    }
  }

  private void nextInterval() {
    now += Admission.INTERVAL_NANOS;
    admission.adapt(now);
  }

  private int allWindows() {
    return callers.stream().mapToInt(Caller::window).sum();
  }

  private final class Caller {
    final CallerFlow flow = admission.open();
    private FlowControl told = FlowControl.INITIAL;

    void send(int calls) {
      IntStream.range(0, calls).forEach(_ -> flow.requestRead(timeoutMs));
    }

    int window() {
      FlowControl update = flow.update();
      told = update == null ? told : update;
      return told.window();
    }
  }
}
