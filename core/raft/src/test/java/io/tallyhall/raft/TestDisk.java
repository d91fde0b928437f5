package io.tallyhall.raft;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An ordered log with a synced prefix, which tests can cut short, copy and restore. */
final class TestDisk {
  /** {@code digest} stands for the state machine: a hash of every entry applied. */
  record Snapshot(LogId last, Membership membership, History history, long digest) {}

  record Committed(long index) {}

  record Dropped(Membership removedBy) {}

  /** What a restart finds; {@code start} is null if there is no replica. */
  record Contents(@Nullable RaftStart start, long digest, Membership removedBy) {}

  private final List<Object> records = new ArrayList<>();
  private int synced;

  long write(Object record) {
    records.add(record);
    return records.size();
  }

  int size() {
    return records.size();
  }

  int unsynced() {
    return records.size() - synced;
  }

  void sync(int through) {
    synced = Math.max(synced, through);
  }

  /** A power cut that spares the first {@code spared} unsynced records. */
  void cut(int spared) {
    records.subList(synced + spared, records.size()).clear();
    synced = records.size();
  }

  TestDisk copy() {
    var copy = new TestDisk();
    copy.records.addAll(records.subList(0, synced));
    copy.synced = synced;
    return copy;
  }

  Contents read() {
    Vote vote = Vote.NONE;
    Snapshot snapshot = null;
    Membership removedBy = Membership.NONE;
    List<Entry> entries = new ArrayList<>();
    long committed = 0;
    for (Object record : records) {
      switch (record) {
        case Vote written -> vote = written;
        case Entry entry -> entries.add(entry);
        case Committed note -> committed = Math.max(committed, note.index());
        case Snapshot written -> snapshot = written;
        case Dropped dropped -> {
          removedBy = dropped.removedBy();
          snapshot = null;
          entries.clear();
          committed = 0;
        }
        default -> throw new AssertionError(record);
      }
    }
    if (snapshot == null) {
      return new Contents(null, 0, removedBy);
    }
    return new Contents(
        RaftStart.restarted(
            vote, snapshot.last(), snapshot.membership(), snapshot.history(), entries, committed),
        snapshot.digest(),
        removedBy);
  }
}
