package io.tallyhall.replication.local;

import io.tallyhall.platform.Peers;
import io.tallyhall.raft.Raft;
import io.tallyhall.replication.persistence.DiskMark;
import io.tallyhall.replication.persistence.DroppedGroups;
import io.tallyhall.replication.persistence.ReplicaLogRecord.Witnessed;
import io.tallyhall.replication.persistence.Testimony;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out from peers that this node has started on an old copy of its disk.
 *
 * <p>Nodes that share a group keep telling each other the last commit that they have synced, and
 * what they remember of the other's. No sound disk loses a committed entry, so one that lacks what
 * a peer remembers is old, and is from then on treated as damaged.
 *
 * <p>A node also stores what it remembers. After its restart that proves less, since its own folder
 * may be one of a set of snapshots, which are never of one instant.
 */
public final class DiskWitness {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWitness.class);

  /** As for pulses, whose frames the words share. */
  private static final int TICKS_PER_WORD = 3;

  private static final int TICKS_PER_LISTING = 12 * TICKS_PER_WORD;

  /** That this disk is old, from the weakest to the strongest. */
  private enum Evidence {
    NONE,
    RECALLED,
    SEEN
  }

  private static final class Peer {
    /** In this run. */
    @Nullable DiskMark heard;

    /** What it remembers of this node has been weighed, so a new mark may replace that. */
    boolean hasTestified;

    /** See {@link DiskWord#recalledRun}. */
    long recalledRun;

    long toldTick = -1;
  }

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private final HistoryCheck histories;

  /** Those that share a group with this node, and until the next listing any that says so. */
  private final Map<Long, Peer> peers = new TreeMap<>();

  /** What this node's disk has about those peers. */
  private final Map<Long, DiskMark> stored;

  private boolean hadPeers;
  private final Long2LongMap lastIndexAtStart = new Long2LongOpenHashMap();

  /** For each tombstone, the last change of members that it knows of. */
  private final Long2LongMap droppedAtStart = new Long2LongOpenHashMap();

  private @Nullable LocalReplica lastToCommit;
  private DiskMark synced = DiskMark.NONE;
  private boolean awaitsSync;
  private Evidence found = Evidence.NONE;
  private long tick;

  DiskWitness(
      HostContext host, ReplicaRegistry replicas, HistoryCheck histories, Testimony testimony) {
    this.stored = testimony.marks();
    this.histories = histories;
    this.host = host;
    this.replicas = replicas;
  }

  /** Before anything is heard in a run. */
  void noteStart(DroppedGroups tombstones) {
    hadPeers = !stored.isEmpty() || !peers.isEmpty();
    peers.values().forEach(peer -> peer.hasTestified = false);
    found = Evidence.NONE;
    synced = DiskMark.NONE;
    lastToCommit = null;
    lastIndexAtStart.clear();
    droppedAtStart.clear();
    replicas.all().forEach(one -> lastIndexAtStart.put(one.group(), one.raft().lastIndex()));
    tombstones.forEach((group, by) -> droppedAtStart.put(group.longValue(), by.since().index()));
    listPeers();
  }

  void stepped(LocalReplica replica) {
    if (replica.raft().committed() > replica.markedIndex) {
      replica.markedIndex = replica.raft().committed();
      lastToCommit = replica;
    }
  }

  void tick() {
    if (tick++ % TICKS_PER_LISTING == 0) {
      listPeers();
    }
    if (tick % TICKS_PER_WORD == 0) {
      peers.forEach(this::tell);
      peers.forEach(this::store);
    }
    markLastCommit();
  }

  /** On a disk that has had peers, not before that peer has said whether it knows a newer one. */
  boolean mayRecoverWith(long node) {
    if (!hadPeers) {
      return true;
    }
    Peer peer = peer(node);
    if (!peer.hasTestified) {
      // A stranger speaks only once it is spoken to.
      tell(node, peer);
    }
    return peer.hasTestified;
  }

  /** A node that asks may have restarted, and must have the word before any answer. */
  void askedBy(long node) {
    tell(node, peer(node));
  }

  public void receive(long from, byte[] bytes) {
    if (!histories.admits(from)) {
      return;
    }
    DiskWord word = DiskWord.decode(bytes);
    Peer peer = peer(from);
    peer.recalledRun = DiskWord.recalledRun(bytes);
    weigh(from, word);
    if (word.mine().hasCommit()) {
      peer.heard = word.mine();
    }
    if (!peer.hasTestified) {
      peer.hasTestified = true;
      peer.toldTick = -1;
      tell(from, peer);
    }
  }

  private void weigh(long from, DiskWord word) {
    DiskMark seen = word.yours();
    Evidence evidence = word.recalled() ? Evidence.RECALLED : Evidence.SEEN;
    if (found.compareTo(evidence) < 0 && seen.run() != run() && isBeyondTheDisk(seen)) {
      LOG.warn(
          "The data folder is an old copy, and will be rebuilt from peers: {} has seen it with entry {} of group {}",
          host.peers().nameOf(from),
          seen.index(),
          seen.group());
      found = evidence;
      replicas.diskIsOld(word.recalled());
      // The evidence is kept until a restart would find the verdict.
      synced = DiskMark.NONE;
    }
  }

  /** A group that was dropped has no log to compare, but may have been given to this node again. */
  private boolean isBeyondTheDisk(DiskMark seen) {
    return droppedAtStart.containsKey(seen.group())
        ? seen.membersSince() > droppedAtStart.get(seen.group())
        : seen.index() > lastIndexAtStart.get(seen.group());
  }

  private void markLastCommit() {
    LocalReplica replica = lastToCommit;
    if (replica == null || awaitsSync) {
      return;
    }
    Raft raft = replica.raft();
    long membersSince = raft.appliedMembership().since().index();
    var mark = new DiskMark(run(), replica.group(), raft.committed(), membersSince);
    Evidence known = found;
    lastToCommit = null;
    awaitsSync = true;
    host.replicaLog()
        .whenDurable(
            () -> {
              awaitsSync = false;
              synced = known == found && mark.run() == run() ? mark : DiskMark.NONE;
            });
  }

  /** A rival's marks are of another history, and would make a sound disk seem old. */
  private void tell(long node, Peer peer) {
    if (peer.toldTick != tick && histories.accepts(node)) {
      peer.toldTick = tick;
      var word =
          new DiskWord(
              peer.hasTestified ? synced : DiskMark.NONE,
              peer.heard == null ? stored.getOrDefault(node, DiskMark.NONE) : peer.heard,
              peer.heard == null);
      host.peers().send(node, Peers.Topic.DISK_WORD, word.encode(peer.recalledRun));
    }
  }

  private void store(long node, Peer peer) {
    DiskMark heard = peer.heard;
    if (heard != null && !heard.equals(stored.get(node)) && host.replicaLog().hasRoom()) {
      stored.put(node, heard);
      host.replicaLog().write(new Witnessed(node, heard));
    }
  }

  private void listPeers() {
    Set<Long> members = new TreeSet<>();
    for (LocalReplica replica : replicas.all()) {
      members.addAll(replica.raft().membership().voters());
      members.addAll(replica.raft().membership().learners());
    }
    members.remove(host.self());
    members.forEach(this::peer);
    peers.keySet().retainAll(members);
    stored.keySet().retainAll(members);
    histories.keepOnly(members);
  }

  private Peer peer(long node) {
    return peers.computeIfAbsent(node, _ -> new Peer());
  }

  private long run() {
    return replicas.peerNodes().ownRun();
  }
}
