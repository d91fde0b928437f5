package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.membership.BootstrapSettings;
import java.util.List;
import java.util.stream.Collectors;

/** A cluster whose nodes' folders are copied or moved to other addresses. */
abstract class CopiesRig {
  TestCluster cluster;

  void moveTo(List<TestNode> moved, boolean vouched) {
    if (moved.size() == cluster.nodes.size()) {
      adopt(moved, "move");
    } else {
      moved.forEach(TestNode::start);
      if (vouched) {
        cluster.run(5_000);
        moved.forEach(this::vouchFor);
      }
    }
    cluster.await("they have moved", 60_000, () -> moved.stream().allMatch(TestNode::isReady));
    cluster.run(3_000);
  }

  static void adopt(List<TestNode> nodes, String name) {
    nodes.forEach(TestNode::kill);
    nodes.forEach(node -> node.adoptAs(name));
    nodes.forEach(TestNode::start);
  }

  void vouchFor(TestNode node) {
    var vouch = new AdminRequest.Vouch(node.name);
    var asOverHttp = new AdminRequest.FromCaller(vouch, Callers.withTicket(cluster, node, vouch));
    cluster.admin(node, asOverHttp, AdminReply.Vouched.class);
  }

  List<TestNode> copiesOfANewCluster(int size, int copied, boolean ownSeeds) {
    cluster = TestCluster.ready(size);
    cluster.run(2_000);
    List<TestNode> copies = cluster.nodes.stream().limit(copied).map(this::copyOf).toList();
    if (ownSeeds) {
      useAsSeeds(copies, copies);
    }
    return copies;
  }

  TestNode copyOf(TestNode original) {
    TestNode copy = new TestNode(cluster, original.name, original.bootstrap);
    copy.address = original.name + "-copy:1";
    copy.disk = original.disk.copy();
    return copy;
  }

  static void useAsSeeds(List<TestNode> nodes, List<TestNode> seeds) {
    List<String> addresses = seeds.stream().limit(3).map(seed -> seed.address).toList();
    nodes.forEach(node -> node.bootstrap = new BootstrapSettings(addresses, 0, 3, 4));
  }

  void assertOnlyTheOriginalsCount(List<TestNode> copies) {
    assertThat(copies).noneMatch(TestNode::isReady);
    assertThat(cluster.nodes).allMatch(TestNode::isReady);
    var addresses = cluster.nodes.stream().map(node -> node.address).collect(Collectors.toSet());
    assertThat(cluster.listedNodes())
        .map(AdminReply.NodeInfo::peer)
        .containsExactlyInAnyOrderElementsOf(addresses);
    for (TestNode node : cluster.nodes) {
      assertThat(node.cluster.base().book.members(node.cluster.replicas().peers()))
          .allMatch(peer -> addresses.contains(peer.peer()));
    }
  }
}
