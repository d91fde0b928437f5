package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Heartbeats pass, but calls cannot be forwarded. */
class ClosedPortTest {
  private final TestCluster cluster = TestCluster.ready(3);
  private final TestNode closed = cluster.node("n3");

  @Test
  void aNodeWhoseBinaryPortNoPeerReachesIsNamedAndLeadsNothingUntilItOpens() {
    close(cluster.nodes, List.of(closed));

    assertThat(closed.cluster.replicas().led()).isEmpty();
    assertThat(status().state()).isEqualTo("degraded");
    assertThat(status().risks()).singleElement().asString().contains("forward calls to n3");

    cluster.nodes.forEach(node -> node.ranges.closedPorts.clear());
    cluster.run(30_000);
    assertThat(closed.cluster.replicas().led()).isNotEmpty();
    assertThat(status().state()).isEqualTo("healthy");
  }

  @Test
  void oneClosedWayIsNamedAndMovesNothing() {
    close(List.of(cluster.node("n1")), List.of(closed));

    assertThat(status().risks()).singleElement().asString().startsWith("n1 cannot forward");
    assertThat(closed.cluster.replicas().led()).isNotEmpty();
  }

  @Test
  void repairsGoOnWhenEveryPortIsClosed() {
    closed.wipe();
    closed.start();
    close(cluster.nodes, cluster.nodes);

    cluster.await("it has its replicas", 60_000, closed::isReady);
    assertThat(cluster.nodes).allMatch(node -> node.cluster.load().open());
  }

  private void close(List<TestNode> from, List<TestNode> to) {
    from.forEach(node -> to.forEach(it -> node.ranges.closedPorts.add(it.cluster.self().binary())));
    cluster.run(10_000);
  }

  private AdminReply.Health status() {
    return cluster.admin(closed, new AdminRequest.ReadStatus(), AdminReply.Health.class);
  }
}
