package io.tallyhall.raft;

import static io.tallyhall.raft.Membership.Change.ADD_LEARNER;
import static io.tallyhall.raft.Membership.Change.PROMOTE;
import static io.tallyhall.raft.Membership.Change.REMOVE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class MembershipTest {
  static final Consumer<Raft> GO_ON_ALONE =
      raft ->
          raft.goOnAlone(
              Raft.ALONE_LISTEN_MILLIS, (_, verdict) -> verdict.accept(VouchOutcome.ACCEPTED));

  private final TestGroup group = new TestGroup(3);

  @Test
  void duringASwapOneStayingVoterNeedsBothEndsAndIsRemovedInTwoSteps() {
    var swapping = new TestGroup(3);
    swapping.change(1, Membership.Change.ADD_LEARNER, 4);
    swapping.await(() -> swapping.raft(1).swap(4, 1));
    swapping.commit(1, "joint");
    swapping.isolate(1, 4);
    swapping.node(1).propose("only on both ends");
    swapping.run(200);
    assertThat(swapping.node(1).applied).containsExactly("joint");
    swapping.heal();

    swapping.change(1, Membership.Change.REMOVE, 2);
    assertThat(swapping.raft(1).membership().voters()).containsExactly(1L, 2L, 3L, 4L);
    swapping.change(1, Membership.Change.REMOVE, 2);
    assertThat(swapping.raft(1).membership().voters()).containsExactly(1L, 3L, 4L);
  }

  @Test
  void aLeadersReplicaMovesAfterAHandover() {
    group.commit(1, "before");
    group.change(1, ADD_LEARNER, 4);
    group.change(1, PROMOTE, 4);
    group.await(() -> group.raft(1).transferTo(4));

    group.change(4, REMOVE, 1);
    group.run(5);

    assertThat(group.node(1).hasReplica()).isFalse();
    assertThat(group.awaitLeader().raft().membership().voters()).containsExactly(2L, 3L, 4L);
  }

  @Test
  void aDeadVoterIsRemovedBeforeItsReplacementIsPromoted() {
    group.node(3).crash();
    group.change(1, ADD_LEARNER, 4);
    group.run(1_000);
    assertThat(group.raft(1).changeMembership(PROMOTE, 4)).isFalse();

    group.change(1, REMOVE, 3);
    group.change(1, PROMOTE, 4);

    assertThat(group.raft(1).membership().voters()).containsExactly(1L, 2L, 4L);
  }

  @Test
  void aChangeThatWouldLeaveNoLiveQuorumIsRefused() {
    group.node(3).crash();
    group.run(500);

    assertThat(group.raft(1).changeMembership(REMOVE, 2)).isFalse();
  }

  @Test
  void aReplicaThatMissedItsRemovalFindsOutWithoutDisturbingTheLeader() {
    group.isolate(3);
    group.change(1, REMOVE, 3);
    group.run(3_000);

    group.heal();
    group.await(() -> !group.node(3).hasReplica());

    assertThat(group.raft(1).servingTerm()).isEqualTo(1);
  }

  @Test
  void aRemovedReplicaStillAppliesWhatItHelpedToCommit() {
    group.commit(1, "split");
    group.blocked = envelope -> envelope.to() == 3 && envelope.message() instanceof Message.Append;

    group.change(1, REMOVE, 3);
    group.await(() -> !group.node(3).hasReplica());

    assertThat(group.node(3).applied).containsExactly("split");
  }

  @Test
  void anUncommittedChangeIsUndoneWithItsEntry() {
    group.isolate(1);
    assertThat(group.raft(1).changeMembership(REMOVE, 2)).isTrue();
    group.run(2_000);

    group.heal();
    group.await(() -> group.raft(1).applied().term() == Terms.nextElection(1));

    assertThat(group.raft(1).membership().voters()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void theSurvivorOfTwoVotersGoesOnAloneWithEverythingCommitted() {
    var pair = new TestGroup(2);
    pair.commit(1, "a");
    pair.node(1).crash();
    pair.run(2_000);
    assertThat(pair.leader()).isEmpty();

    pair.node(2).act(GO_ON_ALONE);

    assertThat(pair.awaitLeader().applied).containsExactly("a");
    pair.node(1).restart();
    pair.await(() -> !pair.node(1).hasReplica());
  }

  @Test
  void nobodyGoesOnAloneIfTheOtherVoterAnswers() {
    var pair = new TestGroup(2);
    pair.isolate(1);
    pair.run(2_000);

    pair.node(2).act(GO_ON_ALONE);
    pair.heal();
    pair.run(2_000);

    assertThat(pair.raft(2).aloneOutcome()).isEqualTo(VouchOutcome.PEER_ANSWERS);
    assertThat(pair.raft(2).membership().voters()).containsExactly(1L, 2L);
  }

  @Test
  void nobodyGoesOnAloneWhileALearnerIsSilentAndARefusalEndsNoRecovery() {
    var pair = new TestGroup(2);
    pair.change(1, ADD_LEARNER, 3);
    pair.await(() -> pair.raft(1).isCaughtUp(3));
    pair.isolate(2);
    pair.change(1, PROMOTE, 3);
    pair.node(2).restartFrom(pair.node(2).disk);

    pair.node(2).act(GO_ON_ALONE);
    pair.run(2_000);

    assertThat(pair.raft(2).aloneOutcome()).isEqualTo(VouchOutcome.LEARNER_IN_DOUBT);
    assertThat(pair.raft(2).membership().voters()).containsExactly(1L, 2L);
    assertThat(pair.raft(2).recoveryWait()).isNotNull();
  }

  @Test
  void nobodyGoesOnAloneOnTheWordOfALearnerWhoseDiskWasDamaged() {
    var pair = new TestGroup(2);
    pair.change(1, ADD_LEARNER, 3);
    pair.await(() -> pair.raft(1).isCaughtUp(3));
    pair.isolate(2);
    pair.change(1, PROMOTE, 3);
    pair.commit(1, "not on 2");
    pair.node(1).crash();
    pair.node(3).restartFromDamagedDisk();
    pair.run(2_000);
    pair.heal();

    pair.node(2).act(GO_ON_ALONE);
    pair.run(2_000);

    assertThat(pair.raft(2).aloneOutcome()).isEqualTo(VouchOutcome.LEARNER_IN_DOUBT);
    assertThat(pair.leader()).isEmpty();
  }

  @Test
  void nobodyGoesOnAloneIfTheOtherVoterHadPromotedALearner() {
    var pair = new TestGroup(2);
    pair.change(1, ADD_LEARNER, 3);
    pair.await(() -> pair.raft(1).isCaughtUp(3));
    pair.isolate(2);
    pair.change(1, PROMOTE, 3);
    pair.commit(1, "not on 2");
    pair.node(1).crash();
    pair.node(3).restartFrom(pair.node(3).disk);
    pair.run(2_000);
    pair.heal();

    pair.node(2).act(GO_ON_ALONE);
    pair.run(2_000);
    assertThat(pair.leader()).isEmpty();

    assertThat(pair.raft(2).aloneOutcome()).isEqualTo(VouchOutcome.NEWER_MEMBERS);

    pair.node(3).act(raft -> raft.giveUpOn(List.of(1L)));
    assertThat(pair.awaitLeader().applied).containsExactly("not on 2");
  }

  @Test
  void theSurvivorOfAnUncommittedPairGoesOnOnceTheRemovedVoterAnswers() {
    group.node(3).crash();
    group.commit(1, "not on 3");
    group.node(2).crash();
    assertThat(group.raft(1).changeMembership(REMOVE, 3)).isTrue();
    group.run(2_000);

    group.node(1).act(GO_ON_ALONE);
    group.run(2_000);
    assertThat(group.raft(1).aloneOutcome()).isEqualTo(VouchOutcome.FORMER_VOTER_IN_DOUBT);

    group.node(3).restart();
    group.node(1).act(GO_ON_ALONE);
    assertThat(group.awaitLeader().applied).containsExactly("not on 3");
    assertThat(group.raft(1).membership().voters()).containsExactly(1L);
  }

  @Test
  void nobodyGoesOnAloneIfTheOtherVoterWentOnWithTheRemovedOne() {
    group.isolate(1);
    assertThat(group.raft(1).changeMembership(REMOVE, 3)).isTrue();
    group.run(3_000);
    group.commit(group.awaitLeader().id, "not on 1");
    group.node(2).crash();
    group.node(3).restartFrom(group.node(3).disk);
    group.heal();

    group.node(1).act(GO_ON_ALONE);
    group.run(2_000);
    assertThat(group.raft(1).aloneOutcome()).isEqualTo(VouchOutcome.NEWER_MEMBERS);

    group.node(3).act(raft -> raft.giveUpOn(List.of(2L)));
    assertThat(group.awaitLeader().applied).containsExactly("not on 1");
  }

  @Test
  void aSoleVoterGoesOnAloneIfTheLearnerThatItWasPromotingIsLost() {
    var sole = new TestGroup(1);
    sole.commit(1, "a");
    sole.change(1, ADD_LEARNER, 2);
    sole.await(() -> sole.raft(1).isCaughtUp(2));
    sole.node(2).crash();
    assertThat(sole.raft(1).changeMembership(PROMOTE, 2)).isTrue();
    sole.run(2_000);
    assertThat(sole.leader()).isEmpty();

    sole.node(1).act(GO_ON_ALONE);

    assertThat(sole.awaitLeader().applied).containsExactly("a");
  }

  @Test
  void oneOfThreeVotersNeverGoesOnAlone() {
    group.isolate(3);
    group.run(2_000);

    group.node(3).act(GO_ON_ALONE);
    group.run(2_000);

    assertThat(group.raft(3).membership().voters()).hasSize(3);
  }

  @Test
  void aGroupGrowsFromOneVoter() {
    var grown = new TestGroup(1);
    for (long node = 2; node <= 3; node++) {
      grown.change(1, ADD_LEARNER, node);
      grown.change(1, PROMOTE, node);
    }

    grown.node(1).crash();

    assertThat(grown.awaitLeader().raft().membership().voters()).containsExactly(1L, 2L, 3L);
  }
}
