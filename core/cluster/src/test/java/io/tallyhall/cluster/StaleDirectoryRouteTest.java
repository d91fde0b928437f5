package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The directory reminds only the nodes that it lists, so any other has to find it by itself. */
class StaleDirectoryRouteTest {
  @Test
  void aFormerLeaderOfTheDirectoryStopsAskingItself() {
    TestCluster cluster = TestCluster.ready(5);
    TestNode former = cluster.directoryLeader();
    cluster.run(2_000);
    MemoryDisk whileLeading = former.disk.copy();
    cluster.admin(former, new AdminRequest.Drain(former.name, false), AdminReply.Done.class);
    cluster.await("the drain", 120_000, () -> former.host.views().isEmpty());
    cluster.run(2_000);
    former.kill();
    remove(cluster, former);
    List.of("node-1", "node-2").forEach(name -> former.disk.takeFrom(whileLeading, name));
    former.start();
    cluster.run(1_000);

    assertFindsTheDirectory(cluster, former);
  }

  @Test
  void aSeedTellsWhereTheDirectoryIsOnceAllItsKnownReplicasAreGone() {
    TestCluster cluster = new TestCluster();
    cluster.seeds = 6;
    cluster.plan(7).startAll().run(2_000);
    TestNode away = cluster.node("n7");
    List<TestNode> known = cluster.directoryReplicas();
    MemoryDisk oldCopy = away.disk.copy();
    away.kill();
    remove(cluster, away);
    for (TestNode replica : known) {
      replica.kill();
      remove(cluster, replica);
    }
    away.disk = oldCopy;
    away.start();
    cluster.run(30_000);

    assertFindsTheDirectory(cluster, away);
  }

  @Test
  void aReplicaOfTheDirectoryWhoseVotersHaveAllLeftStopsStandingIn() {
    TestCluster cluster = TestCluster.ready(7);
    cluster.run(2_000);
    List<TestNode> known = cluster.directoryReplicas();
    for (TestNode replica : known) {
      replica.kill();
      cluster.run(90_000);
    }
    TestNode away = known.getFirst();
    away.start();

    cluster.await("it is ready", 30_000, away::isReady);
    assertFindsTheDirectory(cluster, away);
  }

  private static void remove(TestCluster cluster, TestNode node) {
    cluster.run(90_000);
    cluster.admin(cluster.node("n5"), new AdminRequest.Remove(node.name), AdminReply.Done.class);
  }

  private static void assertFindsTheDirectory(TestCluster cluster, TestNode node) {
    var health = cluster.admin(node, new AdminRequest.ReadStatus(), AdminReply.Health.class);
    assertThat(health.stale()).isFalse();
  }
}
