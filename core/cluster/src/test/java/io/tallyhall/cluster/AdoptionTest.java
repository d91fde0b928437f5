package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.membership.Adoption;
import io.tallyhall.platform.fake.MemoryDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdoptionTest {
  private final TestCluster cluster = TestCluster.ready(3);

  @Test
  void eachNameMakesANewClusterOfALaterEpochThatJoinersShare() {
    long before = cluster.node("n1").cluster.id();
    for (String name : List.of("first", "first", "second")) {
      cluster.run(2_000);
      cluster.nodes.forEach(TestNode::kill);
      cluster.nodes.forEach(node -> node.adoptAs(name));
      cluster.startAll();
    }
    cluster.plan(1).startAll();

    assertThat(cluster.nodes).map(node -> node.cluster.epoch()).containsOnly(2L);
    assertThat(cluster.nodes.stream().map(node -> node.cluster.id()).distinct())
        .singleElement()
        .isNotEqualTo(before);
  }

  @Test
  void aFolderThatWasPassedOverStaysOutUntilItIsAdoptedToo() {
    cluster.run(2_000);
    cluster.nodes.forEach(TestNode::kill);
    cluster.nodes.subList(0, 2).forEach(node -> node.adoptAs("move"));
    cluster.nodes.forEach(TestNode::start);
    cluster.run(20_000);
    assertThat(cluster.nodes).noneMatch(TestNode::isReady);

    cluster.node("n3").kill();
    cluster.node("n3").adoptAs("move");
    cluster.startAll();
  }

  @Test
  void aMovedFolderThatWasPassedOverIsToldThatItAloneLacksTheAdoption() {
    cluster.run(2_000);
    for (TestNode node : cluster.nodes) {
      node.kill();
      cluster.aliases.put(node.address, node.name + "-moved:1");
      node.address = node.name + "-moved:1";
    }
    cluster.nodes.subList(0, 2).forEach(node -> node.adoptAs("move"));
    cluster.nodes.forEach(TestNode::start);
    cluster.run(20_000);

    List<AdminReply> replies = new ArrayList<>();
    cluster.node("n3").cluster.admin(new AdminRequest.ReadStatus(), replies::add);
    assertThat(replies).singleElement().asString().contains("older than an adoption", "empty it");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAdoptedFolderThatMovesAgainIsNotCalledTheOlderOne(boolean peerHasAnotherAdoption) {
    cluster.run(2_000);
    cluster.nodes.forEach(TestNode::kill);
    TestNode peer = cluster.node("n3");
    MemoryDisk leftBehind = peer.disk.copy();
    cluster.nodes.forEach(node -> node.adoptAs("move"));
    cluster.startAll().run(2_000);
    cluster.nodes.forEach(TestNode::kill);
    peer.disk = leftBehind;
    if (peerHasAnotherAdoption) {
      peer.adoptAs("trial");
      peer.adoptAs("second-trial");
    }
    TestNode moved = cluster.node("n1");
    cluster.aliases.put(moved.address, "n1-moved:1");
    moved.address = "n1-moved:1";
    peer.start();
    moved.start();
    cluster.run(20_000);

    List<AdminReply> replies = new ArrayList<>();
    moved.cluster.admin(new AdminRequest.ReadStatus(), replies::add);
    assertThat(replies).singleElement().asString().contains("has moved").doesNotContain("empty it");
  }

  @Test
  void itsWordCoversOneMoveOnly() {
    cluster.run(2_000);
    cluster.nodes.forEach(TestNode::kill);
    cluster.nodes.forEach(node -> node.adoptAs("move"));
    cluster.startAll().run(2_000);

    for (TestNode node : cluster.nodes) {
      node.kill();
      cluster.aliases.put(node.address, node.name + "-copy:1");
      node.address = node.name + "-copy:1";
    }
    cluster.nodes.forEach(TestNode::start);
    cluster.run(30_000);
    assertThat(cluster.groups()).isEmpty();
  }

  @Test
  void aNodeThatVotesButWasNeverReadyComesAlong() throws IOException {
    TestNode wiped = cluster.node("n3");
    wiped.kill();
    wiped.disk = new MemoryDisk(cluster.random.split());
    wiped.start();
    cluster.await(
        "its first vote",
        60_000,
        () -> cluster.groups().stream().anyMatch(group -> group.voters().contains(wiped.id())));
    assertThat(wiped.isReady()).isFalse();

    cluster.nodes.forEach(TestNode::kill);
    cluster.nodes.forEach(node -> node.adoptAs("move"));
    cluster.nodes.forEach(TestNode::start);
    cluster.await(
        "a leader where it votes",
        60_000,
        () -> wiped.host.views().stream().anyMatch(view -> view.leader() != 0));
  }

  @Test
  void aBadNameOrAnUnusedFolderChangesNothing() {
    var empty = new MemoryDisk(cluster.random.split());
    assertThatThrownBy(() -> Adoption.of(empty, "move"))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("no node has joined a cluster");
    assertThatThrownBy(() -> Adoption.of(empty, "New York")).hasMessageContaining("must match");
    assertThat(empty.list()).isEmpty();
  }
}
