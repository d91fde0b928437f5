package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.CheckedLoad.tokens;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static io.tallyhall.cli.backup.RestoreRig.figures;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A range keeps its majority, but too few nodes are left to tell its leader the time. */
class StalledLeaderTest {
  @Test
  void aSalvageTakesTheRangeFromASurvivor() throws IOException {
    RestoreRig rig = new RestoreRig(7);
    MemoryAccess source = rig.source;
    long startMs = rig.nowMs();
    Decide charge = Decide.charge("w", "k", tokens(5));
    source.ask(put("w", METER, PeriodKind.MONTH, 1_000));
    source.ask(charge);
    List<String> survivors = source.ranges("w").getFirst().replicas();
    source.admin(new AdminRequest.Split("spread", 8, true, 0));
    source.await("peers", () -> stepTowardsAllBeingPeers(source, survivors));
    source.names.forEach(source::cutPower);
    survivors.forEach(source::start);
    source.pause(5_000);
    String leader = new ReplicaMap(source).leader(charge.position()).node();
    var barrier = new BackupRequest.Barrier(charge.position());
    assertThatThrownBy(() -> source.call(leader, barrier, BackupReply.Barrier.class))
        .hasMessageContaining("have not agreed on the time");

    rig.backUp(true);
    MemoryAccess copy = rig.newCluster(0);
    rig.restore(copy, billing(List.of()));
    assertThat(copy.ask(charge).status()).isEqualTo(Status.ALLOWED);
    assertThat(figures(copy, "w", startMs)).containsExactly(5L, 0L, 0L);
  }

  /** A node asks those with which it shares a range for the time. */
  private static boolean stepTowardsAllBeingPeers(MemoryAccess source, List<String> survivors) {
    boolean placed = true;
    List<String> others = source.names.stream().filter(node -> !survivors.contains(node)).toList();
    for (int i = 0; i < 2 * survivors.size(); i++) {
      List<String> wanted =
          List.of(survivors.get(i / 2), others.get(i % 2 * 2), others.get(i % 2 * 2 + 1));
      placed &= source.stepTowards("spread", i, wanted);
    }
    return placed;
  }
}
