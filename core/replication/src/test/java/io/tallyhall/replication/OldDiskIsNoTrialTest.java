package io.tallyhall.replication;

import static io.tallyhall.replication.TestCluster.RANGE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.platform.Peers;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old disks that must not pass for folders from a trial. */
class OldDiskIsNoTrialTest extends TrialRig {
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

  private boolean isWordOfTheThird(TestCluster.Packet packet) {
    return packet.topic() == Peers.Topic.DISK_WORD && packet.touches(c);
  }
}
