package io.tallyhall.replication;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.platform.Environment;
import io.tallyhall.raft.Membership;
import io.tallyhall.raft.Raft;
import io.tallyhall.raft.RaftStart;
import io.tallyhall.raft.Vote;
import io.tallyhall.replication.JournalRecord.Appended;
import io.tallyhall.replication.JournalRecord.Committed;
import io.tallyhall.replication.JournalRecord.Dropped;
import io.tallyhall.replication.JournalRecord.Repaired;
import io.tallyhall.replication.JournalRecord.SplitApplied;
import io.tallyhall.replication.JournalRecord.Started;
import io.tallyhall.replication.JournalRecord.Voted;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.StorageSettings;
import io.tallyhall.storage.log.SharedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rebuilds a node's replicas from its checkpoint and the log after it, blocking.
 *
 * <p>The log is replayed in the order in which things happened. So a parent is applied through its
 * split, putting its records again, before anything of a child is read, and before a snapshot
 * replaces it. Damage leaves an earlier state or none, which is no worse than an old disk: every
 * replica starts as recovering.
 */
final class Recovery {
  private static final Logger LOG = LoggerFactory.getLogger(Recovery.class);

  private final Machines machines;
  private final SnapshotFiles snapshotFiles;
  private final TreeMap<Long, RecoveredReplica> replicas = new TreeMap<>();
  private final TreeMap<Long, Membership> tombstones = new TreeMap<>();
  private final Damage damage = new Damage();

  /** Found in this start. */
  private boolean lostState;

  Recovery(Machines machines, SnapshotFiles snapshotFiles) {
    this.machines = machines;
    this.snapshotFiles = snapshotFiles;
  }

  SharedLog run(Environment environment, StorageSettings settings) throws IOException {
    Checkpoint checkpoint;
    try {
      checkpoint = Checkpoint.read(environment.disk());
    } catch (DamagedException e) {
      return startOver(environment, settings, e);
    }
    long logStart = load(checkpoint);
    SharedLog log =
        SharedLog.open(
            environment,
            settings,
            logStart,
            (_, record) -> replay(JournalRecord.read(new ByteReader(record))));
    if (log.isDamaged()) {
      noteDamage("the log has lost synced records");
    }
    for (RecoveredReplica replica : replicas.values()) {
      requirePeers(lostState, replica.group(), replica.start().membership().voters());
    }
    snapshotFiles.deleteUnused();
    return log;
  }

  /** A group's only replica has nobody to rebuild from, so it must not go on from less. */
  static void requirePeers(boolean lostState, long group, List<Long> voters)
      throws DamagedException {
    if (lostState && voters.size() == 1) {
      throw new DamagedException(
          "the data folder is damaged and holds the only replica of group " + group);
    }
  }

  Collection<RecoveredReplica> replicas() {
    return replicas.values();
  }

  Map<Long, Membership> tombstones() {
    return tombstones;
  }

  Damage damage() {
    return damage;
  }

  /** The log means nothing without its checkpoint. */
  private SharedLog startOver(
      Environment environment, StorageSettings settings, DamagedException cause)
      throws IOException {
    noteDamage(cause.getMessage());
    SharedLog log = SharedLog.open(environment, settings, 0, (_, _) -> {});
    Checkpoint.empty(log.end(), true).write(environment.disk());
    log.dropBefore(log.end());
    snapshotFiles.deleteUnused();
    return log;
  }

  private long load(Checkpoint checkpoint) {
    damage.load(checkpoint.lostState(), checkpoint.repaired());
    tombstones.putAll(checkpoint.tombstones());
    for (Checkpoint.Part part : checkpoint.parts()) {
      SavedReplica saved = part.replica();
      List<byte[]> pieces = new ArrayList<>();
      part.image().encode(pieces::add);
      Descriptor descriptor = saved.descriptor();
      AppliedState state =
          descriptor == null ? null : machines.restore(saved.group(), descriptor, pieces);
      put(saved.group(), saved.start(), state);
    }
    return checkpoint.logStart();
  }

  private void replay(JournalRecord record) {
    long group = record.group();
    switch (record) {
      case Appended r -> replica(group).append(r.entry(), r.committed());
      case Voted r -> replica(group).vote(r.vote());
      case Committed r -> replica(group).commit(r.index());
      case SplitApplied r -> split(replica(group), r);
      case Started r -> start(r);
      case Repaired _ -> {
        // The record may be older than the damage that this replay has found.
        if (!lostState) {
          damage.repaired(group);
        }
      }
      case Dropped r -> {
        replicas.remove(group);
        tombstones.put(group, r.removedBy());
      }
    }
  }

  private void split(RecoveredReplica parent, SplitApplied split) {
    for (AppliedState.Child child : parent.applyThrough(split.index())) {
      if (split.children().contains(child.group())) {
        List<Long> voters = parent.appliedMembership().voters();
        RaftStart start = RaftStart.founding(Raft.NOBODY, voters, child.firstLeader());
        put(child.group(), start.filling(replica(child.group()).vote()), child.state());
      }
    }
  }

  private void start(Started started) {
    long group = started.group();
    RaftStart start = started.replica().start();
    Descriptor descriptor = requireNonNull(started.replica().descriptor());
    try {
      put(
          group,
          start,
          started.snapshot() == Started.FOUNDED
              ? machines.empty(group, descriptor)
              : machines.restore(group, descriptor, snapshotFiles.read(started.snapshot())));
    } catch (DamagedException e) {
      noteDamage(e.getMessage());
      put(group, RaftStart.empty(start.vote(), Membership.NONE), null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void put(long group, RaftStart start, @Nullable AppliedState state) {
    replicas.put(group, new RecoveredReplica(group, start, state));
    if (state != null) {
      tombstones.remove(group);
    }
  }

  /** Empty replicas have no record of their own making. */
  private RecoveredReplica replica(long group) {
    return replicas.computeIfAbsent(
        group,
        _ -> {
          Membership removedBy = tombstones.getOrDefault(group, Membership.NONE);
          return new RecoveredReplica(group, RaftStart.empty(Vote.NONE, removedBy), null);
        });
  }

  private void noteDamage(@Nullable String what) {
    LOG.warn("The data folder is damaged, so replicas will rebuild from their peers: {}", what);
    lostState = true;
    damage.found();
  }
}
