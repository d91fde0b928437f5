package io.tallyhall.replication.local;

import io.tallyhall.replication.persistence.ReplicaLogRecord.Committed;

/**
 * Logs how far each replica has committed, within 150 ms. An entry notes only the commits before
 * it, and {@link HistoryCheck} can tell a folder from a trial only by commits that are known.
 */
final class CommitNotes {
  private static final int TICKS_PER_NOTE = 3;

  private final HostContext host;
  private final ReplicaQueue due = new ReplicaQueue(ReplicaQueue.Purpose.NOTE_COMMIT);
  private long tick;

  CommitNotes(HostContext host) {
    this.host = host;
  }

  void stepped(LocalReplica replica) {
    if (replica.raft().committed() > replica.notedIndex) {
      due.add(replica);
    }
  }

  void tick() {
    if (++tick % TICKS_PER_NOTE == 0 && host.replicaLog().hasRoom()) {
      due.drain(this::note);
    }
  }

  private void note(LocalReplica replica) {
    if (!replica.isRetired() && replica.raft().committed() > replica.notedIndex) {
      replica.notedIndex = replica.raft().committed();
      host.replicaLog().write(new Committed(replica.group(), replica.notedIndex));
    }
  }
}
