package io.tallyhall.node.admission;

import static io.tallyhall.node.admission.VirtualTime.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An intake before a leader that decides five calls a millisecond, in virtual time. */
class HttpIntakeTest {
  private static final int CAPACITY = 5;
  private static final int TIMEOUT_MS = 100;
  private static final int PATIENT_MS = 10_000;

  private final VirtualTime time = new VirtualTime();
  private final ArrayDeque<Runnable> atTheLeader = new ArrayDeque<>();
  private final Admission admission = new Admission(0, Admission.MOST_ROOM, () -> 0);
  private final HttpIntake intake = new HttpIntake(admission, time, this::isFull);
  private final List<Callers> all = new ArrayList<>();
  private long wayMs = 5;
  private boolean isFrozen;
  private boolean coresAreShort;
  private boolean shortageFlickers;
  private long nowMs;

  @ParameterizedTest
  @ValueSource(ints = {5, 20, 50})
  void impatientCallersHearNearlyAllThatAFloodedLeaderDecides(int usualTripMs) {
    wayMs = usualTripMs;
    Callers flood = new Callers("hot", TIMEOUT_MS, 3 * CAPACITY);
    settleAndRun();
    assertThat(flood.heard).isGreaterThan(CAPACITY * 900);
    assertThat(intake.callsInATurn()).isBetween(CAPACITY * 20, CAPACITY * 100);
  }

  @Test
  void aQuietWorkspaceDoesNotSufferForAFlood() {
    var _ = new Callers("hot", TIMEOUT_MS, 10 * CAPACITY);
    Callers quiet = new Callers("quiet", TIMEOUT_MS, 1);
    settleAndRun();
    assertThat(quiet.heard).isGreaterThan(980);
    assertThat(quiet.refused).isZero();
    assertThat(intake.givesTurn(TIMEOUT_MS, () -> "other")).isTrue();
    assertThat(intake.givesTurn(TIMEOUT_MS, () -> "hot")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {HttpIntake.UNNAMED, PATIENT_MS})
  void neitherPatientNorImpatientCallersCrowdTheOthersOut(int patientMs) {
    Callers patient = new Callers("hot", patientMs, 2 * CAPACITY);
    Callers impatient = new Callers("hot", TIMEOUT_MS, 2 * CAPACITY);
    settleAndRun();
    assertThat(impatient.heard).isGreaterThan(CAPACITY * 400);
    assertThat(patient.decided).isGreaterThan(CAPACITY * 400);
  }

  @Test
  void callersThatNameNoTimeoutAreHeardOnceTheyHaveHungUp() {
    Callers flood = new Callers("hot", HttpIntake.UNNAMED, 3 * CAPACITY);
    flood.hangsUp = true;
    settleAndRun();
    assertThat(flood.heard).isGreaterThan(CAPACITY * 850);

    flood.perMs = 0;
    run(5_000);
    assertThat(intake.isImpatient(HttpIntake.UNNAMED)).isFalse();
  }

  @Test
  void onAFullThreadOnlyTheFloodIsHeldForItsWaitInTheSockets() {
    coresAreShort = true;
    Callers flood = new Callers("hot", HttpIntake.UNNAMED, 3 * CAPACITY);
    flood.hangsUp = true;
    run(3_000);
    Callers quiet = new Callers("quiet", HttpIntake.UNNAMED, 0);
    quiet.arrival = new HttpIntake.Arrival(HttpIntake.UNNAMED, 60 * MS, false);
    for (int i = 0; i < 10; i++) {
      intake.offer(new Call(quiet));
      run(TIMEOUT_MS);
    }
    assertThat(quiet.heard).isEqualTo(10);
  }

  @Test
  void callsWhoseCallersHaveGoneDoNotKeepWaiting() {
    var _ = new Callers("hot", TIMEOUT_MS, 1);
    Callers aborted = new Callers("hot", PATIENT_MS, 10 * CAPACITY);
    aborted.hangsUp = true;
    isFrozen = true;
    run(500);
    aborted.perMs = 0;
    run(200);
    assertThat(aborted.refused + intake.underWay()).isGreaterThanOrEqualTo(500 * 10 * CAPACITY);
  }

  @Test
  void patientCallersAloneAreNeverHeldBack() {
    Callers patient = new Callers("hot", HttpIntake.UNNAMED, CAPACITY + 1);
    settleAndRun();
    assertThat(intake.underWay()).isGreaterThan(3_000);
    assertThat(patient.refused).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {60, 90, 300})
  void aSlowDiskThrottlesNobody(int tripMs) {
    Callers light = new Callers("hot", TIMEOUT_MS, CAPACITY - 1);
    run(500);
    wayMs = tripMs;
    settleAndRun();
    assertThat(light.refused).isZero();
    assertThat(light.decided).isEqualTo((CAPACITY - 1) * 1_000);
  }

  @ParameterizedTest
  @CsvSource({"90, false", "150, false", "75, true", "90, true", "120, true"})
  void andOnlyForAMomentIfCoresAreShortForAnotherCause(int tripMs, boolean nowAndThen) {
    coresAreShort = true;
    shortageFlickers = nowAndThen;
    Callers light = new Callers("hot", TIMEOUT_MS, 2);
    run(500);
    wayMs = tripMs;
    settleAndRun();
    assertThat(light.refused).isZero();
    assertThat(intake.callsInATurn()).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "the bound settles above the few calls at which it would learn the way",
      withExceptions = AssertionError.class)
  void norForLongIfTheyAreAlwaysShortAndTheWayIsJustTooLong() {
    andOnlyForAMomentIfCoresAreShortForAnotherCause(75, false);
  }

  /** As on real servers, whose threads wait for a core about as long as they run. */
  @ParameterizedTest
  @ValueSource(ints = {20, 35, 50})
  void itLetsGoAfterAStallThoughTheUsualTripIsLongAndCoresAreShort(int usualTripMs) {
    wayMs = usualTripMs;
    coresAreShort = true;
    Callers usual = new Callers("hot", TIMEOUT_MS, CAPACITY - 1);
    run(500);
    isFrozen = true;
    run(1_000);
    isFrozen = false;
    settleAndRun();
    assertThat(usual.refused).isZero();
    assertThat(intake.callsInATurn()).isZero();
  }

  @Test
  void refusedCallersComeBackOneByOneAndWithinASecondOrSo() {
    long[] pauses = LongStream.range(0, 1_000).map(_ -> intake.pauseMs(TIMEOUT_MS)).toArray();
    assertThat(pauses).startsWith(30, 60, 90);
    assertThat(LongStream.of(pauses).max().orElseThrow()).isBetween(900L, 1_100L);
  }

  private boolean isFull() {
    return (coresAreShort && (!shortageFlickers || nowMs % 200 < 100))
        || atTheLeader.size() > 10 * CAPACITY;
  }

  /** The counts are then those of the last second. */
  private void settleAndRun() {
    run(3_000);
    all.forEach(Callers::forget);
    run(1_000);
  }

  private void run(int millis) {
    for (long end = nowMs + millis; nowMs < end; nowMs++) {
      time.runUntil(nowMs * MS);
      all.forEach(Callers::call);
      for (int i = 0; i < CAPACITY && !isFrozen && !atTheLeader.isEmpty(); i++) {
        time.after(wayMs * MS, atTheLeader.remove());
      }
    }
  }

  private final class Callers {
    final Request request;
    HttpIntake.Arrival arrival;
    int perMs;
    boolean hangsUp;
    int decided;
    int heard;
    int refused;

    Callers(String workspace, int timeoutMs, int perMs) {
      request = Request.Decide.charge(workspace, "k", Amounts.of("tokens", 1));
      arrival = new HttpIntake.Arrival(timeoutMs, 0, false);
      this.perMs = perMs;
      all.add(this);
    }

    void forget() {
      decided = 0;
      heard = 0;
      refused = 0;
    }

    void call() {
      for (int i = 0; i < perMs; i++) {
        intake.offer(new Call(this));
      }
    }
  }

  private final class Call extends HttpIntake.Call {
    private final Callers callers;
    private final long timeoutNanos = time.nanos() + TIMEOUT_MS * MS;

    Call(Callers callers) {
      super(callers.request, callers.arrival);
      this.callers = callers;
    }

    @Override
    protected boolean isAwaited() {
      return !callers.hangsUp || time.nanos() <= timeoutNanos;
    }

    @Override
    protected void start(long waitedMs, int patienceMs) {
      atTheLeader.add(
          () -> {
            callers.decided++;
            callers.heard += time.nanos() <= timeoutNanos ? 1 : 0;
            intake.ended(this, new Answer.Allowed(1, null, false));
          });
    }

    @Override
    protected void refuse() {
      callers.refused++;
    }
  }
}
