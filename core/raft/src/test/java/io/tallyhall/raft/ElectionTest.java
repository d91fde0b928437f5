package io.tallyhall.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.raft.Message.VoteReply;
import io.tallyhall.raft.Message.VoteRequest;
import io.tallyhall.raft.TestGroup.Envelope;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are virtual, with a millisecond for each hop and each sync. */
class ElectionTest {
  private static final int SEEDS = 300;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void resetConnectionsGiveANewLeaderQuickly(int voters) {
    int splitVotes = 0;
    for (int seed = 1; seed <= SEEDS; seed++) {
      TestGroup group = withCrashedLeader(voters, seed);
      for (TestNode node : group.nodes) {
        group.after(group.random.nextInt(5), () -> node.act(raft -> raft.peerLost(1)));
      }

      assertThat(group.await(() -> group.leader().isPresent())).as("seed " + seed).isLessThan(300);
      splitVotes += group.awaitLeader().raft().term() > Terms.nextElection(1) ? 1 : 0;
    }
    // Four survivors can tie when two pre-votes cross; the next round settles it.
    assertThat(splitVotes).isLessThanOrEqualTo(voters == 3 ? 0 : SEEDS / 100);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aSilentLeaderIsReplacedWithinASecondAndAHalf(int voters) {
    for (int seed = 1; seed <= SEEDS; seed++) {
      TestGroup group = withCrashedLeader(voters, seed);

      assertThat(group.await(() -> group.leader().isPresent())).as("seed " + seed).isLessThan(1500);
    }
  }

  @Test
  void aFollowerThatAloneLostTheLeaderDoesNotDeposeIt() {
    var group = new TestGroup(3);
    group.blocked = envelope -> envelope.from() + envelope.to() == 1 + 3;
    group.node(3).act(raft -> raft.peerLost(1));
    group.run(5_000);

    group.heal();
    group.run(500);

    assertThat(group.raft(1).servingTerm()).isEqualTo(1);
    assertThat(group.raft(3).leader()).isEqualTo(1);
  }

  @Test
  void aLeaderThatSendsButCannotHearStepsAside() {
    var group = new TestGroup(3);
    group.blocked = envelope -> envelope.to() == 1;

    group.run(2_500);

    assertThat(group.raft(1).servingTerm()).isZero();
    assertThat(group.leader()).isPresent();
  }

  @Test
  void aLeaderThatResignsLetsAnotherWin() {
    var group = new TestGroup(3);

    group.node(1).act(Raft::resign);

    assertThat(group.awaitLeader().id).isNotEqualTo(1);
  }

  @Test
  void disksSlowerThanAnElectionStillElect() {
    TestGroup group = withCrashedLeader(3, 1);
    group.nodes.forEach(node -> node.syncMillis = 700);

    assertThat(group.awaitLeader().raft().term()).isEqualTo(Terms.nextElection(1));
  }

  @Test
  void aLongElectionDoesNotHideThatItsWinnerCommitsNothing() {
    TestGroup group = withCrashedLeader(3, 1);
    group.isolate(2);
    group.run(5_000);
    group.blocked = envelope -> envelope.message() instanceof Message.Append;
    group.await(() -> group.raft(2).leader() == 2 || group.raft(3).leader() == 3);

    group.run(3_500);

    assertThat(List.of(group.raft(2), group.raft(3))).anyMatch(Raft::isStalled);
  }

  @Test
  void norThatItsWinnerHasLostItsQuorumAgain() {
    TestGroup group = withCrashedLeader(3, 1);
    group.isolate(2);
    group.run(5_000);
    group.blocked = _ -> false;
    Raft leader = group.awaitLeader().raft();
    group.blocked = _ -> true;
    leader.propose(Entry.FIRST_HOST_KIND, new byte[] {1});

    group.run(3_500);

    assertThat(leader.isStalled()).isTrue();
  }

  @Test
  void besideAStarvedVoterTheFirstLeaderIsKept() {
    for (int seed = 1; seed <= SEEDS; seed++) {
      TestGroup group = withCrashedLeader(3, seed);
      group.starved = 3;
      // Answers keep their order, and none comes within the run that asked for it.
      group.jitterMillis = 0;
      group.delayMillis = 20;
      Raft free = group.raft(2);

      group.await(() -> free.leader() > 1);

      assertKeepsItsLeader(group, free);
    }
  }

  @Test
  void aStarvedVoterNeitherDefendsADeadLeaderNorSplitsTheVote() {
    for (int seed = 1; seed <= SEEDS; seed++) {
      var group = new TestGroup(3, seed);
      group.timesSilence = true;
      group.run(100);
      group.node(1).crash();
      group.starved = 3;
      group.delayMillis = 20;

      int tookMillis = group.await(() -> group.raft(2).leader() > 1);

      assertThat(tookMillis).isLessThan(6_100);
      assertThat(group.raft(2).term()).isEqualTo(Terms.nextElection(1));
    }
  }

  @Test
  void twoVotersThatAreFarApartDoNotSplitTheVote() {
    for (int seed = 1; seed <= SEEDS; seed++) {
      TestGroup group = withCrashedLeader(3, seed);
      group.delayMillis = 1_500;

      assertThat(group.awaitLeader().raft().term()).isEqualTo(Terms.nextElection(1));
    }
  }

  @Test
  void aSilentVoterIsAskedForItsPreVoteOnceASecond() {
    var group = new TestGroup(3);
    group.timesSilence = true;
    group.isolate(2);
    group.run(2_000);
    List<Envelope> sent = group.record();

    group.run(10_000);

    assertThat(sent)
        .filteredOn(it -> it.from() == 2 && it.to() == 3 && it.message() instanceof VoteRequest)
        .hasSizeBetween(8, 10);
  }

  /** A starved follower counts few ticks, so it would defend that leader for several turns. */
  @Test
  void aFollowerDoesNotDefendItsLeaderAgainstThatLeadersOwnPreVote() {
    var group = new TestGroup(3);
    group.run(200);
    long term = group.raft(1).term();
    var last = new LogId(term, 1_000);
    List<Envelope> sent = group.record();

    group.node(3).receive(2, new VoteRequest(Terms.nextElection(term), 7, last, true));
    group.node(3).receive(1, new VoteRequest(term, 7, last, true));
    group.node(3).receive(1, new VoteRequest(Terms.nextElection(term), 7, last, true));
    group.run(10);

    assertThat(sent.stream().map(Envelope::message).filter(VoteReply.class::isInstance))
        .map(reply -> ((VoteReply) reply).granted())
        .containsExactly(false, false, true);
  }

  @Test
  void aStarvedLeaderIsGivenUpOnOnlyOnce() {
    var group = new TestGroup(3);
    group.node(3).crash();
    group.starved = 1;
    Raft free = group.raft(2);

    group.await(() -> free.leader() == Raft.NOBODY);
    group.await(() -> free.leader() == 1);

    assertKeepsItsLeader(group, free);
  }

  @Test
  void theSuccessorOfAStarvedLeaderWaitsForItsAnswers() {
    var group = new TestGroup(3);
    group.node(3).crash();
    group.starved = 1;
    group.run(10_000);

    group.node(1).act(raft -> assertThat(raft.transferPatientlyTo(2)).isTrue());
    group.await(group.node(2)::isServing);

    assertKeepsItsLeader(group, group.raft(2));
  }

  @Test
  void aLeaderForgetsHowLongItOnceWaitedAsAFollower() {
    var group = new TestGroup(3);
    group.sleeps = false;
    group.isolate(2);
    group.run(8_000);
    group.heal();
    group.await(() -> group.raft(1).transferTo(2));
    group.await(group.node(2)::isServing);
    group.run(60_000);
    group.await(() -> group.raft(2).transferTo(1));
    group.await(group.node(1)::isServing);

    group.node(1).crash();
    group.node(3).crash();

    assertThat(group.await(() -> group.raft(2).leader() == Raft.NOBODY)).isLessThan(800);
  }

  @Test
  void healedCutsOnlyDoubleTheNextFailover() {
    var group = new TestGroup(3);
    group.sleeps = false;
    for (int follower = 2; follower <= 3; follower++) {
      group.isolate(follower);
      group.run(3_500);
      group.heal();
      group.run(300);
    }
    assertThat(group.node(1).isServing()).isTrue();

    group.isolate(1);

    assertThat(group.await(() -> group.node(2).isServing() || group.node(3).isServing()))
        .isLessThan(1_500);
  }

  private static void assertKeepsItsLeader(TestGroup group, Raft replica) {
    long leader = replica.leader();
    for (int tick = 0; tick < 400; tick++) {
      group.run(Raft.TICK_MILLIS);
      assertThat(replica.leader()).as("seed %d, tick %d", group.id, tick).isEqualTo(leader);
    }
  }

  @Test
  void aFollowerWhoseVoteWaitsForTheDiskStillMissesItsLeader() {
    var group = new TestGroup(3);
    group.node(3).syncMillis = 10_000;
    group.run(100);
    group.node(1).act(raft -> raft.transferTo(2));
    group.await(() -> group.raft(3).leader() == 2);
    assertThat(group.raft(3).isInTouch()).isTrue();

    group.isolate(3);
    group.run(2_100);

    assertThat(group.raft(3).leader()).isEqualTo(2);
    assertThat(group.raft(3).isInTouch()).isFalse();
  }

  @Test
  void aVoteLeavesOnlyOnceSynced() {
    var group = new TestGroup(3);
    group.isolate(2);
    group.node(2).syncMillis = 40;
    List<Envelope> sent = group.record();
    var grant = new Envelope(2, 3, new VoteReply(2, 7, true, false));

    group.node(2).receive(3, new VoteRequest(2, 7, LogId.FIRST, false));
    group.run(39);
    assertThat(sent).doesNotContain(grant);

    group.run(1);
    assertThat(sent).contains(grant);
  }

  @ParameterizedTest
  @CsvSource({"true, 6", "false, 1"})
  void aHandoverDrainsFirstAndTakesAFewHops(boolean elected, int millis) {
    var group = new TestGroup(3);
    if (elected) {
      group.useUpTheTermsBetweenElections();
    }
    group.node(1).propose("in flight");

    assertThat(group.raft(1).transferTo(2)).isTrue();
    assertThat(group.raft(1).canPropose()).as("until the successor has answered").isTrue();
    group.await(() -> !group.node(1).isServing());

    assertThat(group.node(1).applied).containsExactly("in flight");
    assertThat(group.raft(1).leader()).isEqualTo(2);
    assertThat(group.await(group.node(2)::isServing))
        .as("an election takes 5 hops, and 1 sync that overlaps none")
        .isEqualTo(millis);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aBusyLeaderStopsTakingProposalsBeforeItHandsOver(boolean elected) {
    var group = new TestGroup(3);
    if (elected) {
      group.useUpTheTermsBetweenElections();
    }
    assertThat(group.raft(1).transferTo(2)).isTrue();
    for (int millis = 0; millis < 20 && group.raft(1).canPropose(); millis++) {
      group.node(1).propose("at " + millis);
      group.run(1);
    }

    assertThat(group.raft(1).canPropose()).isFalse();
    assertThat(group.node(1).isServing()).as("while it drains").isTrue();
    group.await(group.node(2)::isServing);
  }

  @Test
  void aSuccessorThatMustBeElectedKnowsThatItIsAboutToLead() {
    var group = new TestGroup(3);
    group.useUpTheTermsBetweenElections();
    group.node(1).act(raft -> raft.transferTo(2));
    assertThat(group.raft(2).isAboutToLead()).isFalse();

    group.await(() -> group.raft(2).term() == Terms.nextElection(1));

    assertThat(group.node(2).isServing()).isFalse();
    while (!group.node(2).isServing()) {
      assertThat(group.raft(2).isAboutToLead()).isTrue();
      assertThat(group.raft(1).isAboutToLead() || group.raft(3).isAboutToLead()).isFalse();
      group.run(1);
    }
    assertThat(group.raft(2).isAboutToLead()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"100, true", "200, true", "260, true", "300, true"})
  @CsvSource({"100, false", "200, false", "260, false", "300, false"})
  void aBusyLeaderHandsOverAcrossSlowLinksAtTheFirstTry(int delayMillis, boolean elected) {
    var group = new TestGroup(3);
    if (elected) {
      group.useUpTheTermsBetweenElections();
    }
    while (group.delayMillis < delayMillis) {
      group.delayMillis++;
      group.run(10);
    }
    assertThat(group.raft(1).transferTo(2)).isTrue();

    for (int step = 0; step < 500 && !group.node(2).isServing(); step++) {
      if (group.raft(1).canPropose()) {
        group.node(1).propose("at " + step);
      }
      group.run(10);
    }

    assertThat(group.raft(2).servingTerm()).isEqualTo(elected ? Terms.nextElection(1) : 2);
  }

  @Test
  void aHandoverToAVanishedNodeIsGivenUp() {
    var group = new TestGroup(3);
    group.node(2).crash();
    group.node(1).propose("never reaches 2");
    assertThat(group.raft(1).transferTo(2)).isTrue();

    assertThat(group.await(group.raft(1)::canPropose)).isLessThanOrEqualTo(500);
    assertThat(group.raft(1).servingTerm()).isEqualTo(1);
  }

  @Test
  void anIdleLeaderGoesOnServingIfItsSuccessorHasJustVanished() {
    var group = new TestGroup(3);
    group.run(500);
    group.node(2).crash();

    group.node(1).act(raft -> assertThat(raft.transferTo(2)).isTrue());

    for (int millis = 0; millis < 2_000; millis++) {
      assertThat(group.raft(1).canPropose()).isTrue();
      group.run(1);
    }
  }

  @Test
  void aCandidateKnowsWhoIsSilentAndWhoRefuses() {
    var group = new TestGroup(5);
    group.node(4).crash();
    group.blocked = envelope -> envelope.to() == 3 && envelope.from() == 1;

    group.run(2_000);

    assertThat(group.raft(3).electionStatus())
        .isEqualTo(new ElectionStatus(List.of(1L, 4L), List.of(2L, 5L), List.of()));
  }

  private static TestGroup withCrashedLeader(int voters, int seed) {
    var group = new TestGroup(voters, seed);
    group.jitterMillis = 2;
    group.run(group.random.nextInt(200));
    group.blocked = _ -> group.chance(30);
    group.node(1).propose("reaches some");
    group.heal();
    group.node(1).crash();
    return group;
  }
}
