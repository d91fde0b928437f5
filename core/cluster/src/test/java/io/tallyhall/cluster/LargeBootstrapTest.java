package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Every node starts at once, and a seed that made two handshakes with each would fall behind their
 * timeout. With {@code -Dnodes=2544 -DhandshakeMillis=20} it gives the figures in core/cluster.md.
 */
class LargeBootstrapTest {
  private static final int NODES = Integer.getInteger("nodes", 210);

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void theSeedsAreNotSwamped(int nodesPerFounder) {
    int founders = NODES / nodesPerFounder;
    TestCluster cluster = new TestCluster().plan(founders).plan(NODES - founders);
    cluster.connections.handshakeNanos = 1_000_000L * Integer.getInteger("handshakeMillis", 80);
    cluster.nodes.forEach(TestNode::start);

    long millis =
        cluster.await(
            "it has formed", 120_000, () -> cluster.nodes.stream().allMatch(TestNode::isReady));

    long most =
        cluster.nodes.stream().limit(cluster.seeds).mapToLong(n -> n.handshakes).max().orElse(0);
    System.out.printf(
        "%d nodes, %d of them founders, formed in %.1f s with up to %d handshakes on a seed%n",
        NODES, founders, millis / 1e3, most);
    assertThat(most).isLessThan(2 * NODES);
  }
}
