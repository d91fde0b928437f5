package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.Groups;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A cluster with three relays, and too many ranges for every node to keep them all. */
class RelayTest {
  private static final int FEW_CONTACTS = 16;

  private final TestCluster cluster = TestCluster.ready(140);

  @BeforeEach
  void settle() {
    cluster.run(4_000);
    forgetTraffic();
  }

  @Test
  void clientsFindEveryRangeWithoutALookUpReachingTheDirectory() {
    RangeMessageTraffic traffic = new RangeMessageTraffic(cluster, 4, 2_000);

    assertThat(traffic.unreachable()).isEmpty();
    assertThat(cluster.directoryReplicas())
        .noneMatch(replica -> replica.served.containsKey("directory.find-ranges"));
  }

  @Test
  void aSplitReachesEveryRelayWhileTheDirectoryDoesNotAnswer() {
    cluster.directoryReplicas().forEach(TestNode::ignoreDirectoryCalls);
    Position last = Position.home("hot").lastOfWorkspace();
    cluster.ask(cluster.leaderOf(last).orElseThrow(), new AdminRequest.Split("hot", 4, null, 0));
    cluster.run(5_000);
    long slice = owner(cluster.leaderOf(last).orElseThrow(), last).group();

    List<TestNode> askers = relays();
    askers.forEach(node -> node.input(() -> node.cluster.finder().route(last)));
    cluster.run(10);

    assertThat(askers).hasSize(3).allMatch(node -> owner(node, last).group() == slice);
  }

  @Test
  void theCallersOfADeadRelayTurnToAnotherAndNotToTheDirectory() {
    relays().getFirst().unplug();
    cluster.run(5_000);

    assertThat(cluster.directoryLeader().contacts).hasSizeLessThan(FEW_CONTACTS);
    assertThat(cluster.listedNodes()).filteredOn(node -> !node.state().equals("up")).hasSize(1);
  }

  @Test
  void nodesWhoseRelaysAreAllDeadAreGivenNewOnes() {
    relays().forEach(TestNode::unplug);
    cluster.run(50_000);

    assertThat(cluster.listedNodes()).filteredOn(node -> !node.state().equals("up")).hasSize(3);
  }

  @Test
  void nodesBehindDeadRelaysAreNeitherCalledDownForSureNorRemoved() {
    List<TestNode> relays = relays();
    TestNode asked = cluster.directoryLeader();
    TestNode running = cluster.nodes.get(100);
    assertThat(relays).doesNotContain(running);
    relays.forEach(TestNode::unplug);
    cluster.run(8_000);

    AdminReply.Health health =
        cluster.admin(asked, new AdminRequest.ReadStatus(), AdminReply.Health.class);
    assertThat(health.stale()).isTrue();
    assertThat(health.nodesUp()).isGreaterThanOrEqualTo(cluster.running().size());
    cluster.admin(asked, new AdminRequest.Remove(running.name), AdminReply.Failed.class);
  }

  @Test
  void theDirectorysNextLeaderKnowsWhoIsDown() {
    List<TestNode> relays = relays();
    TestNode dead = cluster.nodes.get(100);
    assertThat(relays).doesNotContain(dead);
    dead.unplug();
    cluster.run(6_000);
    TestNode old = cluster.directoryLeader();

    old.input(() -> old.host.transferLeadership(Groups.DIRECTORY, _ -> true));
    cluster.run(100);

    assertThat(cluster.directoryLeader()).isNotEqualTo(old);
    AdminReply.Health health =
        cluster.admin(old, new AdminRequest.ReadStatus(), AdminReply.Health.class);
    assertThat(health.nodesUp()).isEqualTo(cluster.running().size());
  }

  @Test
  void aReplicaThatHearsOnlyOneRelayDoesNotCallTheOthersCallersDown() {
    TestNode last = cluster.directoryReplicas().getLast();
    cluster.directoryReplicas().stream().filter(node -> node != last).forEach(TestNode::unplug);
    relays().stream().skip(1).forEach(it -> cluster.severed.add(List.of(it.address, last.address)));
    cluster.run(15_000);

    AdminReply.Health health =
        cluster.admin(last, new AdminRequest.ReadStatus(), AdminReply.Health.class);

    assertThat(health.partial()).isTrue();
    assertThat(health.nodesUp()).isEqualTo(cluster.running().size());
  }

  @Test
  void withNoAnswerFromTheDirectoryStatusSaysSoAndGivesItsLastCounts() {
    cluster.nodes.get(100).unplug();
    cluster.run(8_000);
    cluster.directoryReplicas().forEach(TestNode::unplug);

    List<AdminReply> replies = cluster.ask(cluster.nodes.get(50), new AdminRequest.ReadStatus());
    cluster.run(5_000);

    var health = (AdminReply.Health) replies.getFirst();
    assertThat(health.partial()).isTrue();
    assertThat(health.unavailable()).anyMatch(wait -> wait.range() == Groups.DIRECTORY);
    assertThat(health.nodes()).isEqualTo(cluster.nodes.size());
    assertThat(health.nodesUp()).isEqualTo(cluster.nodes.size() - 1);
  }

  @Test
  void statusIsPartialWhileMoreRangesAreDoubtedThanItAsksAbout() {
    TestNode dead = cluster.nodes.get(100);
    Set<Long> peers = dead.cluster.replicas().peers();
    List<TestNode> voters = cluster.nodes.stream().filter(it -> peers.contains(it.id())).toList();
    dead.unplug();
    voters.forEach(a -> voters.forEach(b -> cluster.severed.add(List.of(a.address, b.address))));
    cluster.run(8_000);

    AdminReply.Health health =
        cluster.admin(
            cluster.directoryLeader(), new AdminRequest.ReadStatus(), AdminReply.Health.class);

    assertThat(health.unavailableRanges()).isGreaterThan(1);
    assertThat(health.partial()).isTrue();
  }

  @Test
  void aRelaySendsALateDirectoryOneBatchOfDescriptorsAtATime() {
    cluster.directoryReplicas().forEach(TestNode::ignoreDirectoryCalls);
    for (TestNode node : cluster.nodes) {
      node.cluster.replicas().led().stream()
          .filter(range -> range.group() != Groups.DIRECTORY)
          .limit(1)
          .forEach(it -> node.input(() -> node.host.transferLeadership(it.group(), _ -> true)));
      cluster.run(20);
    }

    long batches =
        cluster.directoryReplicas().stream()
            .mapToLong(node -> node.served.getOrDefault("directory.change", 0L))
            .sum();
    assertThat(batches).isBetween(3L, 15L);
  }

  @Test
  void theCallersOfLateRelaysDoNotAskTheDirectorysReplicasForARouteThatTheyLack() {
    relays().forEach(TestNode::ignoreDirectoryCalls);
    cluster.nodes.forEach(
        node -> node.input(() -> node.cluster.finder().route(Position.home("w"))));
    cluster.run(2_000);

    assertThat(cluster.directoryReplicas())
        .allSatisfy(node -> assertThat(node.served.getOrDefault("routes", 0L)).isLessThan(5));
  }

  @Test
  void joinersAndRestartedNodesDoNotCallTheDirectory() {
    List<TestNode> restarted =
        cluster.nodes.stream()
            .filter(node -> !cluster.directoryReplicas().contains(node))
            .limit(30)
            .toList();
    restarted.forEach(TestNode::kill);
    cluster.startAll().plan(30).startAll();

    assertThat(cluster.directoryLeader().contacts).hasSizeLessThan(2 * FEW_CONTACTS);
  }

  private void forgetTraffic() {
    for (TestNode node : cluster.nodes) {
      node.served.clear();
      node.contacts.clear();
    }
  }

  private List<TestNode> relays() {
    return cluster.running().stream()
        .filter(node -> node.cluster.base().directory.relays().indexOf(node.id()) == 0)
        .toList();
  }

  private static RangeDescriptor owner(TestNode node, Position position) {
    return node.cluster.base().routes.owner(position);
  }
}
