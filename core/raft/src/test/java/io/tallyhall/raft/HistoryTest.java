package io.tallyhall.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.raft.Message.Accepted;
import io.tallyhall.raft.TestGroup.Envelope;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryTest {
  private final TestGroup group = new TestGroup(3);

  @Test
  void eachRunSignsOnceHoweverOftenItLeads() {
    for (long next : List.of(2L, 3L, 2L, 3L, 2L)) {
      handOverTo(next);
    }
    assertThat(group.raft(1).appliedHistory().signatures()).hasSize(2);

    group.node(3).crash();
    group.node(3).restart();
    handOverTo(3);

    assertThat(group.raft(1).appliedHistory().signatures()).hasSize(3).doesNotHaveDuplicates();
  }

  @Test
  void itOutlastsCompactionSnapshotsAndRestarts() {
    group.isolate(3);
    handOverTo(2);
    group.commit(2, "signed");
    group.run(2_000);
    group.node(2).checkpoint(0);
    group.heal();
    group.await(() -> group.raft(3).applied().equals(group.raft(2).applied()));
    group.node(3).crash();
    group.node(3).restart();

    assertThat(group.node(2).snapshotsShipped).isPositive();
    assertThat(group.raft(3).appliedHistory().signatures())
        .hasSize(1)
        .isEqualTo(group.raft(2).appliedHistory().signatures());
  }

  @Test
  void aLeaderFromBeforeTheUpgradeSignsOnceAllReadThat() {
    group.signs = false;
    handOverTo(2);
    group.commit(2, "before");
    assertThat(group.raft(2).appliedHistory()).isEqualTo(History.NONE);

    group.signs = true;
    group.commit(2, "after");
    group.run(200);

    assertThat(group.raft(1).appliedHistory().signatures()).hasSize(1);
  }

  @Test
  void theCommitOfASignatureIsLoggedAtOnce() {
    handOverTo(2);
    long signed = group.raft(3).appliedHistory().signatures().getLast().index();

    assertThat(group.node(3).disk.read().start().committed()).isEqualTo(signed);
  }

  @Test
  void anotherCopysEntriesAreReplacedThoughTheirTermsAreTheSame() {
    TestDisk tried = trial(false).node(3).disk;
    commitInTheSameTermAsTheTrial();

    group.node(3).restartFrom(tried);

    group.await(() -> group.node(3).applied.contains("real 4"));
    assertThat(group.node(3).applied).doesNotContain("tried");
  }

  @Test
  void aFollowerAcknowledgesNothingToALeaderThatContradictsItsCommits() {
    TestGroup trial = trial(true);
    List<Envelope> real = group.record();
    commitInTheSameTermAsTheTrial();
    trial.isolate(3);
    List<Envelope> sent = trial.record();

    real.stream().filter(one -> one.from() == 2 && one.to() == 3).forEach(trial::deliver);
    trial.run(20);

    assertThat(sent).noneMatch(one -> one.from() == 3 && one.message() instanceof Accepted);
    assertThat(trial.node(3).applied).containsExactly("tried");
  }

  @Test
  void onlyAnUncommittedEntryIsDropped() {
    handOverTo(2);
    Raft raft = group.raft(3);
    long last = raft.lastIndex();
    raft.dropFrom(raft.marks().getFirst());
    assertThat(raft.lastIndex()).isEqualTo(last);

    group.node(3).restartFrom(trial(false).node(3).disk);
    Raft tried = group.raft(3);
    tried.dropFrom(tried.marks().getLast());

    assertThat(tried.lastIndex()).isEqualTo(LogId.FIRST.index());
    assertThat(tried.marks()).containsExactly(new History.Mark(LogId.FIRST, History.UNSIGNED));
  }

  private void commitInTheSameTermAsTheTrial() {
    handOverTo(2);
    for (int i = 0; i < 5; i++) {
      group.commit(2, "real " + i);
    }
  }

  private static TestGroup trial(boolean commits) {
    var trial = new TestGroup(3, 2);
    trial.node(1).act(raft -> raft.transferTo(2));
    trial.blocked = one -> !commits && one.message() instanceof Accepted reply && reply.term() > 1;
    trial.await(trial.node(2)::isServing);
    trial.node(2).propose("tried");
    trial.run(100);
    assertThat(trial.raft(3).lastIndex()).isEqualTo(3);
    return trial;
  }

  private void handOverTo(long next) {
    Raft leader = group.awaitLeader().raft();
    group.await(() -> leader.transferTo(next));
    group.await(group.node(next)::isServing);
    group.run(400);
  }
}
