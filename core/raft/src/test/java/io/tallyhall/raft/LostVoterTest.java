package io.tallyhall.raft;

import static io.tallyhall.raft.Membership.Change.ADD_LEARNER;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.raft.Message.Append;
import io.tallyhall.raft.Message.VoteReply;
import io.tallyhall.raft.Message.VoteRequest;
import io.tallyhall.raft.RecoveryWait.Reason;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator tells a restarted replica to stop waiting for a voter that is gone. */
class LostVoterTest {
  private final TestGroup group = new TestGroup(3);
  private final TestDisk oldCopyOf2 = group.node(2).disk.copy();

  @Test
  void vouchingEndsTheWaitForAVoterThatIsGone() {
    group.node(3).crash();
    group.node(2).restartFrom(oldCopyOf2);
    group.run(3_000);
    group.assertWaits(2, Reason.UNHEARD_VOTERS, 3L);

    giveUp(group, 2, VouchOutcome.ACCEPTED, 3L);

    group.commit(group.awaitLeader().id, "a");
    assertThat(group.raft(2).recoveryWait()).isNull();
  }

  @Test
  void aVoterThatHasAnsweredIsNotGivenUpOnWithOneThatIsGone() {
    TestGroup five = new TestGroup(5);
    five.node(5).crash();
    five.node(2).restartFrom(five.node(2).disk.copy());
    five.run(3_000);
    five.assertWaits(2, Reason.UNHEARD_VOTERS, 5L);
    five.isolate(4);

    five.node(2)
        .act(raft -> assertThat(raft.giveUpOn(List.of(4L, 5L))).isEqualTo(VouchOutcome.ACCEPTED));

    five.run(3_000);
    five.assertWaits(2, Reason.UNHEARD_VOTERS, 4L);
  }

  @Test
  void whenTheBestLogIsLostItNamesTheDeadVoterWhoseAnswerItNeeds() {
    TestGroup five = new TestGroup(5);
    TestDisk oldCopyOf1 = five.node(1).disk.copy();
    five.isolate(1);
    five.node(1).propose("never acknowledged");
    five.run(10);
    five.blocked =
        envelope ->
            envelope.message() instanceof Append || envelope.message() instanceof VoteRequest;
    for (long node = 2; node <= 4; node++) {
      five.node(node).restartFrom(five.node(node).disk.copy());
      five.run(500);
    }
    five.assertWaits(2, Reason.BETTER_LOG, 1L);
    five.node(5).crash();
    five.node(1).restartFrom(oldCopyOf1);
    five.run(500);
    five.heal();
    five.run(5_000);
    assertThat(five.leader()).isEmpty();

    for (long node = 2; node <= 4; node++) {
      five.assertWaits(node, Reason.UNHEARD_VOTERS, 5L);
      giveUp(five, node, VouchOutcome.ACCEPTED, 5L);
    }
    five.commit(five.awaitLeader().id, "a");
  }

  @Test
  void whenTheBestLogIsLostAnEmptyVoterNamesTheDeadOneToo() {
    TestGroup five = new TestGroup(5);
    five.commit(1, "acknowledged");
    five.run(10);
    TestDisk oldCopyOf1 = five.node(1).disk.copy();
    five.blocked =
        envelope -> envelope.message() instanceof Append || envelope.message() instanceof VoteReply;
    five.node(1).propose("never acknowledged");
    five.node(2).restartFrom(new TestDisk());
    five.run(5_000);
    five.assertWaits(2, Reason.SNAPSHOT, 1L, 3L, 4L, 5L);
    five.node(5).crash();
    five.node(1).restartFrom(oldCopyOf1);
    five.run(5_000);
    five.heal();
    five.run(5_000);
    assertThat(five.leader()).isEmpty();
    five.assertWaits(2, Reason.SNAPSHOT, 5L);

    giveUp(five, 2, VouchOutcome.ACCEPTED, 5L);

    five.commit(five.awaitLeader().id, "after");
    five.await(() -> five.node(2).applied.equals(List.of("acknowledged", "after")));
  }

  @Test
  void itNoLongerNamesALostOwnerOfTheBestLogThoughALearnerIsSilent() {
    TestGroup five = new TestGroup(5);
    five.blocked = envelope -> envelope.message() instanceof Append && envelope.to() == 2;
    five.commit(1, "acknowledged");
    five.node(2).restartFrom(five.node(2).disk.copy());
    five.run(500);
    five.node(6).crash();
    five.change(1, ADD_LEARNER, 6);
    five.run(500);
    five.node(1).crash();
    five.node(5).crash();
    five.node(3).restartFrom(five.node(3).disk.copy());
    five.heal();
    five.run(5_000);
    five.assertWaits(2, Reason.BETTER_LOG, 1L, 3L, 4L, 5L);

    giveUp(five, 2, VouchOutcome.ACCEPTED, 1L, 5L);
    five.run(5_000);

    assertThat(five.leader()).isEmpty();
    five.assertWaits(2, Reason.BETTER_LOG, 3L, 4L);
    giveUp(five, 2, VouchOutcome.PEER_ANSWERS, 1L, 5L);
    giveUp(five, 3, VouchOutcome.ACCEPTED, 1L, 5L, 6L);
    five.commit(five.awaitLeader().id, "after");
    five.await(() -> five.node(2).applied.equals(List.of("acknowledged", "after")));
  }

  @Test
  void itWaitsForTheBestLogHeardEvenIfThatNodeDies() {
    group.isolate(1);
    group.node(1).propose("never acknowledged");
    group.blocked = envelope -> envelope.message() instanceof Append;
    group.node(2).restartFrom(oldCopyOf2);
    group.run(10);
    group.node(1).crash();
    group.heal();
    group.run(5_000);

    assertThat(group.leader()).isEmpty();
    group.assertWaits(2, Reason.BETTER_LOG, 1L);

    giveUp(group, 2, VouchOutcome.ACCEPTED, 1L);
    assertThat(group.awaitLeader().id).isNotEqualTo(1);
  }

  @Test
  void anOldDiskThatGivesUpOnALostVoterStillWaitsForTheOthers() {
    var five = new TestGroup(5);
    TestDisk oldCopy = five.node(2).disk.copy();
    five.isolate(4, 5);
    five.commit(1, "on 1, 2 and 3");
    five.node(1).crash();
    five.isolate(3);
    five.node(2).restartFrom(oldCopy);
    five.run(1_000);

    giveUp(five, 2, VouchOutcome.ACCEPTED, 1L);
    five.run(5_000);

    assertThat(five.leader()).isEmpty();
    five.assertWaits(2, Reason.UNHEARD_VOTERS, 3L);
    five.heal();
    five.await(() -> five.node(4).applied.contains("on 1, 2 and 3"));
  }

  @Test
  void aDamagedVoterWithTheBestLogGivesUpOnALostOneBesideASoundMajority() {
    TestGroup five = withALostLeaderAndTheBestLogDamaged();
    five.assertWaits(3, Reason.BETTER_LOG, 2L);

    giveUp(five, 2, VouchOutcome.ACCEPTED, 1L);

    five.commit(five.awaitLeader().id, "after");
    assertThat(five.node(2).applied).contains("acknowledged", "after");
  }

  @Test
  void aDamagedVoterStopsGivingUpOnceTheSoundOnesAreNoMajority() {
    TestGroup five = withALostLeaderAndTheBestLogDamaged();
    giveUp(five, 2, VouchOutcome.ACCEPTED, 1L);
    five.node(3).restartFromDamagedDisk();
    five.run(5_000);

    assertThat(five.leader()).isEmpty();
    giveUp(five, 2, VouchOutcome.DAMAGED, 1L);
  }

  private static TestGroup withALostLeaderAndTheBestLogDamaged() {
    var five = new TestGroup(5);
    five.commit(1, "acknowledged");
    five.blocked = envelope -> envelope.message() instanceof Append && envelope.to() != 2;
    five.node(1).propose("on 1 and 2");
    five.run(10);
    five.node(1).crash();
    five.blocked = _ -> false;
    five.node(2).restartBesideDamage();
    List.of(3, 4, 5).forEach(id -> five.node(id).restartFrom(five.node(id).disk));
    five.run(1_000);
    List.of(3, 4, 5).forEach(id -> giveUp(five, id, VouchOutcome.ACCEPTED, 1L));
    five.run(5_000);
    assertThat(five.leader()).isEmpty();
    return five;
  }

  @Test
  void givingUpVoidsTheAnswersGivenWhileTheLostNodeLived() {
    var five = new TestGroup(5);
    five.node(1).crash();
    five.node(2).restartFrom(five.node(2).disk);
    five.run(10);
    five.assertWaits(2, Reason.UNHEARD_VOTERS, 1L);
    five.isolate(3);

    giveUp(five, 2, VouchOutcome.ACCEPTED, 1L);
    five.run(500);

    five.assertWaits(2, Reason.UNHEARD_VOTERS, 3L);
  }

  @Test
  void givingUpChangesNothingIfItIsNeedlessOrLeavesNoMajority() {
    giveUp(group, 2, VouchOutcome.NOT_WAITING, 1L);
    group.isolate(2);
    group.node(2).restartFrom(oldCopyOf2);

    giveUp(group, 2, VouchOutcome.PEER_ANSWERS);
    giveUp(group, 2, VouchOutcome.NO_MAJORITY, 1L, 3L);
    group.assertWaits(2, Reason.UNHEARD_VOTERS, 1L, 3L);

    giveUp(group, 2, VouchOutcome.ACCEPTED, 1L);
    giveUp(group, 2, VouchOutcome.NO_MAJORITY, 3L);
    group.assertWaits(2, Reason.UNHEARD_VOTERS, 3L);
  }

  @Test
  void anEmptyVoterThatGivesUpOnALostOneElectsTheThird() {
    group.commitOn1And2Only();
    group.node(1).crash();
    group.node(3).restartFrom(new TestDisk());
    group.heal();
    group.run(5_000);
    group.assertWaits(3, Reason.SNAPSHOT, 1L);

    giveUp(group, 3, VouchOutcome.ACCEPTED, 1L);

    assertThat(group.awaitLeader().applied).containsExactly("acknowledged");
  }

  @Test
  void nobodyGivesUpOnAVoterWhileALearnerKnowsOfCommitsThatTheRestLack() {
    loseTheOnlyVoterThatHasWhatALearnerHas();

    giveUp(group, 2, VouchOutcome.LACKS_COMMITS, 1L);

    assertThat(group.raft(2).lacksCommits()).isTrue();
  }

  @Test
  void aVouchThatComesBeforeTheLearnersAnswerElectsNobody() {
    loseTheOnlyVoterThatHasWhatALearnerHas();
    group.node(2).restartFrom(group.node(2).disk);

    giveUp(group, 2, VouchOutcome.ACCEPTED, 1L);
    group.run(5_000);

    assertThat(group.leader()).isEmpty();
  }

  private void loseTheOnlyVoterThatHasWhatALearnerHas() {
    group.change(1, ADD_LEARNER, 4);
    group.run(500);
    TestDisk oldCopy = group.node(2).disk.copy();
    group.commitOn1And2Only();
    group.run(500);
    group.node(1).crash();
    group.node(2).restartFrom(oldCopy);
    group.heal();
    group.run(3_000);
  }

  @Test
  void anOldDiskDoesNotGoOnAloneBesideALearnerThatKnowsOfMore() {
    var pair = new TestGroup(2);
    pair.change(1, ADD_LEARNER, 3);
    pair.run(500);
    TestDisk oldCopy = pair.node(2).disk.copy();
    pair.commit(1, "acknowledged");
    pair.run(500);
    pair.node(1).crash();
    pair.node(2).restartFrom(oldCopy);

    pair.node(2).act(MembershipTest.GO_ON_ALONE);
    pair.run(2_000);

    assertThat(pair.raft(2).aloneOutcome()).isEqualTo(VouchOutcome.LACKS_COMMITS);
    assertThat(pair.leader()).isEmpty();
  }

  private static void giveUp(TestGroup group, long node, VouchOutcome expected, Long... gone) {
    group.node(node).act(raft -> assertThat(raft.giveUpOn(List.of(gone))).isEqualTo(expected));
  }
}
