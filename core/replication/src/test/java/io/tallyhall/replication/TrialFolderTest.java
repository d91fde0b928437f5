package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Peers;
import io.tallyhall.raft.VouchOutcome;
import io.tallyhall.replication.host.ReplicaHost;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder that has run in a copy of the cluster, and old disks that must not pass for one. */
class TrialFolderTest {
  private static final int MANY_STARTS = 34;

  private final TestCluster cluster = new TestCluster();
  private final TestNode a = cluster.node(1);
  private final TestNode b = cluster.node(2);
  private final TestNode c = cluster.node(3);
  private final TestNode newcomer = cluster.node(4);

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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void snapshotsWithRestartsBetweenThemAreNoFork(boolean newestStartsLate) throws IOException {
    decideAndRest(0, 10);
    Map<String, byte[]> ofA = a.backUp();
    Map<String, byte[]> ofC = c.backUp();
    restartAll(10);
    b.kill();
    putBack(a, ofA);
    putBack(c, ofC);
    for (int start = 0; newestStartsLate && start < 3; start++) {
      cluster.run(5_000);
      List.of(a, c).forEach(TestNode::kill);
      List.of(a, c).forEach(TestNode::start);
    }
    b.start();

    decideAndRest(100, 110);
    cluster.assertFoundersComplete();
  }

  @Test
  void disksThatAreRolledBackOneAfterAnotherAreNoFork() throws IOException {
    decideAndRest(0, 10);
    Map<String, byte[]> ofA = a.backUp();
    Map<String, byte[]> ofC = c.backUp();
    restartAll(10);
    Map<String, byte[]> ofB = b.backUp();
    restartAll(20);

    putBack(a, ofA);
    decideAndRest(100, 110);
    putBack(c, ofC);
    decideAndRest(110, 120);
    putBack(b, ofB);
    decideAndRest(120, 130);
    cluster.assertFoundersComplete();
  }

  @Test
  void anOldDiskThatNamesAReplacedVoterIsExcusedOnceItHasRecovered() throws IOException {
    // The child keeps the replaced voter, as a range does until its snapshot has come.
    cluster.split(RANGE, 1_000);
    decideAndRest(0, 10);
    Map<String, byte[]> ofB = b.backUp();
    restartAll(10);
    replace(a);
    a.kill();
    decideAndRest(20, 30);
    Map<String, byte[]> ofC = c.backUp();
    putBack(c, ofC);
    decideAndRest(30, 40);
    putBack(b, ofB);
    cluster.await("recovery", () -> b.view(RANGE).waitsFor() == ReplicaView.Wait.NOTHING);
    cluster.run(10);

    List<TestNode> voters = List.of(b, c, newcomer);
    voters.forEach(TestNode::kill);
    c.restore(ofC);
    voters.forEach(TestNode::start);

    decideAndRest(40, 50);
    voters.forEach(cluster::assertComplete);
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
  void twoOldDisksOfFiveAreNoFork() throws IOException {
    for (long id : List.of(4L, 5L)) {
      cluster.lead(RANGE, host -> host.addLearner(RANGE, id));
      cluster.await("the learner", () -> a.host().hasCaughtUp(RANGE, id));
      cluster.lead(RANGE, host -> host.promote(RANGE, id));
    }
    decideAndRest(0, 10);
    Map<String, byte[]> ofC = c.backUp();
    restartAll(10);
    Map<String, byte[]> ofB = b.backUp();
    decideAndRest(20, 30);

    cluster.loses = packet -> packet.touches(c) && !packet.touches(b);
    putBack(c, ofC);
    cluster.run(2_000);
    putBack(b, ofB);
    cluster.run(1_000);
    cluster.heal();

    decideAndRest(100, 110);
    cluster.await("both recover", () -> !b.view(RANGE).damaged() && !c.view(RANGE).damaged());
    cluster.assertFoundersComplete();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterATrialOfTwoItWaitsThoughNoQuorumOutranksIt(boolean othersRestart) throws IOException {
    decideAndRest(0, 10);
    b.kill();
    Map<String, byte[]> trial = tryOutWithout(c);
    decideAndRest(10, 50);
    List<TestNode> restarted = othersRestart ? List.of(a, c) : List.of();
    restarted.forEach(TestNode::kill);
    putBack(b, trial);
    restarted.forEach(TestNode::start);

    assertThatItWaitsForAChoiceBeside(a, c);
    b.kill();
    cluster.run(2_000);
    restarted.forEach(node -> node.host().vouch(RANGE, List.of(b.id)));
    cluster.add(50, 60);
    List.of(a, c).forEach(cluster::assertComplete);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itWaitsIfItsPartnerInTheTrialHasNotRunSince(boolean realNodeRestarted) throws IOException {
    decideAndRest(0, 10);
    c.kill();
    Map<String, byte[]> trial = tryOutWithout(a);
    decideAndRest(10, 50);
    if (realNodeRestarted) {
      b.killLeavingItsNote();
      b.start();
      decideAndRest(50, 60);
    }
    putBack(b, trial);
    c.start();

    assertThatItWaitsForAChoiceBeside(a);
  }

  @Test
  void aPartnerThatHasTakenItselfForOldStillCounts() throws IOException {
    decideAndRest(0, 10);
    c.kill();
    Map<String, byte[]> trial = tryOutWithout(a);
    decideAndRest(10, 50);
    a.kill();
    putBack(b, trial);
    c.start();
    cluster.run(3_000);
    b.kill();
    a.start();
    cluster.run(3_000);
    b.start();

    assertThatItWaitsForAChoiceBeside(a);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itWaitsOnceItsPartnerInTheTrialHasBeenReplaced(boolean partnerRunsOn) throws IOException {
    decideAndRest(0, 10);
    b.kill();
    Map<String, byte[]> trial = tryOutWithout(c);
    decideAndRest(10, 50);
    // So that no log shows the fork by its term.
    for (int election = 0; election < 2; election++) {
      cluster.isolate(a);
      cluster.run(5_000);
      cluster.heal();
      cluster.awaitLeader(RANGE);
    }
    replace(a);
    if (!partnerRunsOn) {
      a.kill();
    }
    decideAndRest(50, 300);
    putBack(b, trial);

    for (int start = 0; start < 3; start++) {
      cluster.run(10_000);
      assertThat(b.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.RIVALS);
      assertThat(b.view(RANGE).unheard()).contains(c.id);
      b.kill();
      b.start();
    }
  }

  @Test
  void itWaitsIfOnlyItsOwnNodeWentAnotherWayAndItsPartnerHasBeenRemoved() throws IOException {
    decideAndRest(0, 10);
    a.kill();
    Map<String, byte[]> trial = tryOutWithout(c);
    decideAndRest(10, 50);
    cluster.lead(RANGE, host -> host.remove(RANGE, a.id));
    decideAndRest(50, 60);
    putBack(b, trial);
    cluster.run(10_000);

    assertThatItWaitsForAChoiceBeside(c);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itIsKeptOutIfAQuorumKnewItsNodeOnAnotherBranch(boolean partnerIsReplaced)
      throws IOException {
    decideAndRest(0, 10);
    Map<String, byte[]> oldOfA = a.backUp();
    Map<String, byte[]> trial = tryOutWithout(c);
    decideAndRest(10, 50);
    if (partnerIsReplaced) {
      replace(a);
      a.kill();
    } else {
      putBack(a, oldOfA);
    }
    decideAndRest(50, 300);
    putBack(b, trial);

    assertThatItWaitsForAChoiceBeside(partnerIsReplaced ? newcomer : a, c);
  }

  @Test
  void itIsKeptOutThoughItsPartnerHasLostItsDiskAndAllThatItKnew() throws IOException {
    decideAndRest(0, 10);
    Map<String, byte[]> trial = tryOutWithout(c);
    restartAll(10);
    restartAll(20);
    Map<String, byte[]> damaged = a.backUp();
    damaged.keySet().removeIf(name -> name.startsWith("log") || name.startsWith("checkpoint"));
    putBack(a, damaged);
    decideAndRest(30, 300);
    putBack(b, trial);

    assertThatItWaitsForAChoiceBeside(a, c);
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aVouchDoesNotOutweighWhatAPeerRemembersOfTheLostNode(boolean isFromTrial)
      throws IOException {
    decideAndRest(0, 10);
    b.kill();
    Map<String, byte[]> trial = tryOutWithout(c);
    decideAndRest(10, 50);
    List.of(a, c).forEach(TestNode::kill);
    putBack(b, isFromTrial ? trial : b.backUp());
    c.start();
    cluster.run(2_000);
    List.of(b, c).forEach(node -> node.host().vouch(RANGE, List.of(a.id)));
    cluster.run(10_000);

    if (isFromTrial) {
      assertThat(cluster.serving(RANGE)).isEmpty();
      assertThatItWaitsForAChoiceBeside(c);
    } else {
      cluster.add(50, 60);
      List.of(b, c).forEach(cluster::assertComplete);
    }
  }

  @Test
  void bothOfAPairWaitUntilTheRightFolderIsBack() throws IOException {
    cluster.lead(RANGE, host -> host.remove(RANGE, c.id));
    decideAndRest(0, 10);
    c.kill();
    Map<String, byte[]> trial = tryOutWithout(c);
    b.kill();
    b.start();
    decideAndRest(10, 50);
    List.of(a, b).forEach(TestNode::kill);
    Map<String, byte[]> real = b.backUp();
    putBack(b, trial);
    a.start();
    assertThatItWaitsForAChoiceBeside(a);
    assertThat(a.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.RIVALS);

    putBack(b, real);

    cluster.add(50, 60);
    List.of(a, b).forEach(cluster::assertComplete);
  }

  @Test
  void aDiskThatWasSetAsideBeforeItsLastStampWasHeardIsMerelyOld() throws IOException {
    decideAndRest(0, 10);
    Map<String, byte[]> older = b.backUp();
    decideAndRest(10, 20);
    cluster.loses = packet -> packet.topic() == Peers.Topic.DISK_WORD && packet.touches(b);
    decideAndRest(20, 30);
    b.kill();
    Map<String, byte[]> setAside = b.backUp();
    cluster.heal();
    putBack(b, older);
    decideAndRest(30, 40);

    cluster.founders().forEach(TestNode::kill);
    putBack(b, setAside);
    List.of(a, c).forEach(TestNode::start);

    decideAndRest(40, 50);
    cluster.assertFoundersComplete();
  }

  @Test
  void aCopyThatRanBeforeAnyPeerAnsweredMakesNoLaterCopyAFork() throws IOException {
    Map<String, byte[]> earliest = b.backUp();
    decideAndRest(0, 10);
    Map<String, byte[]> later = b.backUp();
    cluster.loses = packet -> packet.topic() == Peers.Topic.DISK_WORD && packet.to() == b.id;
    putBack(b, earliest);
    decideAndRest(10, 20);
    cluster.heal();
    decideAndRest(20, 30);

    List.of(a, c).forEach(TestNode::kill);
    putBack(b, later);
    List.of(a, c).forEach(TestNode::start);

    decideAndRest(30, 40);
    cluster.assertFoundersComplete();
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
  void theOnlyWitnessOfAnOldDisksLostRunGoesOn(boolean allRestart) throws IOException {
    loseARunThatOnlyTheFirstNodeSaw(this::isWordOfTheThird, List.of(b));
    List<TestNode> restarted = allRestart ? List.of(b, c) : List.of();
    restarted.forEach(TestNode::kill);
    restarted.forEach(TestNode::start);

    a.start();
    cluster.run(10_000);

    assertThat(a.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.NOTHING);
    restartAll(30);
    cluster.assertFoundersComplete();
  }

  @Test
  void aWitnessThatRestartedUnseenGoesOn() throws IOException {
    loseARunThatOnlyTheFirstNodeSaw(this::isWordOfTheThird, List.of(a, b));

    a.start();
    cluster.run(10_000);

    assertThat(a.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.NOTHING);
    restartAll(30);
    cluster.assertFoundersComplete();
  }

  @Test
  void aLaterCopyGoesOnAfterItsNodeRejoinedOnAnEarlierOne() throws IOException {
    decideAndRest(0, 10);
    Map<String, byte[]> earlier = b.backUp();
    putBack(b, earlier);
    decideAndRest(10, 20);
    Map<String, byte[]> later = b.backUp();
    b.kill();
    cluster.lead(RANGE, host -> host.remove(RANGE, b.id));
    decideAndRest(20, 30);
    putBack(b, earlier);
    cluster.run(2_000);
    cluster.lead(RANGE, host -> host.addLearner(RANGE, b.id));
    cluster.run(2_000);
    cluster.lead(RANGE, host -> host.promote(RANGE, b.id));
    decideAndRest(30, 40);

    putBack(b, later);
    cluster.run(10_000);

    assertThat(b.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.NOTHING);
    cluster.add(40, 50);
    cluster.assertFoundersComplete();
  }

  @Test
  void theOnlyWitnessStaysOutIfDecisionsWereLostWithTheRun() throws IOException {
    loseARunThatOnlyTheFirstNodeSaw(packet -> packet.touches(c), List.of(b));
    decideAndRest(30, 35);

    a.start();
    cluster.run(10_000);

    assertThat(a.view(RANGE).waitsFor()).isNotEqualTo(ReplicaView.Wait.NOTHING);
  }

  @Test
  void twoFoldersFromATrialDoNotOutvoteTheWitnessOfTheirRealRuns() throws IOException {
    decideAndRest(0, 10);
    TestCluster trial = runTrialWithout(c);
    List.of(a, b).forEach(TestNode::kill);
    List.of(a, b).forEach(TestNode::start);
    decideAndRest(10, 12);

    cluster.founders().forEach(TestNode::kill);
    for (TestNode node : List.of(a, b)) {
      putBack(node, trial.node(node.id).backUp());
    }
    c.start();
    cluster.run(10_000);

    assertThat(c.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.RIVALS);
    assertThat(cluster.serving(RANGE)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoMemoriesOfALostNodeWithAnOldDiskAreNoTrial(boolean itRanAgainBesideAThird)
      throws IOException {
    loseARunThatOnlyTheFirstNodeSaw(this::isWordOfTheThird, List.of(b));
    c.kill();
    c.start();
    cluster.run(2_000);
    c.host().vouch(RANGE, List.of(a.id));
    decideAndRest(30, 40);
    if (itRanAgainBesideAThird) {
      cluster.lead(RANGE, host -> host.addLearner(RANGE, newcomer.id));
      cluster.run(2_000);
      putBack(b, b.backUp());
      cluster.run(2_000);
      b.host().vouch(RANGE, List.of(a.id));
      decideAndRest(40, 50);
    }
    List.of(b, c).forEach(TestNode::kill);

    List.of(a, c).forEach(TestNode::start);
    cluster.run(5_000);

    assertThat(c.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.PEERS);
    assertThat(c.view(RANGE).unheard()).containsExactly(b.id);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itWaitsIfNoPeerKnowsItsBranchThoughNoneCanSpeakOfItsPartner(boolean partnerWasRolledBack)
      throws IOException {
    decideAndRest(0, 10);
    Map<String, byte[]> trial = tryOutWithout(c);
    restartAll(10);
    if (partnerWasRolledBack) {
      Map<String, byte[]> old = a.backUp();
      decideAndRest(20, 30);
      putBack(a, old);
      decideAndRest(30, 40);
    }
    for (int start = 0; !partnerWasRolledBack && start < MANY_STARTS; start++) {
      putBack(a, a.backUp());
      decideAndRest(400 + start, 401 + start);
    }
    TestNode replaced = partnerWasRolledBack ? c : a;
    TestNode witness = partnerWasRolledBack ? a : c;
    replace(cluster, replaced, newcomer, witness);
    replaced.kill();
    decideAndRest(50, 300);
    putBack(b, trial);
    cluster.run(10_000);

    assertThatItWaitsForAChoiceBeside(witness, newcomer);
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

  private boolean isWordOfTheThird(TestCluster.Packet packet) {
    return packet.topic() == Peers.Topic.DISK_WORD && packet.touches(c);
  }

  private void loseARunThatOnlyTheFirstNodeSaw(
      Predicate<TestCluster.Packet> lostMeanwhile, List<TestNode> restarted) throws IOException {
    decideAndRest(0, 10);
    Map<String, byte[]> old = b.backUp();
    for (TestNode node : restarted) {
      node.killLeavingItsNote();
      cluster.loses = lostMeanwhile;
      node.start();
      cluster.run(2_000);
      node.host().vouch(RANGE, List.of(c.id));
    }
    decideAndRest(10, 20);
    a.kill();
    putBack(b, old);
    cluster.heal();
    cluster.run(2_000);
    b.host().vouch(RANGE, List.of(a.id));
    decideAndRest(20, 30);
  }

  private void assertThatItWaitsForAChoiceBeside(TestNode... rivals) {
    for (int start = 0; start < 2; start++) {
      if (start > 0) {
        b.kill();
        b.start();
      }
      cluster.run(10_000);
      assertThat(b.view(RANGE).waitsFor()).isEqualTo(ReplicaView.Wait.RIVALS);
      assertThat(b.view(RANGE).unheard())
          .containsExactlyInAnyOrderElementsOf(Stream.of(rivals).map(one -> one.id).toList());
    }
  }

  private static void replaceBothPeers(TestCluster cluster) {
    replace(cluster, cluster.node(1), cluster.node(4), cluster.node(3));
    cluster.run(2_000);
    cluster.node(1).kill();
    replace(cluster, cluster.node(3), cluster.node(5), cluster.node(4));
    cluster.run(2_000);
    cluster.node(3).kill();
  }

  private void replace(TestNode voter) {
    replace(cluster, voter, newcomer, c);
  }

  private static void replace(
      TestCluster cluster, TestNode voter, TestNode heir, TestNode nextLeader) {
    cluster.lead(RANGE, host -> host.addLearner(RANGE, heir.id));
    cluster.run(2_000);
    heir.host().vouch(RANGE, heir.view(RANGE).unheard());
    cluster.lead(RANGE, host -> host.swap(RANGE, heir.id, voter.id));
    cluster.run(2_000);
    if (cluster.awaitLeader(RANGE) == voter) {
      cluster.lead(RANGE, host -> host.transferLeadership(RANGE, nextLeader.id));
    }
    cluster.lead(RANGE, host -> host.remove(RANGE, voter.id));
  }

  /** Returns the second node's folder from a trial that was vouched for. */
  private Map<String, byte[]> tryOutWithout(TestNode absent) throws IOException {
    return runTrialWithout(absent).node(b.id).backUp();
  }

  private TestCluster runTrialWithout(TestNode absent) throws IOException {
    var trial = new TestCluster(2, ReplicationSettings.TINY);
    trial.run(10_000);
    trial.founders().forEach(TestNode::kill);
    List<TestNode> tried = trial.founders().stream().filter(one -> one.id != absent.id).toList();
    for (TestNode node : tried) {
      putBack(node, cluster.node(node.id).backUp());
    }
    trial.run(2_000);
    tried.forEach(node -> node.host().vouch(RANGE, List.of(absent.id)));
    trial.add(2_000, 2_005);
    trial.run(2_000);
    cluster.run(20_000);
    return trial;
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

  private TestCluster startTrial() throws IOException {
    var trial = new TestCluster(2, ReplicationSettings.TINY);
    trial.run(10_000);
    for (TestNode node : trial.founders()) {
      putBack(node, cluster.node(node.id).backUp());
    }
    return trial;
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

  private void restartAll(long nextKey) {
    cluster.founders().forEach(TestNode::kill);
    cluster.founders().forEach(TestNode::start);
    decideAndRest(nextKey, nextKey + 10);
  }

  private void decideAndRest(long first, long end) {
    cluster.run(2_000);
    cluster.add(first, end);
    cluster.run(2_000);
  }

  private static void putBack(TestNode node, Map<String, byte[]> files) throws IOException {
    node.kill();
    node.restore(files);
    node.start();
  }
}
