package io.tallyhall.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.raft.Message.Accepted;
import io.tallyhall.raft.Message.Append;
import io.tallyhall.raft.Message.Rejected;
import io.tallyhall.raft.TestGroup.Envelope;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicationTest {
  private final TestGroup group = new TestGroup(3);

  @Test
  void aLeaderSendsBeforeItsSyncButCountsItselfOnlyAfter() {
    group.node(3).crash();
    group.node(1).syncMillis = 100;

    long index = group.node(1).propose("a");
    group.run(99);
    assertThat(group.raft(2).lastIndex()).isEqualTo(index);
    assertThat(group.node(1).applied).isEmpty();

    group.run(1);
    assertThat(group.node(1).applied).containsExactly("a");
  }

  @Test
  void aFollowerAcknowledgesOnlyWhatItHasSynced() {
    group.node(3).crash();
    group.node(2).syncMillis = 2_000;

    group.node(1).propose("a");
    group.run(2_000);
    assertThat(group.node(1).applied).isEmpty();

    group.run(2);
    assertThat(group.node(1).applied).containsExactly("a");
  }

  @Test
  void aCommitCostsNoFurtherMessageUnlessAnnounced() {
    awaitHeartbeat();
    List<Envelope> sent = group.record();

    group.commit(1, "a");
    group.run(20);
    assertThat(sent).hasSize(4);
    assertThat(group.node(2).applied).isEmpty();

    group.node(1).act(Raft::announceCommit);
    group.run(1);
    assertThat(group.node(2).applied).containsExactly("a");
  }

  @Test
  void bytesInFlightToASilentFollowerAreBounded() {
    group.node(3).crash();
    List<Envelope> sent = group.record();
    String command = "x".repeat(64 << 10);

    for (int i = 0; i < 200; i++) {
      group.node(1).propose(command);
    }
    group.await(() -> group.node(1).applied.size() == 200);

    long entriesTo3 =
        sent.stream()
            .filter(envelope -> envelope.to() == 3)
            .mapToLong(envelope -> ((Append) envelope.message()).entries().size())
            .sum();
    assertThat(entriesTo3).isEqualTo(Progress.MAX_IN_FLIGHT_BYTES / command.length());
  }

  @Test
  void oneRejectionRepairsALongDivergentLog() {
    group.isolate(1);
    IntStream.range(0, 5_000).forEach(i -> group.node(1).propose("lost " + i));
    group.run(2_000);
    TestNode second = group.awaitLeader();
    IntStream.range(0, 20_000).forEach(i -> second.propose("kept " + i));
    group.run(500);
    second.act(raft -> raft.transferTo(second.id == 2 ? 3 : 2));
    group.run(100);
    List<Envelope> sent = group.record();

    group.heal();

    assertThat(group.await(() -> group.node(1).applied.size() == 20_000)).isLessThan(200);
    assertThat(sent).filteredOn(envelope -> envelope.message() instanceof Rejected).hasSize(1);
  }

  @Test
  void theLogIsKeptWhileASnapshotIsShipped() {
    group.snapshotMillis = 3_000;
    group.change(1, Membership.Change.ADD_LEARNER, 4);

    for (int i = 0; i < 50; i++) {
      group.commit(1, "command " + i);
      group.node(1).checkpoint(0);
      group.run(100);
    }

    assertThat(group.raft(1).isCaughtUp(4)).isTrue();
    assertThat(group.node(1).snapshotsShipped).isEqualTo(1);
  }

  @Test
  void aLeaderWhoseOnlyFollowerNeedsALongSnapshotStaysInOffice() {
    group.snapshotMillis = 5_000;
    group.isolate(3);
    group.commit(1, "a");
    group.node(1).checkpoint(0);
    group.node(2).crash();
    group.run(2_000);

    group.heal();

    group.commit(group.awaitLeader().id, "b");
    assertThat(group.node(1).snapshotsShipped).isEqualTo(1);
    assertThat(group.raft(1).term()).isEqualTo(2);
  }

  @Test
  void compactionWaitsForALaggardOnlyWithinItsAllowance() {
    group.isolate(3);
    group.commit(1, "a");

    group.node(1).checkpoint(1_000);
    assertThat(group.raft(1).entriesAfter(0)).hasSize(1);

    group.node(1).checkpoint(10);
    assertThat(group.raft(1).logBytes()).isZero();
  }

  @Test
  void aLeaderThatWasCutOffBeforeItStoredItsLastEntryNeedsNoSnapshot() {
    group.witnessesTime = true;
    group.await(() -> !group.raft(1).mustConfirmTime());
    group.commit(1, "a");
    group.blocked = envelope -> envelope.to() == 1;
    group.node(1).propose("b");
    group.run(20);
    group.isolate(1);
    group.run(5_000);
    TestNode successor = group.awaitLeader();
    group.commit(successor.id, "c");
    successor.checkpoint(1_000);

    group.heal();
    group.run(2_000);

    assertThat(group.node(1).applied).isEqualTo(successor.applied).hasSize(3);
    assertThat(successor.snapshotsShipped).isZero();
  }

  @Test
  void aLateSnapshotKeepsAcknowledgedEntriesBeyondIt() {
    awaitHeartbeat();
    group.node(1).propose("a");
    long last = group.node(1).propose("b");
    group.run(10);
    Raft follower = group.raft(2);

    assertThat(follower.install(new LogId(1, last - 1), follower.membership(), History.NONE))
        .isTrue();

    assertThat(follower.lastIndex()).isEqualTo(last);
  }

  @Test
  void aRestartKeepsOnlyTheLastEntryWrittenAtEachIndex() {
    List<Entry> written = List.of(entry(1, 2), entry(1, 3), entry(1, 4), entry(1, 5), entry(2, 4));

    RaftStart start =
        RaftStart.restarted(Vote.NONE, new LogId(1, 2), Membership.NONE, History.NONE, written, 0);

    assertThat(start.entries())
        .extracting(Entry::id)
        .containsExactly(new LogId(1, 3), new LogId(2, 4));
  }

  @Test
  void damagedMessagesAreRefusedAsMalformed() {
    var out = new ByteWriter();
    new Append(1, 0, LogId.FIRST, History.UNSIGNED, List.of(entry(1, 3)), 1).write(out);
    assertThatThrownBy(() -> Message.read(new ByteReader(out.toArray())))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("in place of 2");

    out.clear();
    new Accepted(1, 0, 7, 2, true).write(out);
    assertThatThrownBy(() -> Message.read(new ByteReader(out.array(), 0, out.size() - 1)))
        .isInstanceOf(MalformedException.class);
  }

  private void awaitHeartbeat() {
    List<Envelope> sent = group.record();
    group.await(() -> !sent.isEmpty());
    group.run(5);
  }

  private static Entry entry(long term, long index) {
    return new Entry(term, index, Entry.FIRST_HOST_KIND, new byte[0]);
  }
}
