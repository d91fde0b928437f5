package io.tallyhall.cluster;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.load.CoreTimes;
import io.tallyhall.cluster.routes.RangeDescriptor;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Repair replaces a few dead nodes promptly, and waits for many. */
class RepairTest {
  private static final int NODES = 24;

  private final TestCluster cluster = new TestCluster().plan(NODES);

  RepairTest() {
    for (int i = 0; i < NODES; i++) {
      cluster.nodes.get(i).zone = "zone" + i % 3;
    }
    cluster.startAll().run(60_000);
  }

  @Test
  void aZoneThatIsAwayForMinutesAndReturnsBitByBitCostsNoCopy() {
    List<TestNode> zone = zoneOfTheDirectorysLeader();
    Map<TestNode, Set<Long>> before = zone.stream().collect(toMap(node -> node, this::groupsOf));
    cluster.cutOff.addAll(zone);
    cluster.run(120_000);

    for (TestNode node : zone) {
      assertThat(groupsOf(node)).isNotEmpty().isEqualTo(before.get(node));
      cluster.cutOff.remove(node);
      cluster.run(5_000);
    }
  }

  @Test
  void aZoneThatStaysAwayIsReplacedInTheEnd() {
    List<TestNode> zone = zoneOfTheDirectorysLeader();
    zone.forEach(TestNode::unplug);

    cluster.await("the repair", 700_000, () -> cluster.isWhole(3));
  }

  @Test
  void aNodeThatDoesNotReturnWithItsZoneIsReplacedSoonAfter() {
    List<TestNode> zone = zoneOfTheDirectorysLeader();
    cluster.cutOff.addAll(zone);
    zone.getFirst().unplug();
    cluster.run(60_000);
    cluster.cutOff.clear();

    cluster.await("the repair", 60_000, () -> cluster.isWhole(3));
  }

  @Test
  void twoDeadNodesAreReplacedPromptly() {
    zoneOfTheDirectorysLeader().subList(0, 2).forEach(TestNode::unplug);

    cluster.await("the repair", 50_000, () -> cluster.isWhole(3));
  }

  @Test
  void aNodeThatIsShortOfTimeMakesOneCopyAtATime() {
    robEveryNode();

    zoneOfTheDirectorysLeader().getFirst().unplug();

    cluster.await(
        "the repair",
        50_000,
        () -> {
          assertThat(cluster.groups())
              .filteredOn(range -> !range.learners().isEmpty())
              .map(RangeDescriptor::leader)
              .doesNotHaveDuplicates();
          return cluster.isWhole(3);
        });
  }

  @Test
  void aCopyThatIsStuckThereHoldsUpTheOthersOnlyOnce() {
    robEveryNode();
    TestNode doomed = zoneOfTheDirectorysLeader().getFirst();
    long dead = doomed.id();
    doomed.unplug();
    cluster.run(20_000);
    cluster.await("a copy", 30_000, () -> !copiesInPlaceOf(dead).isEmpty());

    RangeDescriptor stuck = copiesInPlaceOf(dead).getFirst();
    cluster.nodes.stream()
        .filter(node -> node.isUp() && stuck.learners().contains(node.id()))
        .forEach(node -> node.syncDelayNanos = 60_000_000_000L);

    cluster.await(
        "its leader's other repairs",
        10_000,
        () ->
            cluster.groups().stream()
                .filter(range -> range.leader() == stuck.leader() && range.learners().isEmpty())
                .noneMatch(range -> range.voters().contains(dead)));
  }

  private List<RangeDescriptor> copiesInPlaceOf(long dead) {
    return cluster.groups().stream()
        .filter(range -> range.voters().contains(dead) && !range.learners().isEmpty())
        .toList();
  }

  private void robEveryNode() {
    cluster.demand.setSkewed(2_000, 24_000);
    CoreTimes robbed =
        new CoreTimes() {
          @Override
          public long stolen() {
            return cluster.nanos() / 4;
          }
        };
    cluster.nodes.forEach(node -> node.cluster.resources().watch(robbed));
    cluster.run(10_000);
  }

  private List<TestNode> zoneOfTheDirectorysLeader() {
    String zone = cluster.directoryLeader().zone;
    return cluster.nodes.stream().filter(node -> node.zone.equals(zone)).toList();
  }

  private Set<Long> groupsOf(TestNode node) {
    return cluster.groups().stream()
        .filter(range -> range.voters().contains(node.id()))
        .map(RangeDescriptor::group)
        .collect(toSet());
  }
}
