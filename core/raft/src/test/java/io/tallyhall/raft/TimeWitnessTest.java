package io.tallyhall.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeWitnessTest {
  @ParameterizedTest
  @CsvSource({"3, 0", "5, 1", "7, 1"})
  void beingWitnessedCostsARoundTripOnlyWhereTwoAreAMinority(int voters, int roundTrips) {
    TestGroup group = witnessed(voters);

    assertThat(commitMillis(group))
        .isEqualTo(commitMillis(new TestGroup(voters)) + roundTrips * 2 * group.delayMillis);
  }

  /** The node after the voters is a learner, or replaces {@code leaving} in joint consensus. */
  @ParameterizedTest
  @CsvSource({"3,", "3, 1", "3, 2", "4,", "5,", "5, 1", "5, 2", "6,", "7,", "7, 1", "7, 2"})
  void noDiskTakesWhatAnyMinorityStampsAfterSleepingTogether(int voters, @Nullable Long leaving) {
    int tried = 0;
    for (int others = 0; others < 1 << voters; others++) {
      int withTheLeader = others << 2 | 1 << 1;
      LongPredicate slept = node -> (withTheLeader >> node & 1) == 1;
      TestGroup group = withANewcomer(voters, leaving);
      if (!group.raft(1).membership().isQuorum(slept.negate())) {
        continue;
      }
      tried++;
      long before = group.raft(1).lastIndex();
      group.nodes.forEach(node -> node.clockErrorMillis = slept.test(node.id) ? -8_000 : 0);
      group.node(1).propose("stale");
      group.run(500);

      assertThat(group.nodes)
          .filteredOn(TestNode::hasReplica)
          .as("sleepers %s", Integer.toBinaryString(withTheLeader))
          .allMatch(node -> node.raft().stored() == before);
    }
    assertThat(tried).isPositive();
  }

  /** As in seeds 65002149, 900000100, 900000419, 900000486, 900000804 and 900001099. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true"})
  void twoSleepersOfFiveAreNoWitnessesOnceARepairHasRemovedTwoOthers(
      boolean restarted, boolean askingFirst) {
    TestGroup group = withANewcomer(5, null);
    group.node(4).crash();
    group.node(5).crash();
    group.change(1, Membership.Change.REMOVE, 5);
    group.change(1, Membership.Change.REMOVE, 4);
    group.run(1_000);
    if (restarted) {
      for (long node = 1; node <= 3; node++) {
        group.node(node).crash();
        group.node(node).restart();
      }
    }
    group.delayMillis = askingFirst ? 500 : 1;
    if (askingFirst) {
      group.node(1).propose("too late for an offer");
    }
    group.run(15_000);
    TestNode leader = group.awaitLeader();
    assertThat(leader.raft().mustConfirmTime()).isEqualTo(askingFirst);
    long before = leader.raft().lastIndex();

    leader.clockErrorMillis = -4_000;
    group.node(leader.id % 3 + 1).clockErrorMillis = -4_000;

    if (askingFirst) {
      long question = leader.raft().askTime();
      group.run(3_000);
      assertThat(leader.raft().isTimeConfirmed(question)).isFalse();
    } else {
      leader.propose("stale");
      group.run(500);
      assertThat(List.of(1, 2, 3)).allMatch(node -> group.raft(node).stored() == before);
    }
  }

  @Test
  void theFullSizeIsStoredAndInheritedUntilTheGroupIsWholeAgain() {
    Membership five = Membership.first(List.of(1L, 2L, 3L, 4L, 5L));
    Membership four = Membership.first(List.of(1L, 2L, 3L, 4L));
    Membership three = new Membership(LogId.FIRST, List.of(1L, 2L, 3L), List.of(6L));
    Membership shrunk = three.following(four.following(five));

    assertThat(Entry.of(shrunk).membership()).isEqualTo(shrunk);
    assertThat(shrunk.ofChild().areWitnesses(node -> node < 3)).isFalse();
    assertThat(five.following(four.following(shrunk))).isEqualTo(five);
    assertThat(three.following(four.following(three))).isEqualTo(three);
  }

  @Test
  void whatALeaderThatIsAheadStampsIsNeverStored() {
    TestGroup group = witnessed(3);
    long before = group.raft(1).lastIndex();
    group.node(1).clockErrorMillis = 1_000;
    group.node(1).propose("early");
    group.run(500);

    assertThat(List.of(1, 2, 3)).allMatch(node -> group.raft(node).stored() == before);
  }

  @Test
  void aLeaderThatIsAheadIsNotConfirmedOverSlowLinks() {
    TestGroup group = witnessed(3);
    group.delayMillis = 1_000;
    group.run(3_000);
    TestNode leader = group.awaitLeader();
    leader.clockErrorMillis = 3_000;
    group.run(100);
    long question = leader.raft().askTime();
    group.run(4_000);

    assertThat(leader.raft().isTimeConfirmed(question)).isFalse();
  }

  /** With five voters, a second clock leaps too. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void overSlowLinksALeaderThatLeapsMayStampOnlyWhatItsWitnessesHaveShown(int voters) {
    TestGroup group = witnessed(voters);
    group.delayMillis = 1_000;
    group.run(3_000);
    TestNode leader = group.awaitLeader();
    long askedMillis = group.millis();
    long question = leader.raft().askTime();
    group.await(() -> leader.raft().isTimeConfirmed(question));

    leader.clockErrorMillis = 2_500;
    group.node(leader.id % voters + 1).clockErrorMillis = voters == 5 ? 2_500 : 0;

    for (int step = 0; step < 50; step++) {
      leader.raft().askTime();
      assertThat(leader.raft().latestStampMillis()).isBetween(askedMillis, group.millis());
      group.run(100);
    }
  }

  @Test
  void aFollowerThatDoubtsItsTimeIsNoWitness() {
    TestGroup group = witnessed(3);
    group.isolate(3);
    group.node(2).knowsTime = false;
    group.node(1).propose("a");
    group.run(500);
    assertThat(group.node(1).applied).isEmpty();

    group.node(2).knowsTime = true;
    group.await(() -> group.node(1).applied.contains("a"));
  }

  @Test
  void aLeaderOfFiveDecidesBesideTwoFollowersWhoseClocksAreWrong() {
    TestGroup group = witnessed(5);
    group.node(2).clockErrorMillis = 60_000;
    group.node(3).clockErrorMillis = 60_000;
    group.commit(1, "a");

    group.await(() -> group.node(2).applied.equals(List.of("a")));
    assertThat(group.raft(1).servingTerm()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowerAnswersAnOfferOnlyIfItCannotAcknowledgeItInTheSameTurn(boolean synced) {
    TestGroup group = witnessed(3);
    group.run(100);
    List<TestGroup.Envelope> sent = group.record();
    group.isolate(1);
    group.node(1).propose("a");
    Message offer = sent.getFirst().message();
    sent.clear();

    group.raft(2).receive(1, offer);
    if (synced) {
      group.raft(2).persisted(group.node(2).disk.size());
    }
    group.raft(2).flush();

    assertThat(sent)
        .singleElement()
        .extracting(TestGroup.Envelope::message)
        .isInstanceOf(synced ? Message.Accepted.class : Message.Witnessed.class);
  }

  @Test
  void nothingAboutTimeIsSentForEntriesThatCarryNone() {
    TestGroup group = new TestGroup(3);
    group.sleeps = false;
    List<TestGroup.Envelope> sent = group.record();
    group.commit(1, "a");
    group.run(1_000);

    assertThat(group.raft(1).mustConfirmTime()).isFalse();
    assertThat(sent)
        .extracting(TestGroup.Envelope::message)
        .hasOnlyElementsOfTypes(Message.Append.class, Message.Accepted.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatALeaderThatIsBehindStampsIsNeverCommittedEvenIfItLeadsAgain(boolean crashes) {
    TestGroup group = witnessed(3);
    group.isolate(3);
    group.node(1).clockErrorMillis = -1_000;
    group.node(1).propose("stale");
    group.run(200);
    if (crashes) {
      group.node(1).crash(group.node(1).disk.unsynced());
      group.node(1).restart();
    }
    group.await(() -> !group.node(1).isServing());

    group.node(1).clockErrorMillis = 0;
    group.heal();
    group.commit(group.awaitLeader().id, "fresh");
    group.run(1_000);
    assertThat(group.node(1).applied).containsExactly("fresh");
  }

  @Test
  void puttingTheClockRightDoesNotSaveWhatItStamped() {
    TestGroup group = witnessed(3);
    group.node(1).clockErrorMillis = -20_000;
    group.node(1).propose("stale");
    group.run(20);
    group.node(1).clockErrorMillis = 0;
    group.node(1).leaps++;
    group.run(200);

    group.commit(group.awaitLeader().id, "fresh");
    assertThat(group.awaitLeader().applied).containsExactly("fresh");
  }

  @Test
  void anOfferThatOnlyWaitedIsMadeAgainInTheSameTerm() {
    TestGroup group = witnessed(3);
    long term = group.raft(1).term();
    group.node(1).propose("a");
    group.nodes.forEach(node -> node.clockErrorMillis = 5_000);

    group.await(() -> group.node(1).applied.contains("a"));
    assertThat(group.raft(1).term()).isEqualTo(term);
  }

  @Test
  void aFollowerWhoseClockIsAheadStillGetsEveryEntry() {
    TestGroup group = witnessed(3);
    group.node(3).clockErrorMillis = 60_000;
    group.commit(1, "a");
    group.commit(1, "b");

    group.await(() -> group.node(3).applied.equals(List.of("a", "b")));
  }

  @Test
  void overSlowLinksALeaderAsksFirstAndOffersAgainOnceTheyAreQuick() {
    TestGroup group = witnessed(3);
    group.delayMillis = 1_000;
    group.run(3_000);
    TestNode leader = group.awaitLeader();
    assertThat(leader.raft().mustConfirmTime()).isTrue();
    long question = leader.raft().askTime();
    assertThat(group.await(() -> leader.raft().isTimeConfirmed(question))).isGreaterThan(1_999);

    leader.clockErrorMillis = -3_000;
    long whileBehind = leader.raft().askTime();
    group.run(4_000);
    assertThat(leader.raft().isTimeConfirmed(whileBehind)).isFalse();

    leader.clockErrorMillis = 0;
    group.delayMillis = 1;
    group.await(() -> leader.isServing() && !leader.raft().mustConfirmTime());
  }

  @ParameterizedTest
  @CsvSource({"1, LEADING_OVER_QUICK_LINKS", "1000, LEADING"})
  void aSplitsChildAsksFirstOnlyIfItsParentDoes(int delayMillis, RaftStart.Mode mode) {
    TestGroup group = witnessed(3);
    group.delayMillis = delayMillis;
    group.run(3_000);
    TestNode leader = group.awaitLeader();
    leader.propose("split");

    Entry split = leader.raft().entriesAfter(0).getLast();
    assertThat(leader.raft().childStart(split, leader.raft().leader()).mode()).isEqualTo(mode);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIdleLeaderThatComesToNeedAFarVoterAsksFirstAndKeepsItsTermUnlessItLeaps(boolean leaps) {
    TestGroup group = witnessed(3);
    long term = group.raft(1).term();
    while (group.delayMillis < 1_000 && !group.raft(1).mustConfirmTime()) {
      group.delayMillis++;
      group.run(10);
    }
    assertThat(group.raft(1).latestStampMillis()).isZero();

    group.node(1).leaps += leaps ? 1 : 0;
    long question = group.raft(1).askTime();
    group.await(() -> group.raft(1).isTimeConfirmed(question) || !group.node(1).isServing());

    assertThat(group.raft(1).servingTerm()).isEqualTo(leaps ? 0 : term);
  }

  /** A replica with an old disk may have acknowledged it, and must learn that it exists. */
  @Test
  void aReportWaitsUntilTheOfferedEntryIsSynced() {
    TestGroup group = witnessed(3);
    List<TestGroup.Envelope> sent = group.record();
    group.blocked = envelope -> envelope.message() instanceof Message.Witnessed;
    group.nodes.stream().skip(1).forEach(node -> node.syncMillis = 100);
    long index = group.node(1).propose("a");
    group.node(1).receive(2, new Message.Question(7, 0));
    group.run(50);
    assertThat(sent).noneMatch(envelope -> envelope.message() instanceof Message.Report);

    group.run(100);
    assertThat(sent)
        .anyMatch(e -> e.message() instanceof Message.Report r && r.last().index() == index);
  }

  private static TestGroup witnessed(int voters) {
    TestGroup group = new TestGroup(voters);
    group.witnessesTime = true;
    group.await(() -> !group.raft(1).mustConfirmTime());
    return group;
  }

  private static TestGroup withANewcomer(int voters, @Nullable Long leaving) {
    TestGroup group = witnessed(voters);
    group.change(1, Membership.Change.ADD_LEARNER, voters + 1);
    if (leaving != null) {
      group.await(() -> group.raft(1).swap(voters + 1, leaving));
    }
    group.run(500);
    return group;
  }

  private static int commitMillis(TestGroup group) {
    group.nodes.forEach(node -> node.syncMillis = 5);
    group.run(1_000);
    group.node(1).propose("a");
    return group.await(() -> group.node(1).applied.contains("a"));
  }
}
