package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.cluster.admin.AdminReply.Done;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.DirectoryProtocol;
import io.tallyhall.cluster.directory.KnownSettings;
import io.tallyhall.cluster.net.ClusterFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When a node may judge calls by its copy of the tokens. */
class SettingsTrustTest {
  private static final String TOKEN = "token/app";

  @Test
  void aRestartedNodeNeverTrustsTheCopyOnItsDisk() {
    TestCluster cluster = withToken(3);
    awaitTrust(cluster, cluster.nodes.stream().map(Watcher::new).toList());
    TestNode away = cluster.node("n3");
    away.kill();
    cluster.run(5_000);
    set(cluster, null);
    cluster.await(
        "both others have heard",
        1_000,
        () ->
            cluster.running().stream()
                .allMatch(it -> it.cluster.sharedSettings().values().isEmpty()));

    away.start();
    Watcher watcher = new Watcher(away);
    assertThat(watcher.latest().values()).containsKey(TOKEN);
    cluster.await("it trusts its copy", 3_000, watcher::trusts);

    assertThat(watcher.everTrusted).isNotEmpty().noneMatch(it -> it.values().containsKey(TOKEN));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aMinorityThatIsCutOffSoonStopsTrustingItsCopy(int size) {
    TestCluster cluster = new TestCluster();
    cluster.replicas = size;
    cluster.plan(size).startAll().run(2_000);
    List<Watcher> watchers = cluster.nodes.stream().map(Watcher::new).toList();
    awaitTrust(cluster, watchers);
    cluster.cutOff.addAll(cluster.nodes.subList(0, size / 2));

    for (int second = 1; second <= 40; second++) {
      cluster.run(1_000);
      assertThat(watchers.subList(size / 2, size)).allMatch(Watcher::trusts);
      if (second >= 15) {
        assertThat(watchers.subList(0, size / 2)).noneMatch(Watcher::trusts);
      }
    }
    cluster.cutOff.clear();
    awaitTrust(cluster, watchers);
  }

  @Test
  void aNodeThatHearsButIsNotHeardSoonStopsTrustingItsCopy() {
    TestCluster cluster = withToken(3);
    Watcher watcher = new Watcher(cluster.node("n3"));
    awaitTrust(cluster, List.of(watcher));
    watcher.node.sendDelayNanos = TimeUnit.HOURS.toNanos(1);
    cluster.run(5_000);

    set(cluster, null);
    cluster.run(15_000);

    for (int second = 0; second < 30; second++) {
      assertThat(watcher.trusts()).isFalse();
      cluster.run(1_000);
    }
  }

  @Test
  void nodesWithoutReplicasTrustTheirCopiesBehindARelayWithoutAny() {
    TestCluster cluster = TestCluster.ready(3);
    cluster.plan(DirectoryProtocol.NODES_PER_RELAY - 3).startAll().run(15_000);
    cluster.plan(4).startAll().run(15_000);
    List<Watcher> watchers = cluster.nodes.stream().map(Watcher::new).toList();
    awaitTrust(cluster, watchers);
    cluster.run(20_000);
    assertThat(watchers).allMatch(Watcher::trusts);

    List<Watcher> empty =
        watchers.stream().filter(it -> it.node.cluster.replicas().all().isEmpty()).toList();
    empty.forEach(it -> cluster.cutOff.add(it.node));
    cluster.run(13_000);
    assertThat(empty).isNotEmpty().noneMatch(Watcher::trusts);
  }

  @Test
  void nodesThatRestartWithoutTheDirectoryComeToTrustTheirCopies() {
    TestCluster cluster = withToken(12);
    List<TestNode> rest = new ArrayList<>(cluster.nodes);
    List<TestNode> lost = cluster.directoryReplicas().subList(0, 2);
    rest.removeAll(lost);
    lost.forEach(TestNode::kill);
    rest.forEach(TestNode::kill);

    rest.forEach(TestNode::start);
    List<Watcher> watchers = rest.stream().map(Watcher::new).toList();
    for (int check = 0; check < 4; check++) {
      cluster.run(15_000);
      assertThat(watchers)
          .filteredOn(it -> it.node.cluster.replicas().anyRangeHasALeader())
          .hasSizeGreaterThan(6)
          .allMatch(it -> it.trusts() && it.latest().values().containsKey(TOKEN));
    }
  }

  @Test
  void onlyTheDirectorysLeaderShowsThatACopyLacksNoToken() {
    TestCluster cluster = withToken(12);
    List<TestNode> rest = new ArrayList<>(cluster.nodes);
    List<TestNode> directory = cluster.directoryReplicas();
    rest.removeAll(directory);
    List<Watcher> watchers = rest.stream().map(Watcher::new).toList();

    cluster.cutOff.addAll(directory);
    cluster.run(15_000);
    watchers.forEach(Watcher::askForConfirmation);
    cluster.run(2_000);
    assertThat(watchers).anyMatch(Watcher::trusts).noneMatch(Watcher::isConfirmed);

    cluster.cutOff.clear();
    cluster.run(10_000);
    watchers.forEach(Watcher::askForConfirmation);
    cluster.run(1_000);
    assertThat(watchers).allMatch(Watcher::isConfirmed);
  }

  @Test
  void aLeaderOfTheDirectoryThatHasJustBeenCutOffConfirmsNothing() {
    TestCluster cluster = withToken(3);
    Watcher watcher = new Watcher(cluster.directoryLeader());
    cluster.run(4_000);

    cluster.cutOff.add(watcher.node);
    cluster.run(1);
    watcher.askForConfirmation();
    cluster.run(2_000);

    assertThat(watcher.isConfirmed()).isFalse();
  }

  @Test
  void aDrainedNodeTrustsItsCopyInFormat5() {
    restartADrainedNode(ClusterFormat.RELEASE_0_5, ClusterFormat.RELEASE_0_5);
  }

  @Test
  void aDrainedNodeTrustsItsCopyDuringAnUpgrade() {
    restartADrainedNode(ClusterFormat.RELEASE_0_7, ClusterFormat.NEWEST);
  }

  private void restartADrainedNode(int formatOfAll, int itsNextFormat) {
    TestCluster cluster = new TestCluster().plan(4);
    cluster.nodes.forEach(node -> node.format = formatOfAll);
    TestNode drained = cluster.startAll().node("n4");
    cluster.admin(drained, new AdminRequest.Drain("n4", false), Done.class);
    cluster.await("the drain", 60_000, () -> drained.cluster.replicas().all().isEmpty());

    drained.kill();
    drained.format = itsNextFormat;
    drained.start();

    awaitTrust(cluster, cluster.nodes.stream().map(Watcher::new).toList());
  }

  @Test
  void aRemovedNodeThatStartsAgainDoesNotTrustItsCopy() {
    TestCluster cluster = withToken(4);
    TestNode asked = cluster.node("n4");
    TestNode removed = cluster.node("n1");
    cluster.admin(asked, new AdminRequest.Drain("n1", false), Done.class);
    cluster.await("the drain", 60_000, () -> removed.cluster.replicas().all().isEmpty());
    cluster.run(5_000);
    removed.kill();
    cluster.admin(asked, new AdminRequest.Remove("n1"), Done.class);

    removed.start();
    Watcher watcher = new Watcher(removed);
    for (int second = 0; second < 15; second++) {
      cluster.run(1_000);
      assertThat(watcher.trusts()).isFalse();
    }
  }

  @Test
  void aRevocationIsSavedAtOnce() {
    TestCluster cluster = withToken(3);
    set(cluster, null);
    cluster.run(100);
    cluster.nodes.forEach(TestNode::kill);

    cluster.nodes.forEach(TestNode::start);
    assertThat(cluster.nodes).allMatch(node -> node.cluster.sharedSettings().values().isEmpty());
  }

  private static void awaitTrust(TestCluster cluster, List<Watcher> watchers) {
    cluster.await("all trust theirs", 10_000, () -> watchers.stream().allMatch(Watcher::trusts));
  }

  private static TestCluster withToken(int size) {
    TestCluster cluster = TestCluster.ready(size);
    set(cluster, "hash");
    cluster.run(2_000);
    return cluster;
  }

  private static void set(TestCluster cluster, @Nullable String value) {
    cluster.admin(cluster.node("n1"), new AdminRequest.PutSetting(TOKEN, value), Done.class);
  }

  private static final class Watcher {
    private final TestNode node;
    private final List<KnownSettings> seen = new ArrayList<>();
    private final List<KnownSettings> everTrusted = new ArrayList<>();

    private long askedMillis;

    Watcher(TestNode node) {
      this.node = node;
      node.cluster.watchKnownSettings(
          known -> {
            seen.add(known);
            if (trusts()) {
              everTrusted.add(known);
            }
          });
    }

    KnownSettings latest() {
      return seen.getLast();
    }

    void askForConfirmation() {
      askedMillis = node.monotonicMillis();
      latest().confirmSoon().run();
    }

    boolean isConfirmed() {
      return latest().confirmedAtMillis() >= askedMillis;
    }

    boolean trusts() {
      return latest().isTrusted(node.monotonicMillis());
    }
  }
}
