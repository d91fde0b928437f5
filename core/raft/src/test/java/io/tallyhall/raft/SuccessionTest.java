package io.tallyhall.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.raft.TestGroup.Envelope;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Handovers that need no votes. */
class SuccessionTest {

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aSuccessorProposesOneHopAfterTheLeaderHasStopped(int voters) {
    var group = new TestGroup(voters);
    group.witnessesTime = true;
    group.run(200);
    group.commit(1, "before");
    group.node(2).syncMillis = 100;
    group.node(1).act(raft -> assertThat(raft.transferTo(2)).isTrue());
    group.await(() -> !group.node(1).isServing());

    assertThat(group.await(group.raft(2)::canPropose)).isEqualTo(1);
    assertThat(group.raft(2).mustConfirmTime()).isFalse();
    assertThat(group.node(2).applied).containsExactly("before");
    group.commit(2, "after");
  }

  @Test
  void aSuccessorKnowsOfItsTurnBeforeTheLeaderStopsProposing() {
    var group = new TestGroup(3);
    group.node(1).act(raft -> raft.transferTo(2));

    group.await(group.raft(2)::isAboutToLead);

    assertThat(group.raft(1).canPropose()).isTrue();
  }

  @Test
  void aSuccessorServesOnlyOnceItHasAppliedTheLastEntry() {
    var group = new TestGroup(3);
    group.node(1).propose("last");
    Envelope succession = heldBackSuccession(group);
    Raft successor = group.raft(2);

    successor.receive(1, succession.message());

    assertThat(successor.servingTerm()).isZero();
    assertThat(successor.nextCommitted()).isNotNull();
    assertThat(successor.servingTerm()).isEqualTo(2);
  }

  @Test
  void aNominationLapsesWithItsTransfer() {
    var group = new TestGroup(3);
    group.blocked = envelope -> envelope.from() == 2;
    group.node(1).act(raft -> raft.transferTo(2));
    group.await(group.raft(2)::isAboutToLead);

    group.run(2_000);

    assertThat(group.raft(2).isAboutToLead()).isFalse();
    assertThat(group.raft(1).canPropose()).isTrue();
  }

  @Test
  void aLeaderGoesOnProposingUntilItsSuccessorHasSyncedWhatCameBefore() {
    var group = new TestGroup(3);
    group.node(2).syncMillis = 100;
    group.commit(1, "unsynced on 2");
    group.node(1).act(raft -> assertThat(raft.transferTo(2)).isTrue());

    assertThat(group.await(() -> !group.raft(1).canPropose())).isGreaterThan(90);
  }

  @Test
  void aSuccessorChangesNoMembersBeforeItsFirstCommit() {
    var group = new TestGroup(3);
    group.nodes.forEach(node -> node.syncMillis = 50);
    group.node(1).act(raft -> raft.transferTo(2));
    group.await(group.node(2)::isServing);

    assertThat(group.raft(2).changeMembership(Membership.Change.ADD_LEARNER, 4)).isFalse();
    assertThat(group.raft(2).transferTo(3)).isFalse();
  }

  @Test
  void aSuccessorIsElectedOnceTheTermsBetweenElectionsAreUsedUp() {
    var group = new TestGroup(3);
    List<Envelope> sent = group.record();

    for (int handover = 0; handover < 40; handover++) {
      TestNode leader = group.awaitLeader();
      long next = leader.id % 3 + 1;
      group.await(() -> leader.raft().transferTo(next));
      group.await(group.node(next)::isServing);
      group.commit(next, "after " + handover);
    }

    assertThat(sent).filteredOn(each -> each.message() instanceof Message.Handover).hasSize(1);
  }

  @Test
  void aTermThatAnEarlierReleaseMayHaveWonIsNotGivenAway() {
    var group = new TestGroup(5);
    group.isolate(1, 2);
    for (long voter = 3; voter <= 5; voter++) {
      group.node(voter).receive(6, new Message.VoteRequest(2, 1, new LogId(1, 9), false));
    }

    group.node(1).act(raft -> assertThat(raft.transferTo(2)).isTrue());

    for (int millis = 0; millis < 2_000; millis++) {
      assertThat(group.node(2).isServing()).isFalse();
      group.run(1);
    }
  }

  @Test
  void aSuccessionThatOutlivesItsSendersDiskCommitsNothing() {
    var group = new TestGroup(3);
    TestDisk oldCopy = group.node(1).disk.copy();
    Envelope late = heldBackSuccession(group);
    group.node(1).restartFrom(oldCopy);
    group.await(() -> group.raft(1).recoveryWait() == null);
    group.isolate(2);
    group.commit(group.awaitLeader().id, "acknowledged");

    group.deliver(late);
    group.node(2).propose("stale");
    group.heal();

    group.await(() -> group.node(2).applied.contains("acknowledged"));
    assertThat(group.node(2).applied).doesNotContain("stale");
  }

  @Test
  void aSuccessorThatHasForgottenItsTermDoesNotLeadItAgain() {
    var group = new TestGroup(3);
    TestDisk oldCopy = group.node(2).disk.copy();
    Envelope repeated = heldBackSuccession(group);
    group.blocked = envelope -> envelope.to() == 3 && envelope.from() == 2;
    group.deliver(repeated);
    assertThat(group.node(2).isServing()).isTrue();

    group.node(2).restartFrom(oldCopy);
    group.raft(2).skipRecovery();
    group.deliver(repeated);

    assertThat(group.node(2).isServing()).isFalse();
  }

  private static Envelope heldBackSuccession(TestGroup group) {
    List<Envelope> sent = group.record();
    group.blocked = envelope -> envelope.message() instanceof Message.Succession;
    group.node(1).act(raft -> assertThat(raft.transferTo(2)).isTrue());
    group.await(() -> sent.stream().anyMatch(group.blocked));
    return sent.stream().filter(group.blocked).findFirst().orElseThrow();
  }
}
