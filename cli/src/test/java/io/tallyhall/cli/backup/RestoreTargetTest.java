package io.tallyhall.cli.backup;

import static io.tallyhall.cli.backup.CheckedLoad.METER;
import static io.tallyhall.cli.backup.CheckedLoad.put;
import static io.tallyhall.cli.backup.RestoreRig.billing;
import static io.tallyhall.cli.backup.RestoreRig.figures;
import static io.tallyhall.cli.backup.RestoreRig.line;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.RestoreMark;
import io.tallyhall.ledger.backup.WorkLine;
import io.tallyhall.node.Node;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a cluster must be before a restore, and what it says until the restore ends. */
class RestoreTargetTest {
  private final RestoreRig rig = new RestoreRig(1);

  RestoreTargetTest() throws IOException {
    rig.source.ask(put("acme", METER, PeriodKind.DAY, 10));
    rig.backUp(false);
  }

  @Test
  void noNodeIsReadyOrHealthyUntilTheRestoreEnds() throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    copy.onCall =
        (_, request) -> {
          if (request instanceof BackupRequest.Mark(_, RestoreMark step)
              && step == RestoreMark.FINISHED) {
            throw new MemoryAccess.Interrupted();
          }
        };
    assertThatThrownBy(() -> rig.restore(copy, billing(List.of())))
        .isInstanceOf(MemoryAccess.Interrupted.class);
    assertThat(copy.cluster.nodes()).noneMatch(Node::isReady);
    copy.names.forEach(copy::cutPower);
    copy.names.forEach(copy::start);
    copy.await("the state", () -> stateOf(copy).equals("restoring"));
    copy.pause(5_000);
    assertThat(copy.cluster.nodes()).noneMatch(Node::isReady);

    copy.onCall = (_, _) -> {};
    rig.restore(copy, billing(List.of()));
    assertThat(copy.cluster.nodes()).allMatch(Node::isReady);
    assertThat(stateOf(copy)).isEqualTo("healthy");
  }

  @Test
  void aClusterThatWasUsedBeforeAnyRangeWasClosedIsReadyAgainOnceItIsRefused() throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    copy.onCall =
        (_, _) -> {
          if (copy.cluster.nodes().stream().noneMatch(Node::isReady)) {
            throw new MemoryAccess.Interrupted();
          }
        };
    assertThatThrownBy(() -> rig.restore(copy, billing(List.of())))
        .isInstanceOf(MemoryAccess.Interrupted.class);
    copy.onCall = (_, _) -> {};
    copy.ask(put("other", METER, PeriodKind.DAY, 1));
    assertThatThrownBy(() -> rig.restore(copy, billing(List.of())))
        .hasMessageContaining("new cluster");
    assertThat(copy.cluster.nodes()).allMatch(Node::isReady);
  }

  @Test
  void aClusterThatWouldForgetKeysSoonerIsRefusedUnchanged() throws IOException {
    assertThat(rig.restore(rig.newCluster(0), billing(List.of())).retentionHours()).isEqualTo(24);
    var longer = rig.folderWith("retention_ms", Duration.ofHours(168).toMillis());
    MemoryAccess copy = rig.newCluster(0);
    assertThatThrownBy(() -> Restore.run(copy, longer, _ -> {}))
        .hasMessageContaining("retention-hours 168");
    assertThat(copy.cluster.nodes()).allMatch(Node::isReady);
    assertThat(copy.ask(new Request.ListLimits("acme")).status()).isEqualTo(Status.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(ints = {-2, 2})
  void oneWrongClockNeitherRefusesPastWorkNorHidesFutureWork(int days) throws IOException {
    MemoryAccess copy = rig.newCluster(0);
    ClusterAccess wrong =
        new AlteredAccess(
            copy,
            (node, reply) ->
                reply instanceof BackupReply.Inventory it && node.equals(copy.names.getFirst())
                    ? new BackupReply.Inventory(
                        it.cluster(),
                        it.timeMs() + Duration.ofDays(days).toMillis(),
                        it.retentionMs(),
                        it.settingsVersion(),
                        it.settings(),
                        it.replicas())
                    : reply);
    WorkLine past = line("acme", "past", 3, rig.nowMs());
    WorkLine future = line("acme", "future", 1, rig.nowMs() + Duration.ofDays(1).toMillis());
    assertThatThrownBy(
            () -> Restore.run(wrong, rig.folder, billing(List.of(past, future)), _ -> {}))
        .hasMessageContainingAll("bad rows: 1", "the line of future");
    Restore.run(wrong, rig.folder, billing(List.of(past)), _ -> {});
    assertThat(figures(copy, "acme", past.timeMs())).containsExactly(3L, 0L, 0L);
  }

  private static String stateOf(MemoryAccess cluster) {
    return cluster.admin(new AdminRequest.ReadStatus()) instanceof AdminReply.Health health
        ? health.state()
        : "";
  }
}
