package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.replication.Groups;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryOutageTest {
  private final TestCluster cluster = TestCluster.ready(12);

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void splitsFailoversAndMessagesGoOnWithoutTheDirectory(int lost) {
    cluster.run(3_000);
    List<TestNode> directory =
        cluster.nodes.stream().filter(node -> node.host.view(Groups.DIRECTORY) != null).toList();
    String workspace = workspaceAwayFrom(directory);
    directory.stream().limit(lost).forEach(TestNode::kill);
    cluster.run(2_000);

    AdminRequest split = new AdminRequest.Split(workspace, 4, null, 0);
    assertThat(cluster.admin(cluster.running().getFirst(), split, AdminReply.Ranges.class).ranges())
        .hasSize(4);
    cluster.run(1_000);
    Position last = Position.home(workspace).lastOfWorkspace();
    cluster.leaderOf(last).orElseThrow().kill();
    cluster.await("another node leads", 1_500, () -> cluster.leaderOf(last).isPresent());

    for (TestNode sender : cluster.running()) {
      cluster.await(sender.name + "'s message arrives", 3_000, () -> resend(sender, last));
    }
    AdminReply.Health health =
        cluster.admin(
            cluster.running().getLast(), new AdminRequest.ReadStatus(), AdminReply.Health.class);
    assertThat(health.unavailable().getFirst().range()).isEqualTo(Groups.DIRECTORY);
    assertThat(health.unavailable().getFirst().waitsFor()).contains("a majority");
  }

  @Test
  void aMessageForAFormerLeaderIsPassedOnWithoutBeingResent() {
    cluster.run(3_000);
    Position home = Position.home("quiet");
    AdminReply.RangeInfo range = cluster.ranges("quiet").getFirst();
    List<TestNode> outside =
        cluster.nodes.stream().filter(node -> !range.replicas().contains(node.name)).toList();
    TestNode successor = outside.get(0);
    TestNode sender = outside.get(1);
    cluster.admin(
        successor,
        new AdminRequest.Move(range.id(), range.leader(), successor.name, 0),
        AdminReply.Ranges.class);

    assertThat(resend(sender, home)).isTrue();
    assertThat(sender.cluster.base().routes.owner(home).leader()).isEqualTo(successor.id());
  }

  @Test
  void aMessageFindsTheNewLeaderWhenTheOldOneFallsSilent() {
    cluster.run(3_000);
    Position home = Position.home("quiet");
    AdminReply.RangeInfo range = cluster.ranges("quiet").getFirst();
    TestNode sender =
        cluster.nodes.stream()
            .filter(node -> !range.replicas().contains(node.name))
            .findFirst()
            .orElseThrow();
    cluster.cutOff.add(cluster.node(range.leader()));

    cluster.await("the message arrives", 1_500, () -> resend(sender, home));
  }

  @Test
  void aMessageFindsASuccessorBeforeTheSilentLeaderCountsAsUnreachable() {
    cluster.run(3_000);
    Position home = Position.home("quiet");
    AdminReply.RangeInfo range = cluster.ranges("quiet").getFirst();
    TestNode leader = cluster.node(range.leader());
    TestNode sender =
        cluster.nodes.stream()
            .filter(node -> !range.replicas().contains(node.name))
            .findFirst()
            .orElseThrow();
    cluster.await("the route is known", 1_500, () -> resend(sender, home));
    cluster.run(50);
    leader.ranges.messages.clear();

    cluster.cutOff.add(leader);
    range.replicas().stream()
        .map(cluster::node)
        .filter(node -> !node.equals(leader))
        .forEach(follower -> follower.input(() -> follower.host.peerLost(leader.id())));

    assertThat(IntStream.range(0, 50).anyMatch(_ -> resend(sender, home))).as("in 200 ms").isTrue();
  }

  private boolean resend(TestNode sender, Position to) {
    sender.input(
        () -> sender.cluster.messenger().send(to, sender.name.getBytes(StandardCharsets.UTF_8)));
    cluster.run(4);
    return cluster.running().stream().anyMatch(node -> node.ranges.messages.contains(sender.name));
  }

  private String workspaceAwayFrom(List<TestNode> nodes) {
    return IntStream.range(0, 100)
        .mapToObj(i -> "w" + i)
        .filter(
            name ->
                cluster.ranges(name).getFirst().replicas().stream()
                    .map(cluster::node)
                    .noneMatch(nodes::contains))
        .findFirst()
        .orElseThrow();
  }
}
