package io.tallyhall.raft;

import static io.tallyhall.raft.Membership.Change.ADD_LEARNER;
import static io.tallyhall.raft.Membership.Change.PROMOTE;
import static io.tallyhall.raft.Membership.Change.REMOVE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.raft.Message.Append;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Bugs of other Raft implementations; journal/raft.md says where each was seen. */
class BorrowedBugsTest {
  @Test
  void microRaft1_fourVotersDoNotCommitOnTwoCopies() {
    var group = new TestGroup(4);
    group.isolate(1);
    assertThat(group.raft(1).changeMembership(REMOVE, 2)).isTrue();
    group.await(() -> group.leader().filter(node -> node.id != 1).isPresent());
    TestNode second = group.awaitLeader();
    long partner = second.id == 2 ? 3 : 2;

    group.isolate(second.id, partner);
    second.propose("on two copies");
    group.run(3_000);

    assertThat(second.applied).isEmpty();
  }

  @Test
  void microRaft2_aRefusedPreVoteRaisesTheTermSoElectionsEnd() {
    var group = new TestGroup(3);
    // Each vouch below raises its node's term by an era, which must leave them apart.
    long laterTerm = Terms.nextEra(100);
    group.isolate(2);
    group.commit(1, "only on 1 and 3");
    group.nodes.forEach(TestNode::crash);
    group.node(2).disk.write(new Vote(laterTerm, 2));
    group.node(2).crash(1);
    group.heal();
    for (long node : List.of(1L, 2L)) {
      group.node(node).restart();
      group.raft(node).giveUpOn(List.of(3L));
    }

    TestNode leader = group.awaitLeader();

    assertThat(leader.id).isEqualTo(1);
    assertThat(leader.raft().term()).isEqualTo(Terms.nextElection(Terms.nextEra(laterTerm)));
  }

  @Test
  void microRaft3_aLeaderServesALaggardAfterSnapshotRestartSnapshot() {
    var group = new TestGroup(3);
    group.blocked = envelope -> envelope.to() == 3 && envelope.message() instanceof Append;
    for (String command : List.of("before the restart", "after the restart")) {
      group.commit(group.awaitLeader().id, command);
      group.run(200);
      for (long node : List.of(1L, 2L)) {
        group.node(node).checkpoint(0);
        group.run(10);
        group.node(node).crash();
        group.node(node).restart();
      }
    }
    TestNode leader = group.awaitLeader();

    group.heal();
    group.await(() -> group.raft(3).applied().equals(leader.raft().applied()));

    assertThat(leader.snapshotsShipped).isEqualTo(1);
  }

  @Test
  void microRaft4_aRemovedLeaderDoesNotCount() {
    var group = new TestGroup(4);
    assertThat(group.raft(1).changeMembership(REMOVE, 1)).as("while it leads").isFalse();
    group.node(1).act(raft -> raft.transferTo(2));
    group.await(group.node(2)::isServing);
    group.run(10);

    group.isolate(1, 2);
    assertThat(group.raft(2).changeMembership(REMOVE, 1)).isTrue();
    group.run(500);

    assertThat(group.raft(2).committed()).isEqualTo(group.raft(2).lastIndex() - 1);
  }

  @Test
  void microRaft5_learnersNeitherCommitNorKeepALeaderInOffice() {
    var group = new TestGroup(3);
    group.change(1, ADD_LEARNER, 4);
    group.await(() -> group.raft(1).isCaughtUp(4));

    group.isolate(1, 4);
    group.node(1).propose("seen by a learner");
    group.run(1_000);

    assertThat(group.node(1).applied).isEmpty();
    assertThat(group.raft(1).servingTerm()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void braft182_aNewLeaderChangesNothingBeforeItCommitsInItsOwnTerm(boolean elected) {
    var group = new TestGroup(3);
    if (elected) {
      group.useUpTheTermsBetweenElections();
    }
    group.blocked = envelope -> envelope.message() instanceof Append;
    group.node(1).act(raft -> raft.transferTo(2));
    group.await(() -> group.raft(2).leader() == 2);

    assertThat(group.raft(2).changeMembership(REMOVE, 2)).isFalse();
    assertThat(group.raft(2).changeMembership(ADD_LEARNER, 4)).isFalse();

    group.heal();
    group.change(2, ADD_LEARNER, 4);
    assertThat(group.raft(2).membership().learners()).containsExactly(4L);
  }

  @Test
  void etcd7625_aChangeBindsOnceLoggedNotOnceApplied() {
    var group = new TestGroup(3);
    group.change(1, ADD_LEARNER, 4);
    group.await(() -> group.raft(1).isCaughtUp(4));
    long committed = group.raft(1).committed();

    group.isolate(1, 2);
    assertThat(group.raft(1).changeMembership(PROMOTE, 4)).isTrue();
    group.run(300);

    assertThat(group.raft(2).membership().voters()).containsExactly(1L, 2L, 3L, 4L);
    assertThat(group.raft(1).committed()).as("two of four").isEqualTo(committed);
    assertThat(group.raft(1).changeMembership(REMOVE, 3)).as("one at a time").isFalse();
  }

  @Test
  void cockroach16749_aSplitKeepsTheVoteOfTheEmptyReplicaThatItFills() {
    var group = new TestGroup(3);
    var split = new Entry(1, group.node(1).propose("split"), Entry.FIRST_HOST_KIND, new byte[0]);
    group.run(200);

    RaftStart child = group.raft(3).childStart(split, 1).filling(new Vote(4, 2));

    assertThat(child.vote()).isEqualTo(new Vote(4, 2));
    assertThat(child.mode()).isEqualTo(RaftStart.Mode.RECOVERING);
  }
}
