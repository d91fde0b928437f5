package io.tallyhall.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Status;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A replica that waits for its peers may be from a trial, so only a salvage reads it. */
class WaitingReplicaBackupTest {
  private static final BackupReply REFUSED =
      new BackupReply.Failed(Status.BUSY, "this replica has yet to hear from its peers");

  @Test
  void aRestartedReplicaIsReadOnlyOnceItsPeersHaveAnswered() throws IOException {
    MemoryCluster cluster = MemoryCluster.found(List.of("a", "b", "c"), 1);
    cluster.charge(0, 10);
    MemoryDisk absent = cluster.kill("c");
    cluster.start("b", cluster.kill("b"));
    cluster.run(3_000);

    assertThat(open(cluster, false)).isEqualTo(REFUSED);
    assertThat(open(cluster, true)).isInstanceOf(BackupReply.Opened.class);

    cluster.start("c", absent);
    cluster.awaitReady();
    cluster.run(3_000);

    assertThat(open(cluster, false)).isInstanceOf(BackupReply.Opened.class);
  }

  @Test
  void aFolderFromATrialIsNotRead() throws IOException {
    List<String> names = List.of("a", "b", "c");
    MemoryCluster cluster = MemoryCluster.found(names, 1);
    cluster.run(3_000);
    MemoryCluster trial = cluster.restartBesideATrial();
    trial.charge(100, 110);
    trial.run(3_000);
    cluster.charge(0, 10);
    cluster.run(20_000);

    cluster.kill("a");
    cluster.kill("b");
    cluster.start("b", trial.kill("b"));
    cluster.run(5_000);

    assertThat(open(cluster, false)).isEqualTo(REFUSED);
  }

  private static BackupReply open(MemoryCluster cluster, boolean salvage) {
    var inventory = (BackupReply.Inventory) ask(cluster, new BackupRequest.Inventory());
    BackupReply.ReplicaInfo replica = inventory.replicas().getFirst();
    return ask(
        cluster, new BackupRequest.Open(1, replica.range(), replica.bounds(), 0, 0, salvage));
  }

  private static BackupReply ask(MemoryCluster cluster, BackupRequest request) {
    List<BackupReply> replies = new ArrayList<>();
    cluster.node("b").backup(request, replies::add);
    cluster.await("a reply to " + request, () -> !replies.isEmpty());
    return replies.getFirst();
  }
}
