package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Op;
import io.tallyhall.api.Party;
import io.tallyhall.api.Per;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Plan;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.ReadSubject;
import io.tallyhall.api.Request;
import io.tallyhall.api.SetOverride;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.api.WorkspaceView;
import io.tallyhall.restore.ChangeLine;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.TakeBackLine;
import io.tallyhall.restore.WorkLine;
import io.tallyhall.restore.WorkspaceLine;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that have lines of a workspace or a limit that has ended since. */
class RestorePurgesTest extends LoggedCluster {
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();
  private static final WorkspaceChange PURGE = WorkspaceChange.delete("acme", true, 0);

  private final List<LoggedChange> log = new ArrayList<>();

  RestorePurgesTest() throws IOException {}

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCustomerWhoReturnedAfterAPurgeBeginsAnew(boolean backupHasThePurge) throws IOException {
    long backMs = workAndPurge(backupHasThePurge) + 60 * HOUR_MS;
    log.add(new ChangeLine("back", put(PeriodKind.LIFETIME, 2_000), backMs, 1, null));
    charge(60, backMs + 2_000);

    MemoryAccess copy = restoreAt(backMs + HOUR_MS);

    assertThat(bills(copy, copy.millis())).containsExactly(List.of(2_000L, 60L, 0L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneWhoseCallBroughtTheDefaultPlan(boolean backupHasThePurge) throws IOException {
    source.ask(PlanChange.put(Plan.of("free", put(PeriodKind.LIFETIME, 100).terms()), true, 0));
    long backMs = workAndPurge(backupHasThePurge) + 60 * HOUR_MS;
    charge(60, backMs);

    MemoryAccess copy = restoreAt(backMs + HOUR_MS);

    assertThat(bills(copy, copy.millis())).containsExactly(List.of(100L, 60L, 0L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneWhoReturnedInTimeKeepsItsUsage(boolean backupHasThePurge) throws IOException {
    long purgedMs = workAndPurge(backupHasThePurge);
    log.add(new ChangeLine("back", put(PeriodKind.LIFETIME, 2_000), purgedMs + HOUR_MS, 3, null));
    charge(60, purgedMs + 60 * HOUR_MS);

    MemoryAccess copy = restoreAt(purgedMs + 61 * HOUR_MS);

    assertThat(bills(copy, copy.millis())).containsExactly(List.of(2_000L, 130L, 0L));
  }

  @Test
  void aReturnThatIsDatedJustBeforeThePurgeLosesNoUsageUnnamed() throws IOException {
    source.ask(PlanChange.put(Plan.of("free", put(PeriodKind.LIFETIME, 100).terms()), true, 0));
    long purgedMs = workAndPurge(false);
    log.add(new ChangeLine("back", put(PeriodKind.LIFETIME, 2_000), purgedMs - 300, 3, null));
    charge(60, purgedMs + 60 * HOUR_MS);

    assertThatThrownBy(() -> restoreAt(purgedMs + 61 * HOUR_MS))
        .hasMessageContaining("nothing was changed");
  }

  @Test
  void aGrantBeforeTheFirstBillOfANewLifeCounts() throws IOException {
    source.ask(PlanChange.put(Plan.of("free", put(PeriodKind.LIFETIME, 100).terms()), true, 0));
    long backMs = workAndPurge(true) + 60 * HOUR_MS;
    work.add(new WorkLine("denied", "acme", "big", tokens(300), backMs, Op.RELEASE));
    log.add(new ChangeLine("credit", grant("paid", 500), backMs + HOUR_MS, 0, null));
    charge(60, backMs + 2 * HOUR_MS);

    MemoryAccess copy = restoreGuessingAt(backMs + 3 * HOUR_MS);

    assertThat(bills(copy, copy.millis())).containsExactly(List.of(600L, 60L, 0L));
  }

  @Test
  void aTakeBackFromBeforeAPurgeStopsNoRestore() throws IOException {
    rig.backUp(false);
    long longAgoMs = rig.nowMs() - 80 * HOUR_MS;
    log.add(new ChangeLine("grant", grant("paid", 50), longAgoMs, 0, null));
    var takeBack = new Request.TakeBack("acme", METER, "paid");
    log.add(new TakeBackLine("take-back", takeBack, longAgoMs + 2_000, longAgoMs + 2_000));
    log.add(new ChangeLine("back", put(PeriodKind.LIFETIME, 9), rig.nowMs() + 2_000, 1, null));

    MemoryAccess copy = restoreAt(rig.nowMs() + HOUR_MS);

    assertThat(bills(copy, copy.millis())).containsExactly(List.of(9L, 0L, 0L));
  }

  @Test
  void anOverrideThatEndedWithItsLimitDoesNotPassToAnother() throws IOException {
    LimitSpec daily = LimitSpec.of(METER, PeriodKind.DAY).withPer(Per.SUBJECT);
    LimitSpec monthly = LimitSpec.of(METER, PeriodKind.MONTH).withPer(Per.SUBJECT);
    var free = new Request.PutLimit("acme", METER, daily, 100, null, 0).replacing();
    var raise = new SetOverride("acme", Party.of("ann"), METER, 1_000_000L, 0);
    changeCalmly(free);
    changeCalmly(new Request.PutLimit("acme", METER, monthly, 9_000, null, 0).replacing());
    source.ask(raise);
    log.add(new LoggedChange.OfOverride("raise", raise, rig.nowMs()));
    changeCalmly(free);
    rig.backUp(false);

    var read = new ReadSubject("acme", Party.of("ann"), null);
    assertThat(restoreAt(rig.nowMs()).ask(read))
        .isInstanceOfSatisfying(
            Answer.Usage.class, it -> assertThat(it.limits().getFirst().limit()).isEqualTo(100));
  }

  @Test
  void aKeyOfThePurgedLifeIsNewInTheNext() throws IOException {
    long backMs = workAndPurge(true) + 60 * HOUR_MS;
    log.add(new ChangeLine("back", put(PeriodKind.LIFETIME, 2_000), backMs, 1, null));
    String key = work.removeLast().key();
    work.add(new WorkLine("again", "acme", key, tokens(60), backMs + 2_000, Op.CHARGE));

    MemoryAccess copy = restoreAt(backMs + HOUR_MS);

    assertThat(bills(copy, copy.millis())).containsExactly(List.of(2_000L, 60L, 0L));
  }

  /** Returns when the purge began. */
  private long workAndPurge(boolean backupHasThePurge) throws IOException {
    changeCalmly(put(PeriodKind.LIFETIME, 1_000));
    spend(Op.CHARGE, 70);
    source.pause(1_500);
    if (!backupHasThePurge) {
      rig.backUp(false);
      source.pause(1_500);
    }
    long version = ((WorkspaceView) source.ask(PURGE)).version();
    long nowMs = rig.nowMs();
    log.add(new WorkspaceLine("purge", PURGE, nowMs, nowMs, version, 0));
    source.pause(1_500);
    if (backupHasThePurge) {
      rig.backUp(false);
    }
    return nowMs;
  }

  private void charge(long amount, long timeMs) {
    work.add(new WorkLine("work", "acme", "new", tokens(amount), timeMs, Op.CHARGE));
  }

  private MemoryAccess restoreAt(long timeMs) throws IOException {
    MemoryAccess copy = new MemoryAccess(3, 3, timeMs);
    log.addAll(changes);
    rig.restore(copy, RestoreRig.billing(work).withChanges(log));
    return copy;
  }

  private MemoryAccess restoreGuessingAt(long timeMs) throws IOException {
    MemoryAccess copy = new MemoryAccess(3, 3, timeMs);
    log.addAll(changes);
    rig.restore(copy, RestoreRig.billing(work).withChanges(log).guessing());
    return copy;
  }
}
