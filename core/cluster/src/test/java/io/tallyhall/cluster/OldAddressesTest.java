package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.membership.BootstrapSettings;
import io.tallyhall.platform.fake.MemoryDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk from before every node moved, which has none of its peers' present addresses. */
class OldAddressesTest {
  private final TestCluster cluster = TestCluster.ready(3);
  private final TestNode third = cluster.node("n3");

  @ParameterizedTest
  @ValueSource(strings = {"n3:1", "n3:2", "n3:3"})
  void itIsRebuiltUnaidedAtAnyAddress(String address) {
    MemoryDisk old = copyAndMoveAll();
    third.kill();
    third.disk = old;
    third.address = address;
    cluster.startAll().await("it is whole", 10_000, () -> cluster.isWhole(3));
  }

  @Test
  void itStaysOutWhileItsSuccessorRuns() {
    MemoryDisk old = copyAndMoveAll();
    TestNode leftBehind = new TestNode(cluster, third.name, third.bootstrap);
    leftBehind.disk = old;
    cluster.severed.add(List.of(leftBehind.address, third.address));
    leftBehind.start();
    cluster.run(90_000);
    assertThat(leftBehind.isReady()).isFalse();
    assertThat(cluster.nodes).allMatch(TestNode::isReady);
  }

  private MemoryDisk copyAndMoveAll() {
    cluster.run(2_000);
    MemoryDisk old = third.disk.copy();
    for (TestNode node : cluster.nodes) {
      node.kill();
      node.address = node.name + ":2";
      cluster.startAll().run(3_000);
    }
    third.bootstrap = new BootstrapSettings(List.of("n1:2", "n2:2", "n3:2"), 0, 3, 4);
    return old;
  }
}
