package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import org.junit.jupiter.api.Test;

class MemoryLimitTest {
  @Test
  void aSplitThatAFollowerHasNoMemoryForIsRefusedWithTheReason() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode leader = cluster.leaderOf(Position.home("hot")).orElseThrow();
    TestNode follower = cluster.node(leader.name.equals("n1") ? "n2" : "n1");
    follower.host.memory().setBudget(1 << 20);
    cluster.run(1_500);

    AdminReply.Failed refusal =
        cluster.admin(leader, new AdminRequest.Split("hot", 200, null, 0), AdminReply.Failed.class);
    assertThat(refusal.status()).isEqualTo(Status.BUSY);
    assertThat(refusal.message()).contains("no memory");
    cluster.admin(leader, new AdminRequest.Split("hot", 8, null, 0), AdminReply.Ranges.class);
  }

  @Test
  void rangesAreSplitUntilTheirAccountsTakeAnEighthOfTheBudget() {
    TestCluster cluster = TestCluster.ready(3);
    int before = cluster.groups().size();
    for (TestNode node : cluster.running()) {
      node.host.memory().setBudget(8 << 20);
      node.ranges.accountBytes = 40 << 20;
    }
    cluster.run(30_000);

    assertThat(before).as("twelve ranges and the directory").isEqualTo(13);
    assertThat(cluster.groups()).hasSize(49);
  }

  @Test
  void balancingGivesANodeNoMoreReplicasThanItHasMemoryFor() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.plan(1).startAll();
    TestNode small = cluster.node("n4");
    long budget = 100 << 10;
    small.host.memory().setBudget(budget);
    cluster.run(30_000);

    assertThat(small.host.memory().use().usedBytes()).isBetween(1L, budget);
    assertThat(cluster.isWhole(3)).isTrue();
  }
}
