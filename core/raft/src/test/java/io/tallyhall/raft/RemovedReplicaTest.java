package io.tallyhall.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Node 2 was replaced by node 5 and dropped its replica. A leader has now made it an empty one. */
class RemovedReplicaTest implements RaftHost {
  private static final Membership BEFORE =
      new Membership(new LogId(7, 9), List.of(1L, 2L, 3L), List.of());
  private static final Membership REMOVAL =
      new Membership(new LogId(8, 14), List.of(1L, 3L, 5L), List.of());

  private final List<Message> sent = new ArrayList<>();
  private final Raft raft =
      Raft.start(1, 2, RaftStart.empty(Vote.NONE, REMOVAL), this, new SplittableRandom(1));

  /** Otherwise it would make a majority of the old voters with a node whose disk has forgotten. */
  @Test
  void refusesASnapshotFromBeforeItsRemovalAndStillTellsOfTheNewVoters() {
    assertThat(raft.install(new LogId(7, 10), BEFORE, History.NONE)).isFalse();

    raft.receive(1, new Message.Question(1, 0));
    raft.persisted(1);
    raft.flush();
    assertThat(sent)
        .filteredOn(Message.Report.class::isInstance)
        .extracting(report -> ((Message.Report) report).settled())
        .containsExactly(REMOVAL);
  }

  @Test
  void takesASnapshotOnceItIsAddedAgain() {
    var again = new Membership(new LogId(8, 20), List.of(1L, 3L, 5L), List.of(2L));

    assertThat(raft.install(new LogId(8, 20), again, History.NONE)).isTrue();
  }

  @Override
  public void send(long node, Message message) {
    sent.add(message);
  }

  @Override
  public PeerNodes peerNodes() {
    throw new AssertionError("it neither leads nor follows");
  }

  @Override
  public long write(Entry entry) {
    return 1;
  }

  @Override
  public long write(Vote vote) {
    return 1;
  }

  @Override
  public long writeCommitted(long index) {
    return 1;
  }

  @Override
  public void snapshotNeeded(long node) {
    throw new AssertionError("it does not lead");
  }
}
