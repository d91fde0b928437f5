package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminReply.RangeInfo;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a hot range's leader must keep it, and when it must get help. */
class HotLeaderTest {
  private static final Position HOME = Position.home(BusyFleet.HOT);

  @ParameterizedTest
  @ValueSource(ints = {1, 8, 12, 22})
  void aSmallDifferenceOrABriefOneMovesNothing(int seed) {
    BusyFleet fleet = new BusyFleet(12, seed).rampUp().run(10);
    TestNode leader = leader(fleet);
    fleet.capacity(aFollower(fleet)).slowness = 0.84;
    assertLedFor(10, leader, fleet);

    fleet.capacity(leader).slowness = 10;
    fleet.run(1);
    fleet.capacity(leader).slowness = 1;
    assertLedFor(10, leader, fleet);
  }

  @Test
  void aQuickLeaderWhosePriceRisesToAUsualOneForAMomentStays() {
    BusyFleet fleet = new BusyFleet(12, 1);
    TestNode leader = leader(fleet);
    fleet.capacity(leader).slowness = 0.6;
    fleet.capacity(aFollower(fleet)).slowness = 0.6;
    fleet.rampUp().run(10);

    fleet.capacity(leader).slowness = 1.3;
    assertLedFor(3, leader, fleet);
    fleet.capacity(leader).slowness = 0.6;
    assertLedFor(10, leader, fleet);
  }

  @Test
  void aRangeThatAnyServerCanLeadStays() {
    BusyFleet fleet = new BusyFleet(12, 1);
    TestNode leader = leader(fleet);
    fleet.capacity(aFollower(fleet)).slowness = 0.5;
    fleet.cluster.demand.set(BusyFleet.HOT, 10_000, 0);

    assertLedFor(20, leader, fleet);
  }

  @Test
  void aWorkspaceThatIsMostlyRefusedIsSplitAndSpread() {
    TestCluster cluster = TestCluster.ready(3);
    TestNode leader = cluster.leaderOf(HOME).orElseThrow();
    cluster.demand.set(BusyFleet.HOT, 400_000, 0);
    leader.ranges.overloaded = true;
    leader.ranges.surge = 0.02;
    cluster.run(3_200);

    assertThat(cluster.ranges(BusyFleet.HOT).stream().map(RangeInfo::leader).distinct()).hasSize(3);
  }

  private static TestNode leader(BusyFleet fleet) {
    return fleet.cluster.leaderOf(HOME).orElseThrow();
  }

  private static TestNode aFollower(BusyFleet fleet) {
    return fleet.cluster.ranges(BusyFleet.HOT).getFirst().replicas().stream()
        .map(fleet.cluster::node)
        .filter(node -> !node.equals(leader(fleet)))
        .findFirst()
        .orElseThrow();
  }

  private static void assertLedFor(int seconds, TestNode node, BusyFleet fleet) {
    for (int second = 0; second < seconds; second++) {
      assertThat(leader(fleet.run(1)).name).as("second %d", second).isEqualTo(node.name);
    }
  }
}
