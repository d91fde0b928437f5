package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Peers;
import io.tallyhall.raft.VouchOutcome;
import io.tallyhall.replication.host.ReplicaHost;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder that has run in a copy of the cluster. */
class TrialFolderTest extends TrialRig {
  @ParameterizedTest
  @CsvSource({"5,0", "5,1", "5,2", "200,0", "200,1", "200,2"})
  void itIsKeptOutWhetherAheadOrBehindAndWhoeverRestartsWithIt(int trialKeys, int restartedPeers)
      throws IOException {
    Map<String, byte[]> trial = tryOutSnapshots(trialKeys);
    decideAndRest(10, 50);
    List<TestNode> restarted = List.of(a, c).subList(0, restartedPeers);
    restarted.forEach(TestNode::kill);
    putBack(b, trial);
    restarted.forEach(TestNode::start);

    assertThatItIsKeptOutAndTheOthersGoOn(restarted);
  }

  @Test
  void itKeepsItsDisputedReplicaThoughNodesThatLackThatGroupAgreeWithIt() throws IOException {
    Map<String, byte[]> trial = tryOutSnapshots(5);
    decideAndRest(10, 50);
    putBack(b, trial);

    for (int round = 0; round < 5; round++) {
      cluster.run(2_000);
      b.host().dropIfOlder(RANGE, 9, List.of(newcomer.id));
    }

    assertThatItIsKeptOutAndTheOthersGoOn(List.of());
  }

  @Test
  void itIsKeptOutEvenIfItsNodeNeverRanAgainAfterTheSnapshot() throws IOException {
    decideAndRest(0, 10);
    b.kill();
    Map<String, byte[]> trial = tryOutSnapshots(5);
    decideAndRest(10, 50);
    List.of(a, c).forEach(TestNode::kill);
    putBack(b, trial);
    List.of(a, c).forEach(TestNode::start);

    assertThatItIsKeptOutAndTheOthersGoOn(List.of(a, c));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void itIsKeptOutEvenIfTheClusterWasDownThroughoutTheTrial(int starts) throws IOException {
    decideAndRest(0, 10);
    b.kill();
    Map<String, byte[]> trial = tryOutWhileTheClusterIsDown(starts);
    List.of(a, c).forEach(TestNode::kill);
    putBack(b, trial);
    List.of(a, c).forEach(TestNode::start);

    assertThatItIsKeptOutAndTheOthersGoOn(List.of(a, c));
  }

  @Test
  void itIsNotElectedBeforeTheVerdictAndOutlastsNoneByRestarting() throws IOException {
    Map<String, byte[]> trial = tryOutSnapshots(200);
    decideAndRest(10, 50);
    a.kill();
    cluster.loses = packet -> packet.topic() == Peers.Topic.DISK_WORD && packet.touches(a);
    putBack(b, trial);
    a.start();
    for (int start = 0; start < 2; start++) {
      cluster.run(10_000);
      assertThat(cluster.serving(RANGE).orElse(a)).isNotSameAs(b);
      b.kill();
      b.start();
    }
    cluster.heal();

    assertThatItIsKeptOutAndTheOthersGoOn(List.of(a));
  }

  @Test
  void itTellsANewcomerOfNoRemovalInTheTrial() throws IOException {
    long child = cluster.split(RANGE, 5_000);
    decideAndRest(5_000, 5_010);
    TestCluster trial = startTrial();
    trial.add(2_000, 2_005);
    trial.add(6_000, 6_050);
    if (trial.awaitLeader(child).id == b.id) {
      trial.lead(child, host -> host.transferLeadership(child, a.id));
    }
    trial.lead(child, host -> host.remove(child, b.id));
    trial.await("the removal", () -> trial.node(b.id).host().view(child) == null);
    trial.run(2_000);
    cluster.run(20_000);
    decideAndRest(10, 50);
    Map<String, byte[]> real = b.backUp();
    putBack(b, trial.node(b.id).backUp());
    cluster.run(5_000);

    cluster.lead(child, host -> host.addLearner(child, newcomer.id));
    cluster.run(5_000);
    putBack(b, real);

    cluster.await(
        "the learner",
        () ->
            cluster
                .serving(child)
                .filter(it -> it.host().hasCaughtUp(child, newcomer.id))
                .isPresent());
    assertThat(newcomer.hasRecord(5_000)).isTrue();
  }

  @Test
  void itWaitsIfItHasForgottenWhereItPartedFromTheCluster() throws IOException {
    decideAndRest(0, 10);
    b.kill();
    Map<String, byte[]> trial = tryOutWhileTheClusterIsDown(MANY_STARTS);
    List.of(a, c).forEach(TestNode::kill);
    putBack(b, trial);
    List.of(a, c).forEach(TestNode::start);
    cluster.run(10_000);

    assertThatItWaitsForAChoiceBeside(a, c);
  }

  @Test
  void aFolderFromATrialOfAnInstantIsKeptOut() throws IOException {
    decideAndRest(0, 10);
    TestCluster trial = startTrial();
    trial.add(2_000, 2_003);
    trial.run(10);
    restartAll(10);

    putBack(b, trial.node(b.id).backUp());

    assertThatItIsKeptOutAndTheOthersGoOn(List.of());
  }

  @ParameterizedTest
  @CsvSource({"1,false", "2,false", "3,false", "1,true", "2,true", "3,true"})
  void itLosesTheUncommittedFirstEntryOfATrialAndRejoins(long id, boolean clusterRestarted)
      throws IOException {
    decideAndRest(0, 10);
    TestCluster trial = startTrial();
    ReplicaHost tried = trial.node(id).host();
    long copiedIndex = tried.progress(RANGE).lastIndex();
    trial.await("an entry", () -> tried.progress(RANGE).lastIndex() > copiedIndex);
    trial.run(1);
    if (clusterRestarted) {
      restartAll(10);
    }
    decideAndRest(20, 30);

    cluster.founders().forEach(TestNode::kill);
    cluster.node(id).restore(trial.node(id).backUp());
    cluster.founders().forEach(TestNode::start);

    cluster.run(5_000);

    assertThat(cluster.founders())
        .allMatch(node -> node.view(RANGE).waitsFor() == ReplicaView.Wait.NOTHING);
    restartAll(30);
    cluster.assertFoundersComplete();
  }

  @Test
  void itIsKeptOutThoughItJoinedTheTrialOnlyForAnInstant() throws IOException {
    decideAndRest(0, 10);
    TestCluster trial = startTrial();
    TestNode late = trial.node(b.id);
    late.kill();
    trial.run(2_000);
    List.of(a, c).forEach(node -> trial.node(node.id).host().vouch(RANGE, List.of(b.id)));
    trial.add(2_000, 2_003);
    late.start();
    trial.await("a key of the trial", () -> late.hasRecord(2_000L));
    trial.run(1);
    restartAll(10);

    putBack(b, late.backUp());

    assertThatItIsKeptOutAndTheOthersGoOn(List.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noRealReplicaIsDroppedBecauseATrialRemovedItsNode(boolean realNodeRanAgain)
      throws IOException {
    decideAndRest(0, 10);
    if (!realNodeRanAgain) {
      b.kill();
    }
    TestCluster trial = startTrial();
    replaceBothPeers(trial);
    // Those identities are only the trial's.
    List.of(newcomer, cluster.node(5)).forEach(TestNode::kill);
    trial.run(5_000);
    trial.add(2_000, 2_005);
    trial.run(2_000);
    decideAndRest(10, 12);

    a.killLeavingItsNote();
    putBack(b, trial.node(b.id).backUp());
    a.start();
    cluster.run(10_000);

    assertThat(List.of(a, c)).allMatch(node -> node.host().view(RANGE) != null);
    b.kill();
    putBack(a, a.backUp());
    cluster.run(2_000);
    a.host().vouch(RANGE, List.of(b.id));
    cluster.add(50, 60);
    List.of(a, c).forEach(cluster::assertComplete);
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "2,false", "0,true", "1,true", "2,true"})
  void itIsKeptOutOnceAllItsPeersHaveBeenReplaced(int restarts, boolean wasDownMeanwhile)
      throws IOException {
    Map<String, byte[]> trial = tryOutSnapshots(5);
    decideAndRest(10, 50);
    for (int restart = 0; restart < restarts; restart++) {
      restartAll(400 + 10 * restart);
    }
    if (wasDownMeanwhile) {
      b.kill();
    }
    replaceBothPeers(cluster);
    decideAndRest(50, 300);
    putBack(b, trial);

    assertThatItWaitsForAChoiceBeside(newcomer, cluster.node(5));
  }

  @Test
  void itIsKeptOutOnceAllThatRememberItsTimeAreGone() throws IOException {
    Map<String, byte[]> trial = tryOutSnapshots(5);
    for (int restart = 0; restart < MANY_STARTS; restart++) {
      restartAll(400 + 10 * restart);
    }
    replaceBothPeers(cluster);
    decideAndRest(50, 300);
    putBack(b, trial);

    assertThatItWaitsForAChoiceBeside(newcomer, cluster.node(5));
  }

  private static void replaceBothPeers(TestCluster cluster) {
    replace(cluster, cluster.node(1), cluster.node(4), cluster.node(3));
    cluster.run(2_000);
    cluster.node(1).kill();
    replace(cluster, cluster.node(3), cluster.node(5), cluster.node(4));
    cluster.run(2_000);
    cluster.node(3).kill();
  }

  private void assertThatItIsKeptOutAndTheOthersGoOn(List<TestNode> restarted) {
    assertThatItWaitsForAChoiceBeside(a, c);
    b.cutPower();
    cluster.run(2_000);
    for (TestNode node : restarted) {
      assertThat(node.host().vouch(RANGE, List.of(b.id))).isEqualTo(VouchOutcome.ACCEPTED);
    }
    cluster.add(50, 60);
    List.of(a, c).forEach(cluster::assertComplete);
    assertThat(List.of(a, c)).noneMatch(node -> node.hasRecord(2_000L));
  }

  /** Returns the second node's folder from the trial. Time passes for the real cluster too. */
  private Map<String, byte[]> tryOutSnapshots(int keys) throws IOException {
    decideAndRest(1_000, 1_010);
    TestCluster trial = startTrial();
    trial.add(2_000, 2_000 + keys);
    trial.run(2_000);
    cluster.run(20_000);
    return trial.node(b.id).backUp();
  }

  /** The trial's clocks are ahead, so all that the cluster decides comes before it. */
  private Map<String, byte[]> tryOutWhileTheClusterIsDown(int starts) throws IOException {
    var trial = new TestCluster(2, ReplicationSettings.TINY);
    trial.run(60_000);
    for (TestNode node : trial.founders()) {
      putBack(node, cluster.node(node.id).backUp());
    }
    for (int start = 0; start < starts; start++) {
      trial.founders().forEach(TestNode::kill);
      trial.founders().forEach(TestNode::start);
      trial.run(5_000);
    }
    decideAndRest(10, 50);
    return trial.node(b.id).backUp();
  }
}
