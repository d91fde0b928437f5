package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.directory.DirectoryProtocol;
import org.junit.jupiter.api.Test;

class LargeDirectoryLoadTest {
  private static final int NODES = DirectoryProtocol.NODES_PER_RELAY + 2;
  private static final double RATE_OF_A_NODE = 1_000;

  @Test
  void itsReplicasLeadHardlyAnyRequests() {
    TestCluster cluster = TestCluster.ready(NODES);
    cluster.demand.setSkewed(2_000, NODES * RATE_OF_A_NODE);

    cluster.run(20_000);

    assertThat(cluster.directoryReplicas())
        .isNotEmpty()
        .allSatisfy(node -> assertThat(node.ranges.ledRate()).isLessThan(RATE_OF_A_NODE / 10));
  }
}
