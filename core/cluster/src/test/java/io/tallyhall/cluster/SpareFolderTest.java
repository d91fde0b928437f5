package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.directory.SpareFolderCheck;
import io.tallyhall.cluster.membership.BootstrapSettings;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** When a node that has lost its identity is told that its cluster can do without its data. */
class SpareFolderTest {
  @Test
  void aDeadNodesFolderIsSpareIfEveryRangeDecides() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.node("n2").kill();

    assertThat(isSpare(cluster, "n2")).isTrue();
  }

  @Test
  void notIfTheNodeRunsOrWasNeverAMember() {
    TestCluster cluster = TestCluster.ready(3);
    assertThat(isSpare(cluster, "n2")).isFalse();

    cluster.node("n2").kill();
    assertThat(isSpare(cluster, "n1x")).isFalse();
  }

  @Test
  void notIfItHasARangesOnlyReplica() {
    TestCluster cluster = TestCluster.ready(2);
    cluster.node("n2").kill();

    assertThat(cluster.directoryLeader().name).isEqualTo("n1");
    assertThat(isSpare(cluster, "n2")).isFalse();
  }

  @Test
  void notIfItIsNeededForAMajority() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.node("n2").kill();
    cluster.node("n3").kill();

    assertThat(isSpare(cluster, "n2")).isFalse();
  }

  /** A node that belongs to no cluster asks. */
  private static boolean isSpare(TestCluster cluster, String name) {
    TestNode asker = cluster.plan(1).nodes.getLast();
    asker.bootstrap = new BootstrapSettings(List.of(), 0, 3, 4);
    asker.start();
    BaseServices base = asker.cluster.base();
    AtomicBoolean spare = new AtomicBoolean();
    asker.input(
        () ->
            SpareFolderCheck.ask(
                base.timers, base.rpc, List.of("n1:1"), name, () -> spare.set(true)));
    cluster.run(30_000);
    return spare.get();
  }
}
