package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.membership.BootstrapSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only its seeds can tell a disk from when a node was alone that it is old. */
class SeedsAfterGrowthTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void aNodeThatWasFoundedAloneDoesNotStartWithoutAnotherSeedOnceItHasPeers() {
    TestNode first = cluster.plan(1).startAll().node("n1");
    stopAndSetSeeds(first, "n1:1", "n2:1");
    cluster.plan(2).startAll().run(20_000);

    stopAndSetSeeds(first);
    assertThatThrownBy(first::start).hasMessageContaining("Start it with seeds=n1:1,n");
    first.bootstrap = seeds("n1:1");
    assertThatThrownBy(first::start).hasMessageContaining("its seeds must name another");

    first.bootstrap = seeds("n3:1");
    assertThat(cluster.startAll().listedNodes()).hasSize(3);
  }

  @Test
  void itNeedsNoneOnceItIsAloneAgain() {
    TestNode first = cluster.plan(1).startAll().node("n1");
    stopAndSetSeeds(first, "n1:1", "n2:1");
    TestNode second = cluster.plan(1).startAll().node("n2");
    cluster.run(5_000);
    cluster.admin(first, new AdminRequest.Drain("n2", false), AdminReply.class);
    cluster.await("it is drained", 60_000, () -> second.cluster.replicas().all().isEmpty());
    second.kill();
    cluster.run(10_000);
    cluster.admin(first, new AdminRequest.Remove("n2"), AdminReply.class);
    cluster.run(5_000);

    stopAndSetSeeds(first);
    first.start();
    cluster.await("it is ready", 20_000, first::isReady);
  }

  @ParameterizedTest
  @ValueSource(strings = {"n1", "n2"})
  void theLastNodeMayBeKilledAsSoonAsTheOtherIsRemoved(String asked) {
    TestNode first = cluster.plan(2).startAll().node("n1");
    TestNode second = cluster.node("n2");
    cluster.admin(first, new AdminRequest.Drain("n2", false), AdminReply.Done.class);
    cluster.await("it is drained", 60_000, () -> second.cluster.replicas().all().isEmpty());
    cluster.run(10_000);
    cluster.admin(cluster.node(asked), new AdminRequest.Remove("n2"), AdminReply.Done.class);

    second.kill();
    stopAndSetSeeds(first, "n1:1");
    first.start();
    cluster.await("it is ready", 20_000, first::isReady);
  }

  @Test
  void theLastNodeDoesNotWaitForARemovedOneThatCalledAsItStarted() {
    TestNode first = cluster.plan(2).startAll().node("n1");
    TestNode second = cluster.node("n2");
    cluster.admin(first, new AdminRequest.Drain("n2", false), AdminReply.Done.class);
    cluster.await("it is drained", 60_000, () -> second.cluster.replicas().all().isEmpty());
    cluster.run(10_000);
    cluster.admin(first, new AdminRequest.Remove("n2"), AdminReply.Done.class);
    stopAndSetSeeds(first, "n1:1");
    first.start();
    cluster.await("it has called", 2_000, () -> first.cluster.base().book.hasHeardAnybody());

    second.kill();

    cluster.await("it is ready", 20_000, first::isReady);
  }

  @Test
  void soDoesOneThatWasLeftAloneAndHasPeersAgain() {
    TestNode first = shrinkAndGrowAgain(cluster.plan(2));

    stopAndSetSeeds(first);

    assertThatThrownBy(first::start).hasMessageContaining("its seeds must name another");
  }

  private static TestNode shrinkAndGrowAgain(TestCluster cluster) {
    TestNode first = cluster.startAll().node("n1");
    TestNode second = cluster.node("n2");
    cluster.admin(first, new AdminRequest.Drain("n2", false), AdminReply.Done.class);
    cluster.await("it is drained", 60_000, () -> second.cluster.replicas().all().isEmpty());
    cluster.run(10_000);
    cluster.admin(first, new AdminRequest.Remove("n2"), AdminReply.Done.class);
    second.kill();
    cluster.run(5_000);
    stopAndSetSeeds(first, "n1:1", "n3:1");
    cluster.plan(2);
    List.of("n3", "n4").forEach(name -> cluster.node(name).bootstrap = first.bootstrap);
    List.of("n1", "n3", "n4").forEach(name -> cluster.node(name).start());
    cluster.await("every group has three voters", 60_000, () -> cluster.isWhole(3));
    return first;
  }

  @Test
  void oneOfSeveralFoundersNeedsNoSeed() {
    TestNode first = cluster.plan(3).startAll().node("n1");
    stopAndSetSeeds(first);

    assertThat(cluster.startAll().listedNodes()).hasSize(3);
  }

  private static void stopAndSetSeeds(TestNode node, String... seeds) {
    node.kill();
    node.bootstrap = seeds(seeds);
  }

  private static BootstrapSettings seeds(String... seeds) {
    return new BootstrapSettings(List.of(seeds), 0, 3, 4);
  }
}
