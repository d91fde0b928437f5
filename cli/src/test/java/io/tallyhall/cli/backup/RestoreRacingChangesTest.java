package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.RestoreRig.billing;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.ledger.backup.ChangeLine;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random changes and work, 50 ms apart, so that at the usual clock error most of them race. */
class RestoreRacingChangesTest extends LoggedCluster {
  private static final int HISTORIES = 60;

  /** Two logged times may each be off by the clock error. */
  private static final long RACE_MS = 2 * Restore.Options.CLOCK_ERROR_MS;

  private long backupBeganMs;

  RestoreRacingChangesTest() throws IOException {}

  static IntStream seeds() {
    return IntStream.range(0, 2 * HISTORIES);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void changesInAnyOrderWithTheWorkGiveTheOldClustersBills(int run) throws IOException {
    int seed = run % HISTORIES;
    boolean logsPeriodLimits = run >= HISTORIES;
    SplittableRandom random = new SplittableRandom(seed);
    logsAnswers = seed % 2 == 0;
    change(put(PeriodKind.MINUTE, 100));
    if (seed % 3 == 0) {
      source.admin(new AdminRequest.Split("acme", 3, null, 0));
    }
    int backupAt = random.nextInt(15);
    PeriodKind period = PeriodKind.MINUTE;
    for (int step = 0; step < 50; step++) {
      if (step == backupAt) {
        backupBeganMs = rig.nowMs();
        rig.backUp(false);
      }
      switch (random.nextInt(16)) {
        case 0, 1, 2 -> changeAndRead(put(period, random.nextInt(400)), logsPeriodLimits);
        case 3 -> {
          period = List.of(PeriodKind.MINUTE, PeriodKind.DAY, PeriodKind.LIFETIME).get(step % 3);
          changeAndRead(put(period, random.nextInt(400)).replacing(), logsPeriodLimits);
        }
        case 4 ->
            changeAndRead(
                random.nextBoolean() ? DELETE : other(random.nextInt(900)), logsPeriodLimits);
        case 5, 6 -> change(grant("grant" + step, random.nextInt(100)));
        case 7 -> source.pause(random.nextInt(40_000));
        case 8, 9, 10 -> spend(Op.RECORD, random.nextInt(90));
        default -> spend(Op.CHARGE, random.nextInt(60));
      }
    }

    MemoryAccess copy = restore(billing(work).withChanges(changes, 0).guessing());

    for (long atMs : instants) {
      assertThat(bills(copy, atMs)).isEqualTo(bills(source, atMs));
    }
    Request list = new Request.ListLimits("acme");
    assertThat(copy.ask(list)).isEqualTo(source.ask(list));
    for (ChangeLine line : changes) {
      if (line.request() instanceof Request.Grant grant) {
        assertThat(((Answer.Granted) copy.ask(grant)).replayed()).isTrue();
      }
    }
    assertWhatTheUsualClockErrorLeavesOpen(logsPeriodLimits);
  }

  /** Only where a cut stopped can be guessed wrong, which moves work between used and overage. */
  private void assertWhatTheUsualClockErrorLeavesOpen(boolean logsPeriodLimits) throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    var named = rig.restore(copy, billing(work).withChanges(changes).guessing()).undetermined();
    for (long atMs : instants) {
      Predicate<LimitUsage> exact =
          row -> logsPeriodLimits || named.stream().noneMatch(it -> isCutOf(it, row, atMs));
      assertThat(bills(copy, atMs, exact)).as("%s", named).isEqualTo(bills(source, atMs, exact));
      assertThat(totals(copy, atMs)).as("%s", named).isEqualTo(totals(source, atMs));
    }
    assertThat(named).allMatch(this::hasRacingChange);
  }

  private static List<Long> totals(MemoryAccess cluster, long atMs) {
    return bills(cluster, atMs).stream().map(row -> row.get(1) + row.get(2)).toList();
  }

  private static boolean isCutOf(Undetermined period, LimitUsage row, long atMs) {
    return period.missing().contains("period_limit") && names(period, row, atMs);
  }

  private boolean hasRacingChange(Undetermined period) {
    return changes.stream()
        .filter(change -> change.timeMs() >= backupBeganMs - RACE_MS)
        .filter(
            change ->
                period.periodEnd() == null
                    || (Instant.parse(period.periodStart()).toEpochMilli() - RACE_MS
                            <= change.timeMs()
                        && change.timeMs()
                            <= Instant.parse(period.periodEnd()).toEpochMilli() + RACE_MS))
        .anyMatch(
            change ->
                (change.timeMs() + RACE_MS) % 60_000 <= 2 * RACE_MS
                    || instants.stream()
                            .filter(ms -> Math.abs(ms - change.timeMs()) <= RACE_MS)
                            .count()
                        > 1);
  }

  private void changeAndRead(Request change, boolean logsPeriodLimits) {
    int before = changes.size();
    change(change);
    if (logsPeriodLimits && changes.size() > before && change instanceof Request.PutLimit put) {
      long atMs = changes.getLast().timeMs();
      for (LimitUsage row :
          ((Answer.Usage) source.ask(new Request.ReadUsage("acme", atMs))).limits()) {
        if (row.name().equals(put.name())) {
          logPeriodLimitOfLastChange(row.limit(), row.periodStartMs());
        }
      }
    }
  }

  /** A lifetime begins with a PUT, whose time is in doubt, so it is known only by having no end. */
  private static boolean names(Undetermined period, LimitUsage row, long atMs) {
    String end = period.periodEnd();
    return period.name().equals(row.name())
        && (end == null
            ? row.periodEndMs() == Answer.NEVER
            : Instant.parse(end).toEpochMilli() == row.periodEndMs()
                && Instant.parse(period.periodStart()).toEpochMilli() <= atMs);
  }
}
