package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.load.SlowResource;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.Groups;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SlowNodeTest {
  private static final long MILLI = 1_000_000;

  private final TestCluster cluster = new TestCluster();

  @ParameterizedTest
  @CsvSource({"3, NETWORK", "3, CPU", "3, DISK", "9, NETWORK", "9, CPU", "9, DISK"})
  void aSlowNodeIsNamedAndLeadsNothingUntilItIsWell(int nodes, SlowResource cause) {
    TestNode node = startLoaded(nodes);
    node.sendDelayNanos = cause == SlowResource.NETWORK ? 100 * MILLI : 0;
    node.turnDelayNanos = cause == SlowResource.CPU ? 40 * MILLI : 0;
    node.syncDelayNanos = cause == SlowResource.DISK ? 200 * MILLI : 0;

    cluster.await("it leads nothing", 2_500, () -> node.cluster.replicas().led().isEmpty());
    for (int second = 0; second < 20; second++) {
      cluster.run(1_000);
      assertThat(node.cluster.replicas().led()).isEmpty();
    }
    assertThat(status().state()).isEqualTo("degraded");
    assertThat(status().slow()).containsExactly(new AdminReply.SlowNode(node.name, cause.label()));

    node.sendDelayNanos = node.turnDelayNanos = node.syncDelayNanos = 0;
    cluster.await("it leads its share", 20_000, () -> node.ranges.ledRate() > 7_500);
    assertThat(status().slow()).isEmpty();
  }

  @Test
  void aSlowNetworkOrSlowDisksEverywhereMoveNothing() {
    startLoaded(6);
    Set<RangeDescriptor> before = Set.copyOf(cluster.groups());

    cluster.latencyNanos = 40 * MILLI;
    runWithNoSlowNode();
    cluster.nodes.forEach(node -> node.syncDelayNanos = 200 * MILLI);
    runWithNoSlowNode();
    cluster.latencyNanos = MILLI;
    cluster.nodes.forEach(node -> node.syncDelayNanos = 0);
    runWithNoSlowNode();

    assertThat(cluster.groups()).containsExactlyInAnyOrderElementsOf(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"zone0", "zone1", "zone2"})
  void aZoneThatIsCutOffMakesNoSurvivorSlow(String zone) {
    TestCluster fleet = new BusyFleet(24, 1).withUnequalMachines().rampUp().cluster;
    fleet.nodes.stream().filter(node -> node.zone.equals(zone)).forEach(fleet.cutOff::add);

    for (int second = 0; second < 12; second++) {
      fleet.run(1_000);
      assertThat(fleet.nodes)
          .filteredOn(node -> !fleet.cutOff.contains(node))
          .allMatch(node -> node.cluster.load().slow() == null);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {10_000, 11_000, 12_000, 13_000})
  void aNodeThatWasCutOffIsNotSlowOnceItIsBack(int cutMillis) {
    TestNode node = startLoaded(6);
    cluster.cutOff.add(node);
    cluster.run(cutMillis);

    cluster.cutOff.clear();

    for (int second = 0; second < 10; second++) {
      cluster.run(1_000);
      assertThat(node.cluster.load().slow()).isNull();
    }
  }

  @Test
  void aBriefDelayMovesNothing() {
    TestNode node = startLoaded(6);
    Set<RangeDescriptor> before = Set.copyOf(cluster.groups());

    node.sendDelayNanos = 100 * MILLI;
    cluster.run(400);
    node.sendDelayNanos = 0;
    runWithNoSlowNode();

    assertThat(cluster.groups()).containsExactlyInAnyOrderElementsOf(before);
  }

  @Test
  void aNodeThatIsSlowOnlyWhileItLeadsIsTriedEverLessOften() {
    TestNode node = startLoaded(3);
    int relapses = 0;
    for (int tenths = 0; tenths < 1_800; tenths++) {
      boolean led = node.cluster.load().leaders() > 0;
      node.turnDelayNanos = led ? 40 * MILLI : 0;
      cluster.run(100);
      relapses += led && node.cluster.load().leaders() == 0 ? 1 : 0;
    }
    assertThat(relapses).isBetween(3, 6);
  }

  @Test
  void aNodeThatStaysSlowLosesItsReplicasToItsZone() {
    TestNode node = startLoaded(6);
    node.sendDelayNanos = 100 * MILLI;
    cluster.run(50_000);
    assertThat(node.host.views()).isNotEmpty();

    cluster.await("it has no replica", 60_000, () -> node.host.views().isEmpty());
    cluster.run(30_000);

    assertThat(node.host.views()).isEmpty();
    assertEveryRangeSpansThreeZones();
  }

  @Test
  void aDistantZoneKeepsItsReplicasAndReplacesItsDead() {
    startLoaded(6);
    List<TestNode> distant = List.of(cluster.node("n3"), cluster.node("n6"));
    distant.forEach(node -> node.sendDelayNanos = 60 * MILLI);
    cluster.run(70_000);
    assertThat(distant).allMatch(node -> node.cluster.replicas().led().isEmpty());

    distant.getFirst().kill();
    cluster.await("its replicas are rebuilt", 60_000, () -> cluster.isWhole(3));
    cluster.run(30_000);

    assertEveryRangeSpansThreeZones();
  }

  @Test
  void aRestartedNodeTakesLeadershipGradually() {
    TestNode node = startLoaded(3);
    node.kill();
    cluster.run(10_000);
    cluster.startAll().await("it leads", 5_000, () -> node.ranges.ledRate() > 0);

    cluster.run(1_000);
    assertThat(node.ranges.ledRate()).isLessThan(5_000);
    cluster.await("it leads its share", 10_000, () -> node.ranges.ledRate() > 7_500);
  }

  /** Three zones, and 10,000 requests a second for each node. Returns one of them. */
  private TestNode startLoaded(int nodes) {
    cluster.plan(nodes);
    for (int i = 0; i < nodes; i++) {
      cluster.nodes.get(i).zone = "zone" + i % 3;
    }
    cluster.startAll().demand.setSkewed(2_000, 10_000 * nodes);
    cluster.run(40_000);
    cluster.nodes.forEach(this::keepWriting);
    return cluster.node("n2");
  }

  /** The fake ranges only claim a rate, and a disk shows itself slow only when it is written. */
  private void keepWriting(TestNode node) {
    node.input(() -> node.ranges.proposeInEach());
    cluster.at(cluster.nanos() + 100 * MILLI, () -> keepWriting(node));
  }

  private void runWithNoSlowNode() {
    for (int second = 0; second < 10; second++) {
      cluster.run(1_000);
      assertThat(cluster.nodes).allMatch(node -> node.cluster.load().slow() == null);
    }
  }

  private AdminReply.Health status() {
    return cluster.admin(
        cluster.node("n1"), new AdminRequest.ReadStatus(), AdminReply.Health.class);
  }

  private void assertEveryRangeSpansThreeZones() {
    assertThat(cluster.ranges(null))
        .filteredOn(range -> range.id() != Groups.DIRECTORY)
        .allMatch(
            range ->
                range.replicas().stream().map(name -> cluster.node(name).zone).distinct().count()
                    == 3);
  }
}
