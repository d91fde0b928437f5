package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import org.junit.jupiter.api.Test;

class GrowthReportTest {
  private static final int FOUNDERS = 20;
  private static final int NODES = 60;

  @Test
  void theBriefWaitsOfNodesThatJoinAreNotReportedAsAnOutage() {
    TestCluster cluster = new TestCluster().plan(FOUNDERS);
    cluster.latencyNanos = 5_000_000;
    cluster.startAll().demand.setSkewed(16 * NODES, 80 * NODES);
    cluster.run(5_000);
    cluster.plan(NODES - FOUNDERS).nodes.subList(FOUNDERS, NODES).forEach(TestNode::start);

    for (int look = 0; look < 60; look++) {
      cluster.run(250);
      AdminReply.Health health =
          cluster.admin(cluster.node("n1"), new AdminRequest.ReadStatus(), AdminReply.Health.class);
      assertThat(health.unavailable()).isEmpty();
    }
  }
}
