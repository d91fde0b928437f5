package io.tallyhall.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.raft.Membership.Change;
import io.tallyhall.raft.TestGroup.Envelope;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are virtual. */
class SleepTest {
  private static final int SEEDS = 100;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void anIdleGroupSendsNothingAndKeepsItsLeader(int voters) {
    TestGroup group = asleep(voters, 1);
    List<Envelope> sent = group.record();

    group.run(10_000);

    assertThat(sent).isEmpty();
    assertThat(group.raft(1).servingTerm()).isEqualTo(1);
    assertThat(isAsleep(group)).isTrue();
  }

  @Test
  void aLearnerThatIsRemovedAndAddedAgainInOneTermLetsItsLeaderSleep() {
    TestGroup group = asleep(3, 1);
    group.change(1, Change.ADD_LEARNER, 4);
    group.run(2_000);
    group.isolate(4);
    group.change(1, Change.REMOVE, 4);
    group.change(1, Change.ADD_LEARNER, 4);
    group.heal();

    group.run(5_000);

    assertThat(isAsleep(group)).isTrue();
  }

  @Test
  void aLearnerWhoseRemovalIsNeverCommittedLearnsThatItsLeaderHasSteppedDown() {
    TestGroup group = asleep(3, 1);
    group.change(1, Change.ADD_LEARNER, 4);
    group.run(2_000);
    group.isolate(1, 4);
    assertThat(group.raft(4).isInTouch()).isTrue();

    group.node(1).act(raft -> assertThat(raft.changeMembership(Change.REMOVE, 4)).isTrue());
    group.await(() -> group.raft(1).leader() != 1);
    group.run(2_000);

    assertThat(group.raft(4).isInTouch()).isFalse();
  }

  /** Answers to heartbeats from before the sleep go on arriving for a round trip. */
  @Test
  void workThatComesAtAnyTimeAfterFallingAsleepCostsNoElectionBesideAFarVoter() {
    TestGroup group = new TestGroup(3);
    group.node(3).crash();
    group.delayMillis = 1_000;
    group.run(30_000);
    TestNode leader = group.awaitLeader();
    long term = leader.raft().term();

    for (int pause = 3_000; pause < 8_000; pause += 200) {
      for (int call = 0; call < 3; call++) {
        leader.propose(pause + "-" + call);
        group.run(pause);
        assertThat(leader.raft().servingTerm()).as("after %d ms", pause).isEqualTo(term);
      }
    }
  }

  @Test
  void aFollowerSleepsWhileItWaitsForItsSnapshot() {
    TestGroup group = withAFollowerThatWaitsForASnapshot();
    List<Envelope> sent = group.record();

    group.run(10_000);

    assertThat(sent).isEmpty();
    assertThat(isAsleep(group)).isTrue();
    group.run(10_000);
    assertThat(group.raft(1).isCaughtUp(3)).isTrue();
    assertThat(group.raft(3).recoveryWait()).isNull();
  }

  @Test
  void aSnapshotThatIsLostEndsThatSleep() {
    TestGroup group = withAFollowerThatWaitsForASnapshot();
    group.snapshotMillis = 20;
    group.run(16_700);
    group.isolate(3);
    group.run(500);
    group.heal();

    group.await(() -> group.raft(3).recoveryWait() == null);

    assertThat(group.node(1).snapshotsShipped).isGreaterThan(1);
  }

  @Test
  void aFollowerThatWaitsForItsSnapshotStillVotes() {
    TestGroup group = withAFollowerThatWaitsForASnapshot();

    group.node(1).crash();

    assertThat(group.await(() -> group.raft(3).leader() == 2)).isLessThan(2_000);
  }

  @Test
  void theFirstProposalTakesNoLongerThanTheNext() {
    TestGroup group = asleep(3, 1);
    assertThat(group.raft(1).mustConfirmTime()).isFalse();

    assertThat(millisToCommit(group, "first")).isLessThanOrEqualTo(millisToCommit(group, "next"));
  }

  @Test
  void followersApplyTheLastEntryBeforeTheySleep() {
    TestGroup group = asleep(3, 1);
    group.commit(1, "last");
    group.await(() -> isAsleep(group));

    assertThat(group.nodes.subList(0, 3)).allMatch(node -> node.applied.contains("last"));
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void aSilentLeaderIsReplacedAsSoonAsOneThatIsAwake(int voters) {
    assertFailoverIsNoSlower(voters, group -> group.node(1).crash());
  }

  @Test
  void soIsOneWhoseConnectionsReset() {
    assertFailoverIsNoSlower(
        3,
        group -> {
          group.node(1).crash();
          group.nodes.forEach(node -> node.act(raft -> raft.peerLost(1)));
        });
  }

  @Test
  void soIsOneThatSendsButCannotHear() {
    assertFailoverIsNoSlower(3, group -> group.blocked = envelope -> envelope.to() == 1);
  }

  @Test
  void aLeaderThatHearsButCannotSendStepsDown() {
    TestGroup group = asleep(3, 1);

    group.blocked = envelope -> envelope.from() == 1 || envelope.to() != 1;

    assertThat(group.await(() -> !group.node(1).isServing())).isLessThan(1_200);
  }

  @Test
  void soIsOneThatResigns() {
    assertFailoverIsNoSlower(3, group -> group.node(1).act(Raft::resign));
  }

  /** Its node pulses again before anyone has missed it, and its replica has nothing to say. */
  @Test
  void aLeaderThatRestartsWithoutTheGroupIsReplaced() {
    TestGroup group = asleep(3, 1);

    group.node(1).restartFrom(new TestDisk());

    assertThat(group.await(() -> hasAnotherLeader(group))).isLessThan(1_500);
  }

  @Test
  void aFollowerThatRestartsWithoutTheGroupIsFilledAgain() {
    TestGroup group = asleep(3, 1);

    group.node(3).restartFrom(new TestDisk());

    assertThat(group.await(() -> group.node(3).hasReplica())).isLessThan(1_000);
  }

  @Test
  void aGroupSleepsBesideADeadFollowerAndFillsItWhenItReturns() {
    TestGroup group = asleep(3, 1);
    group.isolate(3);
    group.commit(1, "missed");
    group.await(() -> group.node(1).isAsleep() && group.node(2).isAsleep());
    assertThat(group.raft(1).isCaughtUp(2)).isTrue();
    assertThat(group.raft(1).hears(3)).isFalse();

    group.heal();

    assertThat(group.await(() -> group.node(3).applied.contains("missed"))).isLessThan(1_000);
    assertThat(group.raft(1).servingTerm()).isEqualTo(1);
  }

  /** It has had the leader's pulses all along, so it has no reason to call. */
  @Test
  void soIsAFollowerFilledThatSleptThroughAnEntryAndCouldNotAnswer() {
    TestGroup group = asleep(3, 1);
    group.blocked =
        envelope ->
            envelope.from() == 3
                || (envelope.to() == 3 && !envelope.message().equals(Message.Question.IDLE));
    group.commit(1, "missed");
    group.run(2_000);
    assertThat(isAsleep(group)).isTrue();

    group.heal();

    assertThat(group.await(() -> group.node(3).applied.contains("missed"))).isLessThan(1_000);
  }

  @Test
  void aSleepingLeaderHandsOverAtOnce() {
    TestGroup group = asleep(3, 1);

    group.node(1).act(raft -> assertThat(raft.transferTo(2)).isTrue());

    assertThat(group.await(() -> group.node(2).isServing())).isLessThan(20);
  }

  /** The answers to its first entry take longer than it would wait for a quorum. */
  @Test
  void wakingOverASlowLinkCostsNoTerm() {
    TestGroup group = asleep(3, 1);
    group.witnessesTime = false;
    while (group.delayMillis < 1_200) {
      group.delayMillis += 50;
      group.run(300);
    }
    assertThat(isAsleep(group)).isTrue();

    group.node(1).act(raft -> raft.propose(Entry.FIRST_HOST_KIND, new byte[] {'a'}));
    group.run(6_000);

    assertThat(group.node(1).applied).contains("a");
    assertThat(group.raft(1).servingTerm()).isEqualTo(1);
  }

  /** The nodes go on pulsing for the sake of other groups, and only this group's news is lost. */
  @Test
  void aFollowerThatSleptThroughItsRemovalLearnsOfIt() {
    TestGroup group = asleep(3, 1);
    group.blocked =
        envelope -> envelope.to() == 3 && !envelope.message().equals(Message.Question.IDLE);
    group.change(1, Change.REMOVE, 3);
    group.run(2_000);
    group.heal();
    assertThat(group.node(3).isAsleep()).isTrue();

    group.await(() -> !group.node(3).hasReplica());
  }

  @Test
  void aLeapOfTheClockEndsTheTermBeforeTheNextRequest() {
    TestGroup group = asleep(3, 1);

    group.node(1).leaps++;
    group.run(2 * Raft.TICK_MILLIS);

    assertThat(group.raft(1).servingTerm()).isZero();
    group.awaitLeader();
  }

  /** Both groups lose the leader at some moment between heartbeats, so only the means compare. */
  private static void assertFailoverIsNoSlower(int voters, Consumer<TestGroup> fault) {
    long asleepMillis = 0;
    long awakeMillis = 0;
    for (int seed = 1; seed <= SEEDS; seed++) {
      var awake = new TestGroup(voters, seed);
      awake.sleeps = false;
      awake.run(2_000);
      awakeMillis += millisToFailOver(awake, fault);
      asleepMillis += millisToFailOver(asleep(voters, seed), fault);
    }
    assertThat(asleepMillis / SEEDS).isLessThanOrEqualTo(awakeMillis / SEEDS * 21 / 20 + 1);
  }

  private static int millisToFailOver(TestGroup group, Consumer<TestGroup> fault) {
    fault.accept(group);
    return group.await(() -> hasAnotherLeader(group));
  }

  private static int millisToCommit(TestGroup group, String command) {
    long began = group.millis();
    group.commit(1, command);
    return (int) (group.millis() - began);
  }

  private static boolean hasAnotherLeader(TestGroup group) {
    return group.leader().filter(node -> node.id != 1).isPresent();
  }

  private static TestGroup asleep(int voters, long seed) {
    var group = new TestGroup(voters, seed);
    group.witnessesTime = true;
    group.run(2_000);
    assertThat(LongStream.rangeClosed(1, voters)).allMatch(node -> group.node(node).isAsleep());
    return group;
  }

  /** The snapshot arrives 17 s later. */
  private static TestGroup withAFollowerThatWaitsForASnapshot() {
    TestGroup group = asleep(3, 1);
    group.node(3).crash();
    group.commit(1, "missed");
    group.run(2_000);
    group.node(1).checkpoint(0);
    group.snapshotMillis = 20_000;
    group.node(3).restart();
    group.run(3_000);
    return group;
  }

  private static boolean isAsleep(TestGroup group) {
    return group.nodes.stream().filter(TestNode::hasReplica).allMatch(TestNode::isAsleep);
  }
}
