package io.tallyhall.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.raft.Message.Append;
import io.tallyhall.raft.Message.Question;
import io.tallyhall.raft.Message.Report;
import io.tallyhall.raft.TestGroup.Envelope;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 1 leads at first. */
class ResumedReplicaTest {
  private final TestGroup group = new TestGroup(3);

  @Test
  void twoResumedVotersGoOnWithoutTheThird() {
    group.commit(1, "before");
    group.node(3).crash();
    resume(1);
    resume(2);

    group.commit(group.awaitLeader().id, "after");
    group.await(() -> group.node(2).applied.equals(List.of("before", "after")));
  }

  @Test
  void anOldDiskAsksAgainOnceALeaderHasLostWhatItCommittedUnsynced() {
    group.sleeps = false;
    group.commit(1, "before");
    TestDisk old = group.node(2).disk.copy();
    group.node(1).syncMillis = 1_000_000;
    group.blocked = one -> one.from() == 1 && one.to() == 3;
    group.node(1).propose("acknowledged");
    group.run(20);

    // Node 3 answers before it has the entry, and node 2's old acknowledgement then commits it.
    List<Envelope> sent = group.record();
    group.blocked = one -> one.to() == 1 || one.from() == 1;
    group.node(2).restartFrom(old);
    group.await(() -> sent.stream().anyMatch(one -> one.message() instanceof Report));
    group.run(5);
    group.blocked = one -> one.to() == 2 || one.from() == 2;
    group.await(() -> group.node(1).applied.contains("acknowledged"));

    group.isolate(3);
    group.node(1).syncMillis = 1;
    resume(1);
    group.run(5_000);
    assertThat(group.leader()).isEmpty();

    group.heal();
    group.await(() -> group.node(2).applied.contains("acknowledged"));
  }

  @Test
  void aHeartbeatFromBeforeItsStartDoesNotMakeItCaughtUp() {
    group.sleeps = false;
    group.commit(1, "before");
    List<Envelope> sent = group.record();
    group.run(400);
    Envelope heartbeat =
        sent.stream()
            .filter(one -> one.to() == 2 && one.message() instanceof Append)
            .toList()
            .getLast();
    group.node(2).crashWithoutReboot();
    group.commit(1, "meanwhile");
    group.blocked = one -> one.to() == 2 && !(one.message() instanceof Report);
    group.node(2).restart();
    group.node(2).receive(1, heartbeat.message());
    group.run(400);
    assertThat(sent).anyMatch(one -> one.from() == 2 && one.message() instanceof Question);
    assertThat(group.raft(2).hasCaughtUp()).isFalse();

    group.heal();
    group.await(group.raft(2)::hasCaughtUp);
    assertThat(group.raft(2).lastIndex()).isEqualTo(group.raft(1).lastIndex());
  }

  @Test
  void norDoesTheAnswerOfAnOldDisk() {
    group.commit(1, "before");
    group.run(100);
    TestDisk old = group.node(3).disk.copy();
    group.node(2).crashWithoutReboot();
    group.commit(1, "meanwhile");
    group.isolate(1);
    group.node(3).restartFrom(old);
    group.node(2).restart();
    group.run(2_000);
    assertThat(group.raft(2).hasCaughtUp()).isFalse();

    group.heal();
    group.await(group.raft(2)::hasCaughtUp);
  }

  private void resume(long node) {
    group.node(node).crashWithoutReboot();
    group.node(node).restart();
  }
}
