package io.tallyhall.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.routes.RangeDescriptor;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A hot workspace among nodes that are nearly full. With {@code -Dnodes=200 -Dseeds=100} it gives
 * the figures in journal/sizes-of-0.6.md.
 */
class FullFleetTest {
  private static final int NODES = Integer.getInteger("nodes", 24);
  private static final int WARM_UP_SECONDS = 30;

  static LongStream seeds() {
    long first = Long.getLong("seed", 1);
    return LongStream.range(first, first + Integer.getInteger("seeds", 3));
  }

  static Stream<Arguments> seedsAndServers() {
    return seeds()
        .boxed()
        .flatMap(seed -> Stream.of(arguments(seed, 1), arguments(seed, 16), arguments(seed, null)));
  }

  @ParameterizedTest
  @MethodSource("seedsAndServers")
  void aSplitAmongUnequalMachinesIsHardlyNoticed(long seed, Integer servers) {
    BusyFleet fleet = new BusyFleet(NODES, seed).withUnequalMachines().rampUp().run(20);
    fleet.spread(32, servers).run(20);

    System.out.printf(
        "seed %d: worst second %.0f ms, %.2f of the usual one; %d leaders%n",
        seed,
        fleet.worstMillis(WARM_UP_SECONDS),
        fleet.worstOverUsual(WARM_UP_SECONDS),
        fleet.hotLeaders());
    assertThat(fleet.hotRanges()).hasSize(32);
    assertThat(fleet.worstOverUsual(WARM_UP_SECONDS)).isLessThanOrEqualTo(2);
  }

  @Test
  void aHotRangeGetsItsThreeNodesToItself() {
    BusyFleet fleet = new BusyFleet(24, 1).rampUp().run(20);

    assertThat(hotNodes(fleet))
        .hasSize(3)
        .allMatch(node -> node.cluster.load().applied() < 1.03 * BusyFleet.HOT_RATE);
  }

  @Test
  void aSpreadHotRangeLeavesItsLeaderOnlyAThirdOfItsSlices() {
    BusyFleet fleet = new BusyFleet(24, 1).rampUp().run(20);
    TestNode leader = fleet.cluster.leaderOf(Position.home(BusyFleet.HOT)).orElseThrow();
    int before = leader.cluster.load().leaders();
    fleet.spread(32, 16);

    for (int second = 0; second < 10; second++) {
      fleet.run(1);
      assertThat(leader.cluster.load().leaders() - before).isLessThan(12);
    }
    assertThat(fleet.hotRanges()).hasSize(32);
    assertThat(fleet.hotLeaders()).isGreaterThanOrEqualTo(16);
  }

  @Test
  void aSplitInABusyFleetCopiesNothing() {
    BusyFleet fleet = new BusyFleet(24, 1).rampUp().run(20);
    List<Long> crew = fleet.hotRanges().getFirst().voters();
    int copies = fleet.copies;

    fleet.split(32).run(15);

    assertThat(fleet.hotRanges().stream().collect(groupingBy(RangeDescriptor::leader, counting())))
        .containsOnlyKeys(crew)
        .allSatisfy((_, slices) -> assertThat(slices).isBetween(10L, 11L));
    assertThat(fleet.copies).isEqualTo(copies);
  }

  /** These machines are nearly full before the split, as real ones are at that load. */
  @Test
  void aSplitAtTwiceTheLoadOverloadsNoServer() {
    BusyFleet fleet = new BusyFleet(24, 2).withUnequalMachines().scaled(2);
    for (TestNode node : fleet.cluster.nodes) {
      node.cluster.resources().setIoThreads(2);
      fleet.capacity(node).slowness *= 0.7;
    }

    fleet.rampUp().run(20).split(32).run(25);

    assertThat(fleet.worstMillis(40)).isLessThan(300);
    assertThat(hotNodes(fleet)).allMatch(node -> node.cluster.load().applied() < 215_000);
  }

  @Test
  void theRoomThatFollowersKeepForAHotRangeTakesTwoThirdsOfIt() {
    BusyFleet fleet = new BusyFleet(24, 1).rampUp().run(20);
    long leader = fleet.hotRanges().getFirst().leader();
    List<Long> voters = fleet.hotRanges().getFirst().voters();
    assertThat(fleet.spread(32, 1).run(4).hotRanges())
        .filteredOn(slice -> slice.leader() != leader && voters.contains(slice.leader()))
        .hasSizeGreaterThanOrEqualTo(21);
  }

  @Test
  void aHotRangeLeavesASlowLeaderForAQuickerFollower() {
    BusyFleet fleet = new BusyFleet(24, 1);
    TestNode slow = fleet.cluster.leaderOf(Position.home(BusyFleet.HOT)).orElseThrow();
    fleet.capacity(slow).slowness = 2;
    fleet.rampUp().run(10);
    TestNode successor = fleet.cluster.leaderOf(Position.home(BusyFleet.HOT)).orElseThrow();

    assertThat(successor).isNotSameAs(slow);
    for (int second = 0; second < 20; second++) {
      assertThat(fleet.run(1).cluster.leaderOf(Position.home(BusyFleet.HOT))).contains(successor);
    }
  }

  @Test
  void aCrewOfSlowMachinesIsReplacedBeforeTheLoadPeaks() {
    BusyFleet fleet = new BusyFleet(12, 1);
    List<TestNode> slow = hotNodes(fleet);
    slow.forEach(node -> fleet.capacity(node).slowness = 2);

    assertThat(fleet.rampUp().cluster.leaderOf(Position.home(BusyFleet.HOT)).orElseThrow())
        .isNotIn(slow);
    assertThat(hotNodes(fleet.run(10))).hasSize(3).doesNotContainAnyElementsOf(slow);
  }

  @Test
  void anOperatorsNumberOfServersIsMetEvenWithADearOne() {
    BusyFleet fleet = new BusyFleet(3, 1);
    fleet.cluster.nodes.forEach(node -> fleet.capacity(node).slowness = 0.4);
    fleet.capacity(fleet.cluster.node("n2")).slowness = 0.9;

    assertThat(fleet.rampUp().spread(32, 3).run(10).hotLeaders()).isEqualTo(3);
  }

  @Test
  void evenWithOneThatHasGivenUpItsSlices() {
    BusyFleet fleet = new BusyFleet(3, 1);
    fleet.cluster.nodes.forEach(node -> fleet.capacity(node).slowness = 0.4);
    fleet.rampUp().split(32).run(10).capacity(fleet.cluster.node("n2")).slowness = 0.9;
    assertThat(fleet.run(10).hotLeaders()).isEqualTo(2);

    assertThat(fleet.spread(32, 3).run(10).hotLeaders()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void orWithOneThatWasSparedUntilAnotherLeft(boolean dies) {
    BusyFleet fleet = new BusyFleet(6, 1);
    fleet.cluster.nodes.forEach(node -> fleet.capacity(node).slowness = 0.4);
    fleet.rampUp().spread(8, 5).run(15);
    TestNode dear = aTaker(fleet);
    fleet.capacity(dear).slowness = 0.9;
    assertThat(leadsASlice(fleet.run(20), dear)).as("it still leads a slice").isFalse();

    TestNode leaver = aTaker(fleet);
    if (dies) {
      leaver.kill();
    } else {
      fleet.cluster.admin(dear, new AdminRequest.Drain(leaver.name, false), AdminReply.class);
    }

    assertThat(fleet.run(45).hotLeaders()).isEqualTo(5);
  }

  @Test
  void anEmptiedSlowMachineIsGivenNoSlice() {
    BusyFleet fleet = new BusyFleet(24, 1);
    List<TestNode> hot = hotNodes(fleet);
    TestNode slow =
        fleet.cluster.nodes.stream().filter(node -> !hot.contains(node)).findFirst().orElseThrow();
    fleet.capacity(slow).stolen = 0.5;
    fleet.rampUp().run(20);
    assertThat(slow.ranges.ledRate()).isLessThan(3_000);

    fleet.spread(32, 16);
    for (int second = 0; second < 20; second++) {
      assertThat(fleet.run(1).hotRanges()).noneMatch(slice -> slice.leader() == slow.id());
    }
  }

  @ParameterizedTest
  @CsvSource({"12, 6", "12, 10", "12, 11", "24, 16"})
  void aTakerThatTurnsSlowLosesItsSlice(int nodes, int servers) {
    BusyFleet fleet = new BusyFleet(nodes, 1).rampUp().spread(32, servers).run(15);
    TestNode taker = aTaker(fleet);

    fleet.capacity(taker).slowness = 1.7;

    assertThat(leadsASlice(fleet.run(15), taker)).as("it still leads a slice").isFalse();
  }

  /** Its followers are full too, and refuse slices for a while. */
  @ParameterizedTest
  @ValueSource(longs = {3, 4})
  void theOverloadThatSuchATakerLeavesEnds(long seed) {
    BusyFleet fleet = new BusyFleet(12, seed).rampUp().spread(32, 11).run(15);
    fleet.capacity(aTaker(fleet)).slowness = 1.7;

    fleet.run(40);

    assertThat(fleet.worstMillis(65)).isLessThan(300);
    assertThat(fleet.hotLeaders()).isGreaterThanOrEqualTo(11);
  }

  @Test
  void aMemberOfTheCrewThatTurnsSlowLosesItsSlicesForGood() {
    BusyFleet fleet = new BusyFleet(12, 1).rampUp().split(32).run(15);
    TestNode member = fleet.cluster.leaderOf(Position.home(BusyFleet.HOT)).orElseThrow();

    fleet.capacity(member).slowness = 1.7;
    fleet.run(10);

    for (int second = 0; second < 40; second++) {
      assertThat(leadsASlice(fleet.run(1), member)).as("second %d", second).isFalse();
    }
  }

  @ParameterizedTest
  @NullSource
  @ValueSource(ints = 16)
  void aSteadyFleetOfDriftingMachinesCopiesHardlyAnything(Integer servers) {
    BusyFleet fleet = new BusyFleet(24, 1).withUnequalMachines().rampUp().run(20);
    fleet.spread(32, servers).run(60);
    int settled = fleet.copies;

    assertThat(fleet.run(180).copies - settled).as("a tenth a minute for each node").isLessThan(8);
  }

  private static TestNode aTaker(BusyFleet fleet) {
    List<TestNode> crew = hotNodes(fleet);
    return fleet.cluster.nodes.stream()
        .filter(node -> !crew.contains(node) && leadsASlice(fleet, node))
        .findFirst()
        .orElseThrow();
  }

  private static boolean leadsASlice(BusyFleet fleet, TestNode node) {
    return fleet.hotRanges().stream().anyMatch(slice -> slice.leader() == node.id());
  }

  private static List<TestNode> hotNodes(BusyFleet fleet) {
    List<Long> voters =
        fleet.hotRanges().stream()
            .filter(range -> range.bounds().contains(Position.home(BusyFleet.HOT)))
            .findAny()
            .orElseThrow()
            .voters();
    return fleet.cluster.nodes.stream().filter(node -> voters.contains(node.id())).toList();
  }
}
