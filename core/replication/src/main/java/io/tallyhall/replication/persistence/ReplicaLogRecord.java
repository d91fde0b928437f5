package io.tallyhall.replication.persistence;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.platform.Life;
import io.tallyhall.raft.Entry;
import io.tallyhall.raft.Membership;
import io.tallyhall.raft.Vote;
import io.tallyhall.replication.Groups;
import io.tallyhall.storage.records.StoreVersion;
import java.util.List;

/** One event in the life of a replica, as the shared log holds it. */
public sealed interface ReplicaLogRecord {
  /** Release 0.5.0 put a repair of this group before some records, for 0.4.0 to skip them. */
  long NO_GROUP = -1;

  long group();

  /** An entry, and how far the log was known to be committed when it came. */
  record Appended(long group, Entry entry, long committed) implements ReplicaLogRecord {}

  record Voted(long group, Vote vote) implements ReplicaLogRecord {}

  record Committed(long group, long index) implements ReplicaLogRecord {}

  /** The split at {@code index} was applied, and made these children on this node. */
  record SplitApplied(long group, long index, List<Long> children) implements ReplicaLogRecord {}

  /**
   * The merge at {@code index} was applied, and the absorbed group is gone.
   *
   * @param sealedIndex how far that group's replica here had come; 0 unless it had all its records
   */
  record MergeApplied(long group, long index, long absorbed, long sealedIndex, Bounds taken)
      implements ReplicaLogRecord {}

  /** The replica starts over from a snapshot's file, or with {@link #FOUNDED} from nothing. */
  record Started(SavedReplica replica, long snapshot) implements ReplicaLogRecord {
    public static final long FOUNDED = 0;

    @Override
    public long group() {
      return replica.group();
    }
  }

  record Dropped(long group, Membership removedBy) implements ReplicaLogRecord {}

  /** The replica has recovered from its peers since the disk was last found damaged. */
  record Repaired(long group) implements ReplicaLogRecord {}

  /** What a peer has said of its disk. It is of no one group. */
  record Witnessed(long node, DiskMark mark) implements ReplicaLogRecord {
    @Override
    public long group() {
      return Groups.DIRECTORY;
    }
  }

  /** A peer showed that the disk was an old copy; see {@link DamagedGroups#found}. */
  record FoundOld(boolean recalled) implements ReplicaLogRecord {
    @Override
    public long group() {
      return Groups.DIRECTORY;
    }
  }

  /** Release 0.5.0 took the folder for a trial's, by evidence that later releases do not keep. */
  record FoundForked(long group) implements ReplicaLogRecord {}

  record Promised(long group, AlonePromise promise) implements ReplicaLogRecord {}

  /** A seal, or a note on the runs of this node or a peer, from a release up to 0.5.0. */
  record Obsolete(long group) implements ReplicaLogRecord {}

  /** The replica needs to ask nobody after a restart that keeps this {@code LogNote#lineage}. */
  record Recovered(long group, long lineage) implements ReplicaLogRecord {}

  /** The latest life of that node, as learned under that lineage. It is of no one group. */
  record LifeKnown(long node, Life life, long lineage) implements ReplicaLogRecord {
    @Override
    public long group() {
      return Groups.DIRECTORY;
    }
  }

  /** What follows relies on the record store having come this far. It is of no one group. */
  record StoreSaved(StoreVersion version) implements ReplicaLogRecord {
    @Override
    public long group() {
      return Groups.DIRECTORY;
    }
  }

  default void write(ByteWriter out) {
    switch (this) {
      case Appended r -> r.entry().write(out.u8(0).fixed64(group()).varint(r.committed()));
      case Voted r -> r.vote().write(out.u8(1).fixed64(group()));
      case Committed r -> out.u8(2).fixed64(group()).varint(r.index());
      case SplitApplied r ->
          out.u8(3).fixed64(group()).varint(r.index()).list(r.children(), (c, o) -> o.fixed64(c));
      case MergeApplied r ->
          r.taken()
              .write(
                  out.u8(27)
                      .fixed64(group())
                      .varint(r.index())
                      .fixed64(r.absorbed())
                      .varint(r.sealedIndex()));
      case Started r -> r.replica().write(out.u8(4).fixed64(r.snapshot()));
      case Dropped r -> r.removedBy().write(out.u8(5).fixed64(group()));
      case Repaired _ -> out.u8(6).fixed64(group());
      case StoreSaved r -> r.version().write(out.u8(7));
      case Obsolete _ -> out.u8(8).fixed64(group());
      case LifeKnown r ->
          out.u8(26)
              .fixed64(r.node())
              .fixed64(r.life().place())
              .fixed64(r.life().start())
              .fixed64(r.life().number())
              .fixed64(r.lineage());
      case Recovered r -> out.u8(20).fixed64(group()).fixed64(r.lineage());
      case FoundForked _ -> out.u8(10).fixed64(group());
      case FoundOld r -> out.u8(9).fixed64(group()).bool(r.recalled());
      case Promised r -> r.promise().write(out.u8(12).fixed64(group()));
      case Witnessed r -> r.mark().write(out.u8(11).fixed64(r.node()));
    }
  }

  static ReplicaLogRecord read(ByteReader in) {
    int tag = in.u8();
    long id = in.fixed64();
    return switch (tag) {
      case 0 -> {
        long committed = in.varint();
        yield new Appended(id, Entry.read(in), committed);
      }
      case 1 -> new Voted(id, Vote.read(in));
      case 2 -> new Committed(id, in.varint());
      case 3 -> new SplitApplied(id, in.varint(), in.list(ByteReader::fixed64));
      case 4 -> new Started(SavedReplica.read(in), id);
      case 5 -> new Dropped(id, Membership.read(in));
      case 6 -> id == NO_GROUP ? read(in) : new Repaired(id);
      case 7 -> new StoreSaved(new StoreVersion(id, in.varint()));
      case 8, 13, 15, 16 -> new Obsolete(id);
      case 9 -> new FoundOld(in.bool());
      case 10 -> new FoundForked(id);
      case 11 -> new Witnessed(id, DiskMark.read(in));
      case 12 -> new Promised(id, AlonePromise.read(in));
      case 20 -> new Recovered(id, in.fixed64());
      case 26 ->
          new LifeKnown(id, new Life(in.fixed64(), in.fixed64(), in.fixed64()), in.fixed64());
      case 27 -> new MergeApplied(id, in.varint(), in.fixed64(), in.varint(), Bounds.read(in));
      default -> throw new MalformedException("no log record has the tag " + tag);
    };
  }
}
