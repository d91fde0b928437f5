package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.RestoreRig.billing;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.restore.ChangeLine;
import java.io.IOException;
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
  RestoreRacingChangesTest() throws IOException {}

  static IntStream seeds() {
    return IntStream.range(0, HISTORIES);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void changesInAnyOrderWithTheWorkGiveTheOldClustersBills(int seed) throws IOException {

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

        rig.backUp(false);
      }
      switch (random.nextInt(16)) {
        case 0, 1, 2 -> change(put(period, random.nextInt(400)));
        case 3 -> {
          period = List.of(PeriodKind.MINUTE, PeriodKind.DAY, PeriodKind.LIFETIME).get(step % 3);
          change(put(period, random.nextInt(400)).replacing());
        }
        case 4 -> change(random.nextBoolean() ? DELETE : other(random.nextInt(900)));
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
    assertWhatTheUsualClockErrorLeavesOpen();
  }

  /** Only where a cut stopped can be guessed wrong, which moves work between used and overage. */
  private void assertWhatTheUsualClockErrorLeavesOpen() throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    var named = rig.restore(copy, billing(work).withChanges(changes).guessing()).undetermined();
    for (long atMs : instants) {
      Predicate<LimitUsage> exact =
          row ->
              named.stream()
                  .noneMatch(
                      it ->
                          RandomRestores.isNamed(
                              List.of(it), row.name(), row.periodStartMs(), row.periodEndMs()));
      assertThat(bills(copy, atMs, exact)).as("%s", named).isEqualTo(bills(source, atMs, exact));
      assertThat(totals(copy, atMs)).as("%s", named).isEqualTo(totals(source, atMs));
    }
  }

  private static List<Long> totals(MemoryAccess cluster, long atMs) {
    return bills(cluster, atMs).stream().map(row -> row.get(1) + row.get(2)).toList();
  }
}
