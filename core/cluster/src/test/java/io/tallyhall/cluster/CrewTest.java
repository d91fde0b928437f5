package io.tallyhall.cluster;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingDouble;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.routes.RangeDescriptor;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How many servers lead a hot workspace, and which. */
class CrewTest {
  private static final String HOT = "hot";
  private static final Position HOME = Position.home(HOT);

  private final TestCluster cluster = new TestCluster();

  @Test
  void aHotRangeIsCutASliceAtATimeAndItsLeaderKeepsNoneUntilItHasShedTwoThirds() {
    TestNode leader = pinnedAt(130_000, 9);
    Set<Long> replicas = holders();

    cluster.ask(cluster.node("n1"), new AdminRequest.Split(HOT, 32, true, 0, 1));
    long millis = 0;
    for (int step = 1; step < 32; step++) {
      int before = step;
      millis +=
          cluster.await(
              "the next slice is cut",
              250,
              () -> {
                assertThat(ledBy(leader) <= 2 || parts().get(leader.id()) < 0.35).isTrue();
                return slices().size() > before;
              });
      assertThat(slices()).hasSize(step + 1);
    }

    assertThat(millis).isBetween(5_000L, 6_500L);
    assertLedInThirdsBy(replicas);
    List<RangeDescriptor> settled = slices();
    cluster.run(20_000);
    assertThat(slices()).containsExactlyInAnyOrderElementsOf(settled);
    assertThat(replicas).allMatch(id -> node(id).cluster.load().applied() < 1.03 * 130_000);
  }

  @Test
  void aSpreadGoesStraightToOtherServersAndNoFasterThanItsCopies() {
    TestNode leader = pinnedAt(130_000, 12);
    Set<Long> followers = new HashSet<>(holders());
    followers.remove(leader.id());

    cluster.ask(cluster.node("n1"), new AdminRequest.Split(HOT, 32, true, 0));
    cluster.await(
        "half of it has left",
        10_000,
        () -> {
          assertThat(ledBy(leader)).as("the rest, two copies and two new").isLessThanOrEqualTo(5);
          return parts().get(leader.id()) < 0.51;
        });
    assertThat(followers.stream().mapToLong(id -> ledBy(node(id))).sum()).isLessThan(8);
    cluster.await("it is split", 10_000, () -> slices().size() == 32);

    assertThat(partsAfter(5_000)).hasSize(12);
  }

  @Test
  void aWorkspaceThatGrowsSlowlyEndsOnOneReplicaSet() {
    start(12);
    for (int rate = 2_000; rate <= 40_000; rate += 1_000) {
      cluster.demand.set(HOT, rate, 0);
      cluster.run(1_000);
    }
    cluster.run(10_000);

    assertThat(slices()).hasSize(3);
    assertLedInThirdsBy(Set.copyOf(home().voters()));
  }

  @ParameterizedTest
  @CsvSource({"130000, 200, 3", "260000, 200, 6", "480000, 200, 12", "130000, 2000, 6"})
  void aSuddenWorkspaceGetsTheLeadersThatItNeedsWithinThreeSeconds(
      int rate, int callers, int servers) {
    start(15);
    cluster.demand.giveOwnCallers(HOT, callers);
    cluster.demand.set(HOT, rate, 0);
    cluster.run(3_000);
    assertThat(parts().values()).allMatch(part -> part < 1.01 / servers);

    cluster.run(15_000);
    assertThat(parts().size()).isBetween(servers, servers + servers / 4);
    assertThat(cluster.running()).allMatch(node -> node.cluster.load().applied() < 210_000);
  }

  @Test
  void claimsThatLastCountAsLoad() {
    pinnedAt(100_000, 9);
    split(24, 1);
    cluster.run(10_000);

    cluster.demand.makeScarce(HOT);

    assertThat(partsAfter(3_000)).hasSize(3);
    assertThat(partsAfter(7_000).size()).isGreaterThanOrEqualTo(6);
  }

  @Test
  void homesLeaderGivesUpOtherSlicesWhileItJudgesManyClaims() {
    pinnedAt(100_000, 8);
    split(32, 8);
    cluster.run(20_000);
    assertThat(parts().get(home().leader())).isCloseTo(4 / 32.0, within(0.001));

    cluster.demand.makeScarce(HOT);
    cluster.run(20_000);

    assertThat(parts().get(home().leader())).isCloseTo(1 / 32.0, within(0.001));
    assertThat(parts().values()).allMatch(part -> part < 5.01 / 32);
  }

  @Test
  void aMillionRequestsASecondAreSharedByTwentyFourServers() {
    cluster.plan(24).startAll().run(8_000);
    cluster.demand.giveOwnCallers(HOT, 4);
    cluster.demand.set(HOT, 1_050_000, 0);
    cluster.run(10_000);

    assertThat(parts()).hasSize(24);
    assertThat(cluster.running()).allMatch(node -> node.ranges.ledRate() < 66_000);
    assertThat(cluster.running()).allMatch(node -> node.cluster.load().applied() < 200_000);
  }

  @Test
  void aCrewThatStaysOverloadedGetsHelpAndDoesNotTakeTheSlicesBack() {
    pinnedAt(60_000, 9);
    split(32, 1);
    List<TestNode> crew = holders().stream().map(this::node).toList();

    crew.forEach(node -> node.ranges.overloaded = true);
    cluster.run(2_000);
    assertThat(holders()).as("a brief overload").hasSize(3);
    cluster.await("others lead some", 5_000, () -> parts().size() > 3);
    crew.forEach(node -> node.ranges.overloaded = false);

    assertThat(partsAfter(60_000).size()).isGreaterThan(3);
  }

  /** An eighth of the hot load would fill a node with one I/O thread, so more nodes share it. */
  @ParameterizedTest
  @CsvSource({"0, 1, 10", "130000, 4, 10", "130000, 1, 12"})
  void anOperatorsSpreadOutlastsADeathAndARestartOfAll(int rate, int ioThreads, int mostLeaders) {
    pinnedAt(rate, 12);
    cluster.running().forEach(node -> node.cluster.resources().setIoThreads(ioThreads));
    Set<Long> homeReplicas = holders();
    assertThat(split(32, 8)).allMatch(range -> range.servers() == 8);
    cluster.await("eight lead it", 10_000, () -> parts().size() >= 8);
    assertThat(partsAfter(10_000).values()).allMatch(part -> part < 1.01 / 8);
    assertThat(parts().size()).isLessThanOrEqualTo(mostLeaders);
    assertThat(home().voters()).containsExactlyInAnyOrderElementsOf(homeReplicas);

    parts().keySet().stream()
        .filter(id -> !homeReplicas.contains(id))
        .map(this::node)
        .findFirst()
        .orElseThrow()
        .kill();
    assertThat(partsAfter(50_000).values()).allMatch(part -> part < 1.01 / 8);

    cluster.running().forEach(TestNode::kill);
    cluster.startAll();
    assertThat(partsAfter(30_000).values()).allMatch(part -> part < 1.01 / 8);
  }

  @Test
  void aWorkspaceReturnsToItsCrewWhenTheOperatorEndsItsSpread() {
    pinnedAt(130_000, 12);
    Set<Long> replicas = holders();
    split(16, 8);
    assertThat(partsAfter(15_000).size()).isGreaterThanOrEqualTo(8);

    assertThat(split(16, null)).as("not named").allMatch(range -> range.servers() == 8);
    assertThat(split(16, 1)).allMatch(range -> range.servers() == 1);
    cluster.run(30_000);

    assertThat(holders()).isEqualTo(replicas);
    assertThat(parts().values()).hasSize(3).allMatch(part -> part <= 6.01 / 16);
  }

  @Test
  void moreServersThanRangesAreRefused() {
    assertThatThrownBy(() -> new AdminRequest.Split(HOT, 4, null, 0, 5))
        .isInstanceOf(InvalidRequestException.class)
        .hasMessageContaining("servers must be from 1 to ways");
  }

  @Test
  void aRestartedMemberGetsItsThirdBackAndADeadOneIsReplacedByOneNode() {
    pinnedAt(130_000, 9);
    split(32, 1);
    Set<Long> replicas = holders();
    TestNode member = node(slices().getLast().leader());

    member.kill();
    assertThat(partsAfter(3_000).values()).hasSize(2).allMatch(part -> part < 0.51);
    cluster.startAll().run(15_000);
    assertLedInThirdsBy(replicas);

    long dead = member.id();
    member.kill();
    cluster.run(70_000);
    assertThat(holders()).doesNotContain(dead);
    assertLedInThirdsBy(Set.copyOf(home().voters()));
  }

  @Test
  void twoCrewsOnOneReplicaSetPart() {
    pinnedAt(100_000, 9);
    split(6, 1);
    cluster.admin(
        cluster.node("n1"), new AdminRequest.Split("other", 1, true, 0), AdminReply.Ranges.class);
    List<String> crew = cluster.ranges(HOT).getFirst().replicas();
    for (String member : crew) {
      AdminReply.RangeInfo other = cluster.ranges("other").getFirst();
      if (!other.replicas().contains(member)) {
        String from = other.replicas().stream().filter(it -> !crew.contains(it)).findAny().get();
        var move = new AdminRequest.Move(other.id(), from, member, 0);
        cluster.admin(cluster.node("n1"), move, AdminReply.Ranges.class);
      }
    }
    cluster.demand.giveOwnCallers("other", 200);
    cluster.demand.set("other", 90_000, 0);
    cluster.run(40_000);

    assertThat(cluster.ranges(HOT).getFirst().replicas()).isEqualTo(crew);
    assertThat(cluster.ranges("other").getFirst().replicas()).doesNotContainAnyElementsOf(crew);
  }

  private void start(int nodes) {
    cluster.plan(nodes).startAll();
    cluster.demand.giveOwnCallers(HOT, 200);
    cluster.demand.setSkewed(2_000, 20_000);
    cluster.run(10_000);
  }

  private TestNode pinnedAt(int rate, int nodes) {
    start(nodes);
    cluster.admin(
        cluster.node("n1"), new AdminRequest.Split(HOT, 1, true, 0), AdminReply.Ranges.class);
    cluster.demand.set(HOT, rate, 0);
    cluster.run(15_000);
    return cluster.leaderOf(HOME).orElseThrow();
  }

  @Test
  void aSplitIntoOneEndsASpreadThatItsNodeHasYetToHearOf() {
    pinnedAt(1_000, 12);
    split(2, null);
    TestNode late = cluster.nodes.getLast();
    cluster.cutOff.add(late);
    split(2, 2);
    cluster.cutOff.clear();
    cluster.admin(late, new AdminRequest.Split(HOT, 1, null, 0, null), AdminReply.Ranges.class);
    cluster.run(5_000);

    assertThat(cluster.ranges(HOT)).allMatch(range -> range.servers() == 0);
  }

  private List<AdminReply.RangeInfo> split(int ways, @Nullable Integer servers) {
    var split = new AdminRequest.Split(HOT, ways, true, 0, servers);
    return cluster.admin(cluster.node("n1"), split, AdminReply.Ranges.class).ranges();
  }

  private void assertLedInThirdsBy(Set<Long> nodes) {
    assertThat(holders()).isEqualTo(nodes);
    assertThat(parts().values()).hasSize(3).allMatch(part -> part > 0.3 && part < 0.35);
  }

  private List<RangeDescriptor> slices() {
    return cluster.groups().stream()
        .filter(range -> Bounds.ofWorkspace(HOME).covers(range.bounds()))
        .toList();
  }

  private long ledBy(TestNode node) {
    return slices().stream().filter(slice -> slice.leader() == node.id()).count();
  }

  private RangeDescriptor home() {
    return slices().stream().filter(slice -> slice.bounds().contains(HOME)).findAny().orElseThrow();
  }

  private Set<Long> holders() {
    return slices().stream().flatMap(slice -> slice.nodes().stream()).collect(toSet());
  }

  /** By leader. */
  private Map<Long, Double> parts() {
    return slices().stream()
        .collect(groupingBy(RangeDescriptor::leader, summingDouble(it -> it.bounds().width())));
  }

  private Map<Long, Double> partsAfter(long millis) {
    cluster.run(millis);
    return parts();
  }

  private TestNode node(long id) {
    return cluster.running().stream().filter(node -> node.id() == id).findAny().orElseThrow();
  }
}
