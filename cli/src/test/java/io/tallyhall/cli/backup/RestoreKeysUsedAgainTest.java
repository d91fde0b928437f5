package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static io.tallyhall.cli.backup.RestoreRig.figures;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.restore.WorkLine;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster forgets a key after its retention, and then takes it for new. */
class RestoreKeysUsedAgainTest {
  private static final long LATER_MS = 27 * 3_600_000L;

  private final RestoreRig rig = new RestoreRig(3);
  private final MemoryAccess source = rig.source;

  RestoreKeysUsedAgainTest() throws IOException {
    source.ask(put("acme", METER, PeriodKind.LIFETIME, 1_000));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aUseAfterTheBackupIsBilledBesideOneThatItHas(boolean logsTheFirst) throws IOException {
    var first = (Answer.Allowed) source.ask(Decide.charge("acme", "sync", tokens(100)));
    source.ask(Decide.refund("acme", "sync", tokens(10)));
    rig.backUp(false);
    long againMs = first.decidedAtMs() + LATER_MS;
    MemoryAccess copy = rig.newCluster(LATER_MS);
    rig.restore(
        copy,
        billing(
            logsTheFirst
                ? List.of(charge(first.decidedAtMs()), charge(againMs))
                : List.of(charge(againMs))));
    assertThat(figures(copy, "acme", againMs)).containsExactly(200L, 0L, 0L);
    assertThat(((Answer.Found) copy.ask(Decide.lookup("acme", "sync"))).decidedAtMs())
        .isEqualTo(againMs);
  }

  @Test
  void twoUsesSinceTheBackupAreBothBilledAndNamed() throws IOException {
    rig.backUp(false);
    long firstMs = rig.nowMs();
    MemoryAccess copy = rig.newCluster(LATER_MS);
    var work = List.of(charge(firstMs), charge(firstMs + LATER_MS));
    assertThat(rig.restore(copy, billing(work).guessing()).undetermined()).isNotEmpty();
    assertThat(figures(copy, "acme", firstMs)).containsExactly(200L, 0L, 0L);
  }

  @Test
  void anEarlierUseDoesNotCommitTheKeysOpenHold() throws IOException {
    long firstMs = rig.nowMs();
    source.cluster.clock().advanceMillis(LATER_MS);
    source.pause(10_000);
    source.ask(Decide.reserve("acme", "sync", tokens(100), 600_000));
    rig.backUp(false);
    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, billing(List.of(charge(firstMs))));
    assertThat(figures(copy, "acme", rig.nowMs())).containsExactly(0L, 100L, 0L);
  }

  private static WorkLine charge(long timeMs) {
    return new WorkLine("the line at " + timeMs, "acme", "sync", tokens(100), timeMs, Op.CHARGE);
  }
}
