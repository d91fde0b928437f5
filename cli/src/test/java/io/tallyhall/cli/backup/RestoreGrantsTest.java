package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.RestoreRig.billing;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.platform.Zones;
import io.tallyhall.restore.ChangeLine;
import java.io.IOException;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore counts each grant once, in its own period. */
class RestoreGrantsTest extends LoggedCluster {
  private static final long HOUR_MS = 3_600_000;

  RestoreGrantsTest() throws IOException {}

  @ParameterizedTest
  @CsvSource({"-5, 1000", "5, 58000"})
  void aGrantKeepsItsPeriodUnderOtherZoneRules(int offsetSeconds, long grantedAtMs)
      throws IOException {
    change(put(PeriodKind.MINUTE, 100));
    rig.backUp(false);
    long startMs = (rig.nowMs() / 60_000 + 3) * 60_000;
    source.pause(startMs + grantedAtMs - rig.nowMs());
    change(grant("top-up", 50));
    source.pause(60_000);
    Zones other = _ -> ZoneOffset.ofTotalSeconds(offsetSeconds);

    MemoryAccess copy =
        restore(new Restore.Options(work, List.of(), false, other).withChanges(changes));

    assertThat(bills(copy, startMs + 30_000)).containsExactly(List.of(150L, 0L, 0L));
  }

  @Test
  void aGrantThatIsSpentDuringTheBackupIsInIt() throws IOException {
    spendAGrantDuringABackup();

    MemoryAccess copy = restore(billing(List.of()));

    assertThat(((Answer.Granted) copy.ask(grant("top-up", 500))).replayed()).isTrue();
    assertThat(bills(copy, rig.nowMs()).getFirst().getFirst()).isEqualTo(510);
  }

  @Test
  void aLoggedGrantThatAnOlderBackupHasSpentAndLacksCountsOnce() throws IOException {
    spendAGrantDuringABackup();
    MemoryAccess copy = rig.newCluster(0);

    var result =
        Restore.run(copy, rig.folderOfFormat2(), billing(work).withChanges(changes), _ -> {});

    assertThat(result.changes()).isOne();
    assertThat(bills(copy, rig.nowMs())).containsExactly(List.of(510L, 500L, 0L));
  }

  private void spendAGrantDuringABackup() throws IOException {
    change(put(PeriodKind.LIFETIME, 10));
    source.admin(new AdminRequest.Split("acme", 4, null, 0));
    source.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Barrier(Position position)
              && position.compareTo(Position.home("acme")) > 0
              && position.workspace() == Position.home("acme").workspace()
              && work.isEmpty()) {
            change(grant("top-up", 500));
            IntStream.range(0, 50).forEach(_ -> spend(Op.CHARGE, 10));
          }
        };
    rig.backUp(false);
    assertThat(work).hasSize(50);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aKeyThatIsUsedAgainOnceItsPeriodIsGoneIsNamedUnlessItsAnswerIsLogged(boolean isForgotten)
      throws IOException {
    change(put(PeriodKind.MINUTE, 100));
    change(grant("top-up", 50));
    // A wallet remembers the keys of its last thousand spent grants.
    for (int i = 0; isForgotten && i < 1_100; i++) {
      skipHours(i % 500 == 0 ? 1 : 0);
      source.ask(grant("other " + i, 1));
    }
    rig.backUp(false);
    spendInEachOfManyHours();
    if (isForgotten) {
      // So large a wallet forgets only once it has grown by a part.
      IntStream.range(0, 100).forEach(i -> change(grant("later " + i, 1)));
      source.pause(60_000 - rig.nowMs() % 60_000 + 2_000);
    }
    change(grant("another", 1));
    change(grant("top-up", 50));

    assertNamedAndGuessedRightly(List.of(isForgotten ? 151L : 101L, 0L, 0L));
    logStartOfLastChange(null);
    assertUndetermined(billing(work).withChanges(changes), "may have been forgotten");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGrantOnAnOldLifetimeCountsOnceThoughItsStartIsInWholeSeconds(boolean inBackup)
      throws IOException {
    change(put(PeriodKind.MINUTE, 100));
    source.pause(60_000 - rig.nowMs() % 60_000 + 300);
    change(put(PeriodKind.LIFETIME, 100).replacing());
    rig.backUp(false);
    skipHours(26);
    change(grant("top-up", 50));
    logStartOfLastChange(requireNonNull(changes.getLast().periodStartMs()) / 1_000 * 1_000);
    if (inBackup) {
      rig.backUp(false);
    }

    assertRestoresExactly(List.of(150L, 0L, 0L));
  }

  private void spendInEachOfManyHours() {
    for (int hour = 0; hour < 60; hour++) {
      skipHours(1);
      spend(Op.CHARGE, 1);
    }
    source.pause(60_000 - rig.nowMs() % 60_000 + 2_000);
  }

  private void skipHours(int hours) {
    for (int i = 0; i < hours; i++) {
      source.cluster.clock().advanceMillis(HOUR_MS);
      source.pause(200);
    }
  }

  private void logStartOfLastChange(@Nullable Long startMs) {
    ChangeLine it = changes.removeLast();
    changes.add(new ChangeLine(it.place(), it.request(), it.timeMs(), 0, startMs));
  }
}
