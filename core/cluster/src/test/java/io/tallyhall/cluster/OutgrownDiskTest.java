package io.tallyhall.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.Bounds;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.directory.DirectoryState;
import io.tallyhall.cluster.identity.DisplacedException;
import io.tallyhall.cluster.membership.BootstrapSettings;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.StateMachine;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Disks from when ranges had one replica. */
class OutgrownDiskTest {
  private final TestCluster cluster = new TestCluster();

  @Test
  void aLoneNodeAdmitsNobodyUntilItsSeedsNameAnother() {
    cluster.plan(1).startAll().plan(1).node("n2").start();
    cluster.run(20_000);
    assertThat(cluster.node("n2").cluster.id()).isZero();

    restartWithSeeds(cluster.node("n1"), "n1:1", "n2:1");
    assertThat(cluster.startAll().listedNodes()).hasSize(2);
  }

  @Test
  void aNodeThatIsLeftAloneAdmitsASeed() {
    TestNode first = cluster.plan(1).startAll().node("n1");
    restartWithSeeds(first, "n1:1", "n2:1");
    TestNode second = cluster.plan(1).node("n2");
    second.bootstrap = new BootstrapSettings(List.of("n1:1", "n2:1", "n3:1"), 0, 3, 4);
    cluster.startAll().run(2_000);
    cluster.admin(second, new AdminRequest.Drain("n1", false), AdminReply.class);
    cluster.await("it is drained", 60_000, () -> first.cluster.replicas().all().isEmpty());
    first.kill();
    cluster.run(10_000);
    cluster.admin(second, new AdminRequest.Remove("n1"), AdminReply.class);
    cluster.run(5_000);

    TestNode third = cluster.plan(1).node("n3");
    third.bootstrap = second.bootstrap;
    third.start();
    cluster.await("it has joined", 40_000, third::isReady);
  }

  @Test
  void aLoneNodeGainsReplicasAsOthersJoin() {
    restartWithSeeds(cluster.plan(1).startAll().node("n1"), "n1:1", "n2:1");
    cluster.plan(2).startAll();

    cluster.await("every group has three voters", 20_000, () -> cluster.isWhole(3));
  }

  @ParameterizedTest
  @CsvSource({"n1,0", "n1,200", "n1,1000", "n3,200", "n3,1000"})
  void aLogThatIsCutBeforeTheGrowthIsRebuiltFromPeers(String name, int rottenByte) {
    restartWithSeeds(cluster.plan(1).startAll().node("n1"), "n1:1", "n2:1");
    cluster.plan(2).startAll();
    cluster.await("every group has three voters", 20_000, () -> cluster.isWhole(3));
    cluster.run(3_000);
    TestNode node = cluster.node(name);
    node.kill();
    node.disk.rot("log-0000000000000001", rottenByte);

    node.start();

    cluster.await(
        "it has caught up",
        60_000,
        () -> {
          assertThat(node.cluster.replicas().led()).noneMatch(led -> led.voters().size() == 1);
          return node.isReady() && cluster.isWhole(3);
        });
  }

  @Test
  void anotherNameForItsOwnAddressIsNoOtherSeed() {
    TestNode lone = cluster.plan(1).startAll().node("n1");
    cluster.aliases.put("localhost:1", "n1:1");
    restartWithSeeds(lone, "localhost:1");
    cluster.startAll().plan(1).node("n2").start();
    cluster.run(20_000);

    assertThat(cluster.node("n2").cluster.id()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1,3,n1", "1,8,n1", "2,3,n1", "2,3,n2", "2,8,n1", "2,8,n2"})
  void anOldDiskLeadsNothingUntilItHasCaughtUp(int founders, int grownTo, String name) {
    cluster.seeds = 1;
    TestNode node = cluster.plan(founders).startAll().node(name);
    cluster.run(2_000);
    MemoryDisk old = node.disk.copy();
    if (founders == 1) {
      restartWithSeeds(node, "n1:1", "n2:1");
    }
    cluster.plan(grownTo - founders).startAll();
    cluster.await("every group has three voters", 60_000, () -> cluster.isWhole(3));

    node.kill();
    node.disk = old;
    cluster.cutOff.add(node);
    node.start();
    cluster.run(20_000);
    assertThat(node.cluster.replicas().led()).isEmpty();

    cluster.cutOff.clear();
    cluster.await(
        "it has caught up",
        60_000,
        () -> {
          assertThat(node.cluster.replicas().led()).noneMatch(led -> led.voters().size() == 1);
          return node.isReady() && cluster.isWhole(3);
        });
  }

  @ParameterizedTest
  @CsvSource({"3", "8"})
  void anOldDiskWithItsOldSettingsLeadsNothingBesideRunningPeers(int grownTo) {
    TestNode node = cluster.plan(1).startAll().node("n1");
    cluster.run(2_000);
    MemoryDisk old = node.disk.copy();
    BootstrapSettings oldSettings = node.bootstrap;
    restartWithSeeds(node, "n1:1", "n2:1");
    cluster.plan(grownTo - 1).startAll();
    cluster.await("every group has three voters", 60_000, () -> cluster.isWhole(3));
    node.kill();
    cluster.run(3_000);

    node.disk = old;
    node.bootstrap = oldSettings;
    node.start();

    cluster.await(
        "it has caught up",
        60_000,
        () -> {
          assertThat(node.cluster.replicas().led()).noneMatch(led -> led.voters().size() == 1);
          return node.isReady() && cluster.isWhole(3);
        });
  }

  /** What has become of the node that was alone, by the time that its old machine comes back. */
  enum Fate {
    DOWN,
    DRAINED,
    REMOVED,
    REPLACED
  }

  @ParameterizedTest
  @EnumSource(Fate.class)
  void anOldMachineLeadsNothingWhateverHasBecomeOfItsNode(Fate fate) {
    TestNode old = rollBackFirstOfEight(fate);
    old.start();

    for (int step = 0; step < 300; step++) {
      cluster.run(100);
      assertThat(old.cluster.replicas().led()).noneMatch(led -> led.voters().size() == 1);
    }
  }

  @ParameterizedTest
  @EnumSource(Fate.class)
  void anOldMachineThatWasCutOffStopsOnceItIsReached(Fate fate) {
    TestNode old = rollBackFirstOfEight(fate);
    cluster.cutOff.add(old);
    old.start();
    cluster.await("it goes on alone", 5_000, old::isReady);

    cluster.cutOff.clear();

    assertThatThrownBy(() -> cluster.run(2_000)).isInstanceOf(DisplacedException.class);
  }

  @Test
  void anImageOfTheLastReleaseTakesItsOldestMemberForOnceAlone() {
    TestNode first = cluster.plan(1).startAll().node("n1");
    restartWithSeeds(first, "n1:1", "n2:1");
    cluster.plan(2).startAll().await("it has grown", 20_000, () -> cluster.isWhole(3));
    cluster.run(2_000);

    assertThat(piecesOf(asStoredByTheLastRelease(first)).getFirst())
        .containsPattern("\"onceAlone\":\\[\\{\"id\":" + first.id());
  }

  private static StateMachine asStoredByTheLastRelease(TestNode node) {
    return DirectoryState.factory()
        .restore(
            Bounds.ALL,
            piecesOf(node.host.machine(Groups.DIRECTORY)).stream()
                .map(piece -> piece.replace("onceAlone", "unknown").getBytes(UTF_8))
                .iterator());
  }

  private static List<String> piecesOf(StateMachine directory) {
    List<String> pieces = new ArrayList<>();
    directory.freeze().encode(piece -> pieces.add(new String(piece, UTF_8)));
    return pieces;
  }

  private TestNode rollBackFirstOfEight(Fate fate) {
    TestNode first = cluster.plan(1).startAll().node("n1");
    cluster.run(2_000);
    MemoryDisk oldDisk = first.disk.copy();
    BootstrapSettings oldSettings = first.bootstrap;
    restartWithSeeds(first, "n1:1", "n2:1");
    TestNode second = cluster.plan(7).startAll().node("n2");
    cluster.await("every group has three voters", 60_000, () -> cluster.isWhole(3));
    if (fate == Fate.REPLACED) {
      first.wipe();
      cluster.startAll().run(20_000);
    } else if (fate != Fate.DOWN) {
      cluster.admin(second, new AdminRequest.Drain("n1", false), AdminReply.Done.class);
      cluster.await("it is drained", 60_000, () -> first.cluster.replicas().all().isEmpty());
      cluster.run(10_000);
    }
    if (fate == Fate.REMOVED) {
      cluster.admin(second, new AdminRequest.Remove("n1"), AdminReply.Done.class);
    }
    first.kill();
    List<TestNode> others = cluster.running();
    cluster.run(fate == Fate.DOWN ? 0 : 60_000);
    others.forEach(TestNode::kill);
    others.forEach(TestNode::start);
    cluster.run(10_000);
    first.disk = oldDisk;
    first.bootstrap = oldSettings;
    return first;
  }

  @Test
  void anOldDiskDoesNotLeadARangeThatHasMovedToTheSecondNode() {
    TestNode first = cluster.plan(1).startAll().node("n1");
    MemoryDisk old = first.disk.copy();
    long range = cluster.ranges(null).getFirst().id();
    restartWithSeeds(first, "n1:1", "n2:1");
    cluster.plan(1).startAll();
    cluster.admin(
        first, new AdminRequest.Move(range, "n1", "n2", 0, false), AdminReply.Ranges.class);

    first.kill();
    first.disk = old;
    first.start();
    cluster.run(20_000);
    cluster.ask(first, new AdminRequest.Vouch("n1", range));
    cluster.run(10_000);
    assertThat(first.cluster.replicas().leads(range)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"n1,n2", "n2,n1"})
  void oneOfTwoWaitsForTheOtherOrAVouch(String restarted, String lost) {
    TestNode node = cluster.plan(2).startAll().node(restarted);
    cluster.run(2_000);
    cluster.nodes.forEach(TestNode::kill);
    cluster.startAll().run(2_000);

    cluster.node(lost).kill();
    node.kill();
    node.start();
    cluster.run(20_000);
    assertThat(node.cluster.replicas().led()).isEmpty();
    assertThat(
            cluster
                .admin(node, new AdminRequest.ReadStatus(), AdminReply.Health.class)
                .unavailable())
        .map(AdminReply.Wait::vouch)
        .contains(new AdminReply.Advice(restarted, false));

    cluster.admin(node, new AdminRequest.Vouch(restarted, null), AdminReply.Vouched.class);
    cluster.await("it leads", 5_000, () -> node.cluster.replicas().led().size() >= 4);
  }

  @ParameterizedTest
  @CsvSource({"true,false", "true,true", "false,true"})
  void aMemberThatMissedTheGrowthConfirmsNothing(boolean fromWhenAlone, boolean seedsNameAll) {
    TestNode first = cluster.plan(1).startAll().node("n1");
    cluster.run(2_000);
    MemoryDisk old = first.disk.copy();
    restartWithSeeds(first, "n1:1", "n2:1");
    cluster.plan(1).startAll().run(2_000);
    old = fromWhenAlone ? old : first.disk.copy();
    cluster.node("n2").kill();
    cluster.plan(2);
    List<TestNode> later = cluster.nodes.subList(2, 4);
    later.forEach(TestNode::start);
    cluster.await("every group has three voters", 120_000, () -> cluster.isWhole(3));
    first.kill();
    if (seedsNameAll) {
      first.bootstrap = new BootstrapSettings(List.of("n1:1", "n2:1", "n3:1", "n4:1"), 0, 3, 4);
    }
    first.disk = old;
    cluster.cutOff.addAll(later);
    first.start();
    cluster.node("n2").start();
    cluster.run(20_000);
    assertThat(first.cluster.replicas().led()).isEmpty();
    cluster.cutOff.clear();
    cluster.await("it has caught up", 60_000, () -> first.isReady() && cluster.isWhole(3));
  }

  @Test
  void aLoneNodeWaitsForEverySeedAndAdmitsNobodyMeanwhile() {
    TestNode first = cluster.plan(1).startAll().node("n1");
    cluster.run(2_000);
    restartWithSeeds(first, "n1:1", "n2:1", "n3:1");
    first.start();
    cluster.plan(2).node("n2").start();
    cluster.run(20_000);
    assertThat(first.isReady()).isFalse();
    assertThat(cluster.node("n2").cluster.id()).isZero();
    cluster.startAll().await("every group has three voters", 20_000, () -> cluster.isWhole(3));
  }

  @Test
  void noVouchRevivesAFolderThatWasLeftBehind() {
    TestNode original = cluster.plan(2).startAll().node("n2");
    cluster.run(2_000);
    original.kill();
    TestNode moved = new TestNode(cluster, original.name, original.bootstrap);
    moved.address = "moved:1";
    moved.disk = original.disk.copy();
    moved.start();
    cluster.admin(moved, new AdminRequest.Vouch("n2"), AdminReply.Vouched.class);
    cluster.await("it has moved", 30_000, moved::isReady);
    cluster.run(2_000);
    original.start();
    for (int tries = 0; tries < 2; tries++) {
      cluster.run(10_000);
      cluster.admin(original, new AdminRequest.Vouch("n2"), AdminReply.Failed.class);
      cluster.cutOff.add(original);
    }
    assertThat(original.cluster.replicas().led()).isEmpty();
  }

  private static void restartWithSeeds(TestNode node, String... seeds) {
    node.kill();
    node.bootstrap = new BootstrapSettings(List.of(seeds), 0, 3, 4);
  }
}
