package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nearly full nodes that restart under their load, and are slow while their code is cold. */
class RecoveringFleetTest {
  @Test
  void nothingIsCopiedWhileTheyCatchUp() {
    BusyFleet fleet = new BusyFleet(12, 4).rampUp().run(20);
    List<TestNode> nodes = fleet.cluster.nodes;
    nodes.forEach(TestNode::kill);
    fleet.cluster.run(2_000);
    int copies = fleet.copies;

    nodes.forEach(TestNode::start);
    nodes.forEach(node -> fleet.capacity(node).slowness = fleet.cluster.random.nextDouble(1.5, 4));
    for (int second = 0; second < 28; second++) {
      fleet.run(1);
      nodes.forEach(node -> warm(fleet.capacity(node)));
    }

    assertThat(fleet.copies).isEqualTo(copies);
  }

  @Test
  void aMemberOfACrewGetsItsThirdBack() {
    BusyFleet fleet = new BusyFleet(12, 1).rampUp().split(32).run(10);
    TestNode member = fleet.cluster.leaderOf(Position.home(BusyFleet.HOT)).orElseThrow();
    member.kill();
    fleet.run(5);

    member.start();
    fleet.capacity(member).slowness = 3;
    fleet.run(6).capacity(member).slowness = 1;

    assertThat(fleet.run(30).hotRanges())
        .filteredOn(slice -> slice.leader() == member.id())
        .hasSizeBetween(10, 11);
  }

  @Test
  void aLeaderThatStaysBehindHandsItsRangesToFollowersWithRoom() {
    BusyFleet fleet = new BusyFleet(12, 1).rampUp().run(20);
    TestNode behind = fleet.cluster.leaderOf(Position.home("w50")).orElseThrow();
    behind.kill();
    behind.start();
    fleet.capacity(behind).slowness = 3;

    assertThat(fleet.run(2).capacity(behind).backlogMillis()).isGreaterThan(500);
    assertThat(fleet.run(10).capacity(behind).backlogMillis()).isZero();
  }

  private static void warm(Capacity capacity) {
    capacity.slowness = Math.pow(capacity.slowness, 0.8);
  }
}
