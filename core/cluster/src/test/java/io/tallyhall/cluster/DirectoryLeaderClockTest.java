package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.placement.PlacementSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

class DirectoryLeaderClockTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void aLeaderWhoseClockTiesBesideALostVoterLetsAFollowerWithTheTimeRepairTheDirectory() {
    cluster.placement = new PlacementSettings(4, 200, 2L << 30, 30_000, false);
    cluster.plan(6).startAll();
    cluster.nodes.forEach(node -> node.latestStampMs = cluster.wallMillis());
    cluster.run(5_000);
    TestNode leader = cluster.directoryLeader();
    TestNode lost =
        cluster.directoryReplicas().stream().filter(it -> it != leader).findFirst().orElseThrow();
    moveRangesOff(List.of(leader, lost));
    lost.kill();
    leader.skewMillis += 76_000;
    leader.bootNanos += 76_000_000_000L;

    cluster.await("every group is whole", 60_000, () -> cluster.isWhole(3));

    cluster.await("the former leader is ready", 10_000, leader::isReady);
    assertThat(leader.agreedClock().millis() - cluster.wallMillis()).isBetween(-10L, 10L);
  }

  /** Then the directory's voters are the only clocks that it compares its own with. */
  private void moveRangesOff(List<TestNode> nodes) {
    for (TestNode node : nodes) {
      for (AdminReply.RangeInfo range : cluster.ranges(null)) {
        if (range.replicas().contains(node.name)) {
          TestNode to =
              cluster.nodes.stream()
                  .filter(it -> !nodes.contains(it) && !range.replicas().contains(it.name))
                  .findFirst()
                  .orElseThrow();
          cluster.ask(node, new AdminRequest.Move(range.id(), node.name, to.name, 0, false));
        }
      }
      cluster.await("it has no range", 20_000, () -> !node.cluster.replicas().hasRanges());
    }
  }
}
