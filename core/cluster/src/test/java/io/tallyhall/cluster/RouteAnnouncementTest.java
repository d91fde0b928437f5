package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.api.Route;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.RangeInfo;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.placement.PlacementSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RouteAnnouncementTest {
  private final TestCluster cluster = new TestCluster();
  private final Map<Long, Route> announced = new HashMap<>();
  private final Map<Long, Route> byAnyNode = new HashMap<>();

  @Test
  void callersAreToldOfEachSliceAndOfItsLeader() {
    TestNode leader = leaderOfHotRange(80_000, true);
    cluster.admin(leader, new AdminRequest.Split("hot", 32, true, 0), AdminReply.Ranges.class);
    cluster.run(1_500);

    assertThat(leader.ranges.ledRate()).isLessThan(30_000);
    assertThat(cluster.ranges("hot"))
        .hasSize(32)
        .as("each is announced by the node that cuts it, or that it leaves")
        .allMatch(range -> (range.leader() + ":2").equals(byAnyNode.get(range.id()).leader()));
  }

  @Test
  void anOverloadedLeadersSplitIsLedByAllThreeReplicasInAMomentAndCallersAreTold() {
    TestNode leader = leaderOfHotRange(80_000, true);
    leader.ranges.overloaded = true;
    cluster.run(300);
    cluster.ask(leader, new AdminRequest.Split("hot", 32, true, 0));
    cluster.await("it has shed two thirds", 250, () -> leader.ranges.ledRate() < 30_000);
    cluster.await("it has split", 10_500, () -> byAnyNode.size() == 32);
    cluster.run(250);

    assertThat(leader.ranges.ledRate()).isLessThan(30_000);
    assertThat(cluster.ranges("hot"))
        .allMatch(range -> (range.leader() + ":2").equals(byAnyNode.get(range.id()).leader()));
  }

  @Test
  void callersHearOfANodeWellBeforeItLeads() {
    TestNode leader = leaderOfHotRange(80_000, false);
    RangeInfo range = cluster.ranges("hot").getFirst();
    TestNode next =
        cluster.nodes.stream()
            .filter(n -> !range.replicas().contains(n.name))
            .findAny()
            .orElseThrow();
    cluster.ask(leader, new AdminRequest.Move(range.id(), leader.name, next.name, 0));

    cluster.await("it is announced", 1_000, () -> announced.containsKey(range.id()));
    assertThat(announced.get(range.id()).replicas()).contains(next.name + ":2");
    long notice = cluster.await("it leads", 2_000, () -> next.ranges.leads(Position.home("hot")));
    assertThat(notice).isGreaterThan(500);
  }

  @Test
  void aSuccessorHearsOfItsTrafficAndThenCallersOfItOnce() {
    TestNode leader = leaderOfHotRange(80_000, false);
    RangeInfo range = cluster.ranges("hot").getFirst();
    TestNode next = followerOf(range);
    List<String> news = new ArrayList<>();
    next.cluster.watchComingTraffic(
        traffic -> news.add(Math.round(traffic.rate() / 1e4) + "0,000"));
    leader.cluster.watchRoutes(told -> told.routes().forEach(route -> news.add(route.leader())));

    cluster.ask(leader, new AdminRequest.Move(range.id(), leader.name, next.name, 0, true));
    cluster.run(500);

    assertThat(news).containsExactly("80,000", next.name + ":2");
  }

  @Test
  void aBusyNodeDoesNotAnnounceAQuietRange() {
    TestNode leader = leaderOfHotRange(80_000, false);
    cluster.admin(leader, new AdminRequest.Split("idle", 1, true, 0), AdminReply.Ranges.class);
    if (!leader.name.equals(cluster.ranges("idle").getFirst().leader())) {
      lead(cluster.ranges("idle").getFirst(), leader);
    }
    cluster.run(2_000);
    announced.clear();

    RangeInfo idle = cluster.ranges("idle").getFirst();
    lead(idle, followerOf(idle));

    assertThat(announced).isEmpty();
  }

  @Test
  void anElectedLeaderTellsItsCallers() {
    TestNode leader = leaderOfHotRange(80_000, false);
    RangeInfo range = cluster.ranges("hot").getFirst();

    leader.kill();

    cluster.await("it is announced", 1_500, () -> byAnyNode.containsKey(range.id()));
    TestNode next = cluster.leaderOf(Position.home("hot")).orElseThrow();
    assertThat(byAnyNode.get(range.id()).leader()).isEqualTo(next.name + ":2");
  }

  @Test
  void aQuietNodeAnnouncesNothing() {
    TestNode leader = leaderOfHotRange(100, false);
    cluster.admin(leader, new AdminRequest.Split("hot", 32, true, 0), AdminReply.Ranges.class);
    assertThat(byAnyNode).isEmpty();
  }

  private void lead(RangeInfo range, TestNode next) {
    boolean hasAReplica = range.replicas().contains(next.name);
    var move = new AdminRequest.Move(range.id(), range.leader(), next.name, 0, hasAReplica);
    cluster.admin(next, move, AdminReply.Ranges.class);
    cluster.run(2_000);
  }

  private TestNode followerOf(RangeInfo range) {
    return cluster.node(
        range.replicas().stream()
            .filter(name -> !name.equals(range.leader()))
            .findFirst()
            .orElseThrow());
  }

  private TestNode leaderOfHotRange(int rate, boolean balance) {
    cluster.placement = new PlacementSettings(4, 200, 2L << 30, 30_000, balance);
    cluster.plan(4).startAll();
    cluster.admin(
        cluster.node("n1"), new AdminRequest.Split("hot", 1, true, 0), AdminReply.Ranges.class);
    cluster.demand.set("hot", rate, 0);
    cluster.run(5_000);
    TestNode leader = cluster.leaderOf(Position.home("hot")).orElseThrow();
    for (TestNode node : cluster.nodes) {
      node.cluster.watchRoutes(
          told -> {
            for (Route route : told.routes()) {
              byAnyNode.put(route.range(), route);
              if (node.equals(leader)) {
                announced.put(route.range(), route);
              }
            }
          });
    }
    return leader;
  }
}
