package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder from a trial of only some nodes, whose witnesses may be gone. */
class PartialTrialTest extends TrialRig {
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

  /** Returns the second node's folder from a trial that was vouched for. */
  private Map<String, byte[]> tryOutWithout(TestNode absent) throws IOException {
    return runTrialWithout(absent).node(b.id).backUp();
  }
}
