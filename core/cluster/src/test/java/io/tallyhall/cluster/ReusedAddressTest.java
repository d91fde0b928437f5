package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.membership.BootstrapSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Empty nodes at an address that a cluster still calls. */
class ReusedAddressTest {
  private final TestCluster cluster = TestCluster.ready(4);

  @Test
  void foundersUnderOtherNamesFoundAClusterOfTheirOwn() {
    cluster.node("n3").kill();
    var settings = new BootstrapSettings(List.of("n3:1", "b:1", "c:1"), 3, 3, 4);
    List<TestNode> founders =
        List.of("a", "b", "c").stream().map(name -> new TestNode(cluster, name, settings)).toList();
    founders.getFirst().address = "n3:1";
    for (TestNode founder : founders) {
      founder.start();
      cluster.run(6_000);
    }
    assertThat(founders)
        .allMatch(TestNode::isReady)
        .noneMatch(founder -> founder.cluster.id() == cluster.node("n1").cluster.id());
  }

  @Test
  void aNodeUnderTheMembersNameRejoinsWithoutSeeds() {
    cluster.node("n3").kill();
    var wiped = new TestNode(cluster, "n3", new BootstrapSettings(List.of("n3:1"), 1, 3, 4));
    wiped.start();
    cluster.await("it is ready", 60_000, wiped::isReady);
    assertThat(wiped.cluster.id()).isEqualTo(cluster.node("n1").cluster.id());
  }
}
