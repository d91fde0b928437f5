package io.tallyhall.replication.snapshot;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import io.tallyhall.replication.local.StateMemory;
import io.tallyhall.replication.persistence.SnapshotFiles;
import io.tallyhall.replication.snapshot.SnapshotMessage.Kind;
import io.tallyhall.replication.state.AppliedState;
import io.tallyhall.replication.state.GroupConfig;
import io.tallyhall.replication.state.RangeSignature;
import io.tallyhall.replication.state.SnapshotHeader;
import io.tallyhall.storage.Shortage;
import io.tallyhall.storage.records.RecordImport;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Admits incoming snapshots: one for a group, a few for the node, and none that is out of date. */
public final class SnapshotReceiver implements IncomingSnapshot.Destination {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotReceiver.class);

  private static final int MAX_CLOSED = 256;

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private final SnapshotFiles files;
  private final RecordRepair repair;
  private final StateMemory memory;
  private final BooleanSupplier stoppedMustWait;
  private final Map<Long, IncomingSnapshot> byGroup = new LinkedHashMap<>();

  /** By group: records have been imported through this entry, though its state has not come. */
  private final Map<Long, Long> importedThrough = new HashMap<>();

  /** By group: where it has imported records, which its next snapshot may rely on. */
  private final Map<Long, Bounds> copies = new HashMap<>();

  /**
   * Transfers whose senders have been told to give up. Over a slow link their repeated offers still
   * arrive, and would take the room of those that are meant.
   */
  private final SequencedSet<Long> closed = new LinkedHashSet<>();

  private long refusedForMemory;

  public SnapshotReceiver(
      HostContext host,
      ReplicaRegistry replicas,
      SnapshotFiles files,
      RecordRepair repair,
      StateMemory memory,
      BooleanSupplier stoppedMustWait) {
    this.host = host;
    this.replicas = replicas;
    this.files = files;
    this.repair = repair;
    this.memory = memory;
    this.stoppedMustWait = stoppedMustWait;
  }

  public void receive(long from, SnapshotMessage chunk) {
    IncomingSnapshot snapshot = byGroup.get(chunk.group());
    if (snapshot == null || snapshot.transfer() != chunk.transfer()) {
      snapshot =
          chunk.kind() == Kind.OFFER && !closed.contains(chunk.transfer())
              ? admit(from, chunk)
              : null;
    } else if (snapshot.isOver()) {
      snapshot = null;
    }
    if (snapshot == null) {
      closed.add(chunk.transfer());
      if (closed.size() > MAX_CLOSED) {
        closed.removeFirst();
      }
      chunk.closed().send(host.peers(), from);
    } else {
      snapshot.receive(chunk);
    }
  }

  /** Gives up on what has ended, and on what was ordered by a node that no longer leads. */
  public void sweep() {
    importedThrough.keySet().removeIf(group -> replicas.get(group) == null);
    copies.keySet().removeIf(group -> replicas.get(group) == null);
    closeIf((group, snapshot) -> snapshot.isOver() || !isLeader(snapshot.leader(), group));
  }

  /** Where records are needed for replicas that are still being copied here. */
  public Collection<Bounds> copies() {
    return copies.values();
  }

  /** What was imported so far may be among the records that were lost. */
  public void recordsDamaged() {
    closeIf((_, _) -> true);
    importedThrough.clear();
  }

  private @Nullable IncomingSnapshot admit(long from, SnapshotMessage offer) {
    if (!isLeader(offer.leader(from), offer.group())) {
      return null;
    }
    sweep();
    IncomingSnapshot running = byGroup.get(offer.group());
    if (running != null && running.outranksOfferOf(from)) {
      return null;
    }
    // A leader makes one attempt at a time, so it has given up the one before.
    closeIf((group, _) -> group == offer.group());
    LocalReplica replica = requireNonNull(replicas.get(offer.group()));
    if (byGroup.size() >= host.settings().snapshotPlaces(offer.isUrgent())
        || (replica.isStopped() && stoppedMustWait.getAsBoolean())
        || !host.room().takesCopy(replica)) {
      return null;
    }
    IncomingSnapshot snapshot = new IncomingSnapshot(host, files, this, from, offer);
    byGroup.put(offer.group(), snapshot);
    return snapshot;
  }

  private boolean isLeader(long node, long group) {
    LocalReplica replica = replicas.get(group);
    return replica != null && replica.raft().leader() == node;
  }

  private void closeIf(BiPredicate<Long, IncomingSnapshot> test) {
    for (var each = byGroup.entrySet().iterator(); each.hasNext(); ) {
      var running = each.next();
      if (test.test(running.getKey(), running.getValue())) {
        running.getValue().close();
        each.remove();
      }
    }
  }

  @Override
  public long recordsThrough(long group) {
    LocalReplica replica = replicas.get(group);
    if (replica == null || repair.isNeededBy(replica)) {
      return 0;
    }
    return Math.max(replica.raft().applied().index(), importedThrough.getOrDefault(group, 0L));
  }

  @Override
  public void importBegins(long group, Bounds bounds, RecordImport records) {
    copies.merge(group, bounds, (earlier, now) -> earlier.covers(now) ? earlier : now);
    // Beside a replica's own records, those of a copy that is given up would never be freed.
    if (requireNonNull(replicas.get(group)).state() == null) {
      records.keepEachFile();
    }
  }

  @Override
  public void recordsImported(long group, SnapshotHeader header) {
    importedThrough.merge(group, header.last().index(), Math::max);
  }

  @Override
  public void lacksRoom(long group, Shortage.Resource resource, long triedNanos) {
    LocalReplica replica = replicas.get(group);
    if (replica != null) {
      host.room().copyRefused(replica, resource, triedNanos);
    }
    if (replica != null && replica.state() == null) {
      // What earlier attempts have left may be what takes the room.
      importedThrough.remove(group);
      copies.remove(group);
    }
  }

  @Override
  public boolean wants(long group, SnapshotHeader header) {
    LocalReplica replica = replicas.get(group);
    if (replica == null
        || (isNewHere(replica, header) && host.room().isDraining())
        || header.recordsAfter() > recordsThrough(group)
        || predatesLocalReplica(group, header.config())
        || mixesHistories(replica, header)) {
      return false;
    }
    long index = header.last().index();
    boolean useful =
        index > replica.raft().applied().index() || repair.isRepairedBy(replica, index);
    return useful && fits(replica, header);
  }

  private boolean isNewHere(LocalReplica replica, SnapshotHeader header) {
    return replica.state() == null && !header.membership().isVoter(host.self());
  }

  private boolean fits(LocalReplica replica, SnapshotHeader header) {
    boolean fits = memory.fitsSnapshot(replica, header.heapBytes());
    if (!fits && Long.bitCount(++refusedForMemory) == 1) {
      LOG.warn(
          "No memory for a snapshot of group {}: it takes {} bytes, and this node has used {} of"
              + " its {} for state. Give the node a larger heap",
          replica.group(),
          header.heapBytes(),
          memory.use().usedBytes(),
          memory.use().budgetBytes());
    }
    return fits;
  }

  /** The import would put the records of two histories in one store. */
  private boolean mixesHistories(LocalReplica replica, SnapshotHeader header) {
    if (replica.raft().isRefutedBy(header.last(), header.history())) {
      return true;
    }
    return replica.group() != Groups.DIRECTORY
        && replicas.any(
            other ->
                other.overlaps(header.config().bounds())
                    && (replicas.histories().isDisputed(other)
                        || (other.group() != replica.group() && refutes(header, other))));
  }

  private static boolean refutes(SnapshotHeader header, LocalReplica other) {
    RangeSignature last = other.lastSignature();
    return last != null && header.config().refutes(last);
  }

  /** Its import would claim to have made whole the records of positions that it no longer owns. */
  private boolean predatesLocalReplica(long group, GroupConfig offered) {
    return group != Groups.DIRECTORY
        && replicas.hasLaterOwner(offered.bounds(), offered.generation());
  }

  @Override
  public boolean install(long group, long snapshot, SnapshotHeader header, AppliedState state) {
    LocalReplica replica = replicas.get(group);
    if (replica == null || !replica.install(snapshot, header, state)) {
      return false;
    }
    LOG.info("Installed a snapshot of group {} at entry {}", group, header.last().index());
    replicas.installed(group, header.config());
    importedThrough.remove(group);
    copies.remove(group);
    return true;
  }
}
