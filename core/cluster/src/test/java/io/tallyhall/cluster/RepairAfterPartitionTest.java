package io.tallyhall.cluster;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class RepairAfterPartitionTest {
  @Test
  void nodesThatFoundEveryoneSilentRebuildAReplicaWithoutTheDirectory() {
    TestCluster cluster = TestCluster.ready(12);
    cluster.run(5_000);
    List<TestNode> directory = cluster.directoryReplicas();
    List<TestNode> set =
        cluster.ranges(null).stream()
            .map(range -> range.replicas().stream().map(cluster::node).toList())
            .filter(nodes -> Collections.disjoint(nodes, directory))
            .findFirst()
            .orElseThrow();

    directory.forEach(TestNode::ignoreDirectoryCalls);
    set.getFirst().unplug();
    cluster.cutOff.addAll(set);
    cluster.run(60_000);
    cluster.cutOff.clear();

    cluster.await("its replicas are rebuilt", 15_000, () -> cluster.isWhole(3));
  }
}
