package io.tallyhall.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Status;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminReply.Done;
import io.tallyhall.cluster.admin.AdminReply.Failed;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.membership.BootstrapSettings;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.placement.Move;
import io.tallyhall.cluster.routes.ClusterKind;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.platform.fake.MemoryNotes;
import io.tallyhall.storage.PieceFile;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A cluster is single or replicated for life, and only in a single one is an only voter trusted.
 */
class ClusterKindTest {
  private static final AdminRequest EXISTING =
      new AdminRequest.Init(ClusterKind.SINGLE, true, false);
  private static final String EARLIER_RELEASE = "null";
  private static final String REPLICATED = "\"REPLICATED\"";

  private final TestCluster cluster = new TestCluster();

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSingleClusterAdmitsNobody(int size) {
    TestNode joiner = cluster.plan(size).startAll().plan(1).nodes.getLast();
    joiner.start();
    cluster.run(60_000);

    assertThat(joiner.cluster.id()).isZero();
    assertThat(cluster.admin(joiner, new AdminRequest.ListNodes(), Failed.class).message())
        .contains("is single", "backup");
  }

  @Test
  void aPairMovesNothingWhoeverAsks() {
    TestNode first = cluster.plan(2).startAll().node("n1");
    TestNode second = cluster.node("n2");
    long range = first.cluster.replicas().led().getLast().group();

    for (AdminRequest request :
        List.of(new AdminRequest.Move(range, "n1", "n2", 0), new AdminRequest.Drain("n1", false))) {
      assertThat(cluster.admin(second, request, Failed.class).message())
          .contains("moves no replica");
    }
    // As a node of release 0.5.0 asks.
    var step = new RpcMethod<>("move", Step.class, RpcMethod.Nothing.class);
    var asked = new Step(new Move(1, range, first.id(), second.id(), true), 1, List.of());
    for (int repeat = 0; repeat < 100; repeat++) {
      second.input(() -> second.cluster.base().rpc.call(first.id(), step, asked, 500, _ -> {}));
      cluster.run(50);
    }

    assertThat(first.host.view(range).voters()).containsExactly(first.id());
    assertThat(cluster.isWhole(1)).isTrue();
  }

  private record Step(Move move, int votersToKeep, List<Long> destination) {}

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSingleClusterRestartsUnaided(int size) {
    cluster.plan(size).startAll().nodes.forEach(TestNode::kill);

    assertThat(cluster.startAll().isWhole(1)).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"n1,n2", "n2,n1"})
  void oneOfTwoWaitsForTheOtherOrAVouch(String restarted, String lost) {
    TestNode node = cluster.plan(2).startAll().node(restarted);
    cluster.run(2_000);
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

    vouchFor(node);
  }

  @Test
  void theLastOfTwoDoesNotWaitForOneThatWasRemoved() {
    TestNode node = cluster.plan(2).startAll().directoryLeader();
    TestNode other =
        cluster.nodes.stream().filter(each -> !each.equals(node)).findAny().orElseThrow();
    other.kill();
    cluster.run(10_000);
    cluster.admin(node, new AdminRequest.Remove(other.name), Done.class);
    cluster.run(2_000);

    node.kill();
    node.start();

    cluster.await("it leads", 5_000, () -> node.cluster.replicas().led().size() == 5);
  }

  @ParameterizedTest
  @ValueSource(strings = {"n1", "n2"})
  void noVouchRevivesAFolderThatWasLeftBehind(String name) {
    TestNode original = cluster.plan(2).startAll().node(name);
    cluster.run(2_000);
    original.kill();
    TestNode moved = new TestNode(cluster, original.name, original.bootstrap);
    moved.address = "moved:1";
    moved.disk = original.disk.copy();
    moved.start();
    cluster.run(5_000);
    cluster.admin(moved, new AdminRequest.Vouch(name), AdminReply.Vouched.class);
    cluster.await("it has moved", 30_000, moved::isReady);
    cluster.run(2_000);

    original.start();

    for (int tries = 0; tries < 2; tries++) {
      cluster.run(10_000);
      cluster.admin(original, new AdminRequest.Vouch(name), Failed.class);
      cluster.cutOff.add(original);
    }
    assertThat(original.cluster.replicas().led()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aStoredClusterOfOneReplicaOpensAfterOneInitOnEachNode(int size) throws IOException {
    cluster.plan(size).startAll().run(2_000);
    List<Long> groups = groupIds();
    for (TestNode node : cluster.nodes) {
      restartAs(EARLIER_RELEASE, node);
    }
    TestNode first = cluster.node("n1");
    cluster.run(60_000);
    assertThat(
            cluster
                .admin(first, new AdminRequest.ReadStatus(), AdminReply.Health.class)
                .unavailable())
        .isNotEmpty()
        .allMatch(wait -> wait.waitsFor().contains("init --existing") && wait.vouch() == null);
    cluster.admin(first, new AdminRequest.Vouch("n1"), AdminReply.class);
    cluster.run(5_000);
    assertThat(cluster.groups()).isEmpty();

    for (TestNode node : cluster.nodes) {
      cluster.admin(node, EXISTING, Done.class);
      cluster.run(5_000);
    }
    cluster.startAll().nodes.forEach(TestNode::kill);

    assertThat(cluster.startAll().isWhole(1)).isTrue();
    assertThat(groupIds()).isEqualTo(groups);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void noInitOpensAFolderThatItsNoteOrItsSeedsShowToBeOld(boolean byItsNote) throws IOException {
    TestNode first = cluster.plan(1).node("n1");
    first.notes = byItsNote ? new MemoryNotes() : null;
    cluster.startAll().run(2_000);
    MemoryDisk old = first.disk.copy();
    setKind(old, EARLIER_RELEASE);
    first.kill();
    cluster.startAll().run(2_000);
    first.kill();
    first.disk = old;
    first.bootstrap =
        new BootstrapSettings(byItsNote ? List.of() : List.of("n1:1", "n2:1", "n3:1"), 1, 3, 4);
    first.start();
    cluster.run(10_000);

    assertThat(
            cluster
                .admin(first, new AdminRequest.ReadStatus(), AdminReply.Health.class)
                .unavailable())
        .isNotEmpty()
        .noneMatch(wait -> wait.waitsFor().contains("init"));
    assertThat(cluster.admin(first, EXISTING, Failed.class).message()).contains("old copy");
    assertNeverLeadsAlone(first, 5_000);
  }

  @Test
  void aStoredClusterOfThreeNeedsNoInitAndBecomesReplicated() throws IOException {
    for (TestNode node : cluster.plan(3).startAll().nodes) {
      restartAs(EARLIER_RELEASE, node);
    }
    TestNode first = cluster.node("n1");
    assertThat(cluster.admin(first, EXISTING, Failed.class).status()).isEqualTo(Status.CONFLICT);

    cluster.startAll().plan(1).startAll().run(2_000);

    assertThat(nodeFile(first)).contains(REPLICATED);
  }

  @Test
  void aReplicatedClusterThatIsDownToOneNodeIsNotSingle() throws IOException {
    TestNode only = cluster.plan(1).startAll().node("n1");
    restartAs(REPLICATED, only);
    assertThat(cluster.admin(only, EXISTING, Failed.class).status()).isEqualTo(Status.CONFLICT);

    for (int start = 0; start < 2; start++) {
      cluster.run(60_000);
      assertThat(cluster.groups()).isEmpty();
      vouchFor(only);
      only.kill();
      only.start();
    }
  }

  @Test
  void aMoveLeavesNoRangeOfAReplicatedClusterWithOneVoter() throws IOException {
    TestNode first = cluster.plan(1).startAll().node("n1");
    restartAs(REPLICATED, first);
    vouchFor(first);
    TestNode second = cluster.plan(1).node("n2");
    second.start();
    cluster.await("it is listed", 5_000, () -> second.cluster.load().open());
    for (long group : groupIds()) {
      cluster.ask(first, new AdminRequest.Move(group, "n1", "n2", 0));
    }
    cluster.run(30_000);

    assertThat(cluster.isWhole(2)).isTrue();
    assertThat(cluster.admin(second, new AdminRequest.Drain("n1", false), Failed.class).message())
        .contains("for 3 replicas");
  }

  /** What has become of a node, by the time that its old machine comes back. */
  enum Fate {
    DOWN,
    DRAINED,
    REMOVED,
    REPLACED
  }

  @ParameterizedTest
  @EnumSource(Fate.class)
  void aMachineFromBeforeGrowthOnAnEarlierReleaseLeadsNothing(Fate fate) throws IOException {
    TestNode first = cluster.plan(1).startAll().node("n1");
    MemoryDisk old = growKeepingADisk(first, EARLIER_RELEASE, 5);
    TestNode other = cluster.node("n2");
    if (fate == Fate.DRAINED || fate == Fate.REMOVED) {
      cluster.admin(other, new AdminRequest.Drain("n1", false), Done.class);
      cluster.await("it is drained", 60_000, () -> first.cluster.replicas().all().isEmpty());
    } else if (fate == Fate.REPLACED) {
      first.wipe();
      first.bootstrap = new BootstrapSettings(List.of("n2:1"), 0, 3, 4);
      cluster.startAll();
    }
    first.kill();
    cluster.run(10_000);
    if (fate == Fate.REMOVED) {
      cluster.admin(other, new AdminRequest.Remove("n1"), Done.class);
    }

    first.disk = old;
    first.bootstrap = new BootstrapSettings(List.of(), 1, 3, 4);
    cluster.cutOff.add(first);
    first.start();
    assertNeverLeadsAlone(first, 30_000);
    cluster.cutOff.clear();
    assertNeverLeadsAlone(first, 30_000);
  }

  @ParameterizedTest
  @CsvSource({"1,3,n1,true", "1,8,n1,false", "2,3,n1,false", "2,3,n2,true", "2,8,n2,false"})
  void anOnlyVotersOldDiskLeadsNothingUntilItHasCaughtUp(
      int size, int grownTo, String name, boolean isOfAnEarlierRelease) throws IOException {
    cluster.seeds = 1;
    TestNode node = cluster.plan(size).startAll().node(name);
    MemoryDisk old =
        growKeepingADisk(node, isOfAnEarlierRelease ? EARLIER_RELEASE : REPLICATED, grownTo);
    node.kill();
    node.disk = old;
    cluster.cutOff.add(node);
    node.start();
    assertNeverLeadsAlone(node, 20_000);

    cluster.cutOff.clear();
    assertNeverLeadsAlone(node, 2_000);
    assertThat(cluster.admin(node, EXISTING, Failed.class).status()).isEqualTo(Status.CONFLICT);
    assertNeverLeadsAlone(node, 20_000);
    cluster.await("it has caught up", 60_000, () -> node.isReady() && cluster.isWhole(3));
  }

  @ParameterizedTest
  @CsvSource({"n1,0", "n1,200", "n1,1000", "n3,200", "n3,1000"})
  void aLogThatIsCutBeforeTheGrowthIsRebuiltFromPeers(String name, int rottenByte)
      throws IOException {
    growKeepingADisk(cluster.plan(1).startAll().node("n1"), EARLIER_RELEASE, 3);
    TestNode node = cluster.node(name);
    node.kill();
    node.disk.rot("log-0000000000000001", rottenByte);

    node.start();

    assertNeverLeadsAlone(node, 20_000);
    cluster.await("it has caught up", 40_000, () -> node.isReady() && cluster.isWhole(3));
  }

  /** Grows the cluster as earlier releases did. Returns that node's disk from before. */
  private MemoryDisk growKeepingADisk(TestNode node, String kindOnDisk, int size)
      throws IOException {
    cluster.run(2_000);
    MemoryDisk old = node.disk.copy();
    setKind(old, kindOnDisk);
    for (TestNode each : cluster.nodes) {
      restartAs(REPLICATED, each);
    }
    cluster.nodes.forEach(this::vouchFor);
    cluster.plan(size - cluster.nodes.size()).startAll();
    cluster.await("every group has three voters", 60_000, () -> cluster.isWhole(3));
    cluster.run(3_000);
    return old;
  }

  private void vouchFor(TestNode node) {
    cluster.run(2_000);
    cluster.admin(node, new AdminRequest.Vouch(node.name), AdminReply.Vouched.class);
    cluster.await(node.name + " leads", 10_000, () -> !node.cluster.replicas().led().isEmpty());
  }

  private void assertNeverLeadsAlone(TestNode node, long millis) {
    for (long passed = 0; passed < millis; passed += 20) {
      cluster.run(20);
      assertThat(node.cluster.replicas().led()).noneMatch(led -> led.voters().size() == 1);
    }
  }

  private List<Long> groupIds() {
    return cluster.groups().stream().map(RangeDescriptor::group).sorted().toList();
  }

  private static void restartAs(String kind, TestNode node) throws IOException {
    node.kill();
    setKind(node.disk, kind);
    node.start();
  }

  private static void setKind(MemoryDisk disk, String kind) throws IOException {
    for (String file : List.of("node-1", "node-2", "charter")) {
      for (byte[] piece : PieceFile.read(disk, file).orElse(List.of())) {
        String json =
            new String(piece, UTF_8).replaceFirst("\"kind\":\"\\w+\"", "\"kind\":" + kind);
        PieceFile.write(disk, file, json.getBytes(UTF_8));
      }
    }
  }

  private static String nodeFile(TestNode node) throws IOException {
    return new String(PieceFile.read(node.disk, "node-1").orElseThrow().getFirst(), UTF_8);
  }
}
