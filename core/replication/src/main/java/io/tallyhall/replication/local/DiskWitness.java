package io.tallyhall.replication.local;

import io.tallyhall.platform.FolderAge;
import io.tallyhall.platform.FolderAge.Evidence;
import io.tallyhall.platform.FolderAge.Findings;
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
 * a peer remembers is old, and is from then on treated as damaged, in every lane of its node.
 *
 * <p>A node also stores what it remembers. After a start without its boot note that proves less,
 * since its own folder may be one of a set of snapshots, which are never of one instant.
 */
public final class DiskWitness {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWitness.class);

  /** As for pulses, whose frames the words share. */
  private static final int TICKS_PER_WORD = 3;

  private static final int TICKS_PER_LISTING = 12 * TICKS_PER_WORD;

  private static final class Peer {
    /** In this run. */
    @Nullable DiskMark heard;

    /** What it remembers of this node has been weighed, so a new mark may replace that. */
    boolean hasTestified;

    /** So has what the other lanes of its node remember of the other lanes here. */
    boolean nodeHasTestified;

    long toldTick = -1;
  }

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private final HistoryCheck histories;
  private final FolderAge folder;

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
  private Findings heeded = Findings.NONE;

  /** A peer has forgotten nothing since an earlier run here, so not all folders were put back. */
  private boolean hasUnbrokenWitness;

  private long tick;

  DiskWitness(
      HostContext host,
      ReplicaRegistry replicas,
      HistoryCheck histories,
      Testimony testimony,
      FolderAge folder) {
    this.stored = testimony.marks();
    this.histories = histories;
    this.host = host;
    this.replicas = replicas;
    this.folder = folder;
    folder.noteStored(host.self(), heeded);
  }

  /** Before anything is heard in a run. */
  void noteStart(DroppedGroups tombstones) {
    hadPeers = !stored.isEmpty() || !peers.isEmpty();
    peers.values().forEach(peer -> peer.hasTestified = peer.nodeHasTestified = false);
    hasUnbrokenWitness = false;
    found = Evidence.NONE;
    synced = DiskMark.NONE;
    lastToCommit = null;
    lastIndexAtStart.clear();
    droppedAtStart.clear();
    replicas.all().forEach(one -> lastIndexAtStart.put(one.group(), one.raft().lastIndex()));
    tombstones.forEach((group, by) -> droppedAtStart.put(group.longValue(), by.since().index()));
    listPeers();
  }

  /** The log lacks what the boot note knows of. */
  public void noteContradicts() {
    LOG.warn("The data folder is an old copy: it lacks what the node's boot note knows of");
    tellTheNode(Evidence.RECALLED);
  }

  /** Acts on what any lane has found. */
  public void heedTheNode() {
    Findings known = folder.findings();
    Evidence evidence = known.strongestSince(heeded);
    if (evidence == Evidence.NONE) {
      return;
    }
    heeded = known;
    if (found.compareTo(evidence) < 0) {
      found = evidence;
      replicas.diskIsOld(evidence == Evidence.RECALLED);
    }
    host.replicaLog().whenDurable(() -> folder.noteStored(host.self(), known));
  }

  public boolean hasPeers() {
    return !peers.isEmpty();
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

  /** On a disk that has had peers, not before that node has said whether it knows a newer one. */
  boolean mayRecoverWith(long node) {
    if (!hadPeers) {
      return true;
    }
    Peer peer = peer(node);
    if (!peer.hasTestified) {
      // A stranger speaks only once it is spoken to.
      tell(node, peer);
    }
    peer.nodeHasTestified =
        peer.nodeHasTestified
            || (peer.hasTestified && !folder.anyLaneAwaits(histories.lanesOf(node)));
    if (peer.hasTestified && !peer.nodeHasTestified) {
      // It may have restarted without the lane that is awaited.
      histories.askForLanes(node);
    }
    heedTheNode();
    return peer.nodeHasTestified;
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
    heedTheNode();
    weigh(from, word);
    if (word.mine().hasCommit()) {
      peer.heard = word.mine();
    }
    if (!peer.hasTestified) {
      peer.hasTestified = true;
      noteAwaited();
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
      tellTheNode(evidence);
    }
    hasUnbrokenWitness |= !word.recalled() && seen.hasCommit() && seen.run() != run();
    if (hasUnbrokenWitness && found == Evidence.RECALLED) {
      tellTheNode(Evidence.SEEN);
    }
  }

  private void tellTheNode(Evidence evidence) {
    folder.foundOld(evidence);
    heedTheNode();
  }

  private void noteAwaited() {
    folder.noteAwaited(
        host.self(),
        peers.keySet().stream().filter(node -> hadPeers && !peer(node).hasTestified).toList());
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
    var mark = new DiskMark(run(), replica.group(), raft.committed(), membersSince, 0);
    lastToCommit = null;
    awaitsSync = true;
    host.replicaLog()
        .whenDurable(
            () -> {
              awaitsSync = false;
              synced = mark.run() == run() ? mark : DiskMark.NONE;
            });
  }

  /** A rival's marks are of another history, and would make a sound disk seem old. */
  private void tell(long node, Peer peer) {
    if (peer.toldTick != tick && histories.accepts(node)) {
      peer.toldTick = tick;
      DiskMark kept = stored.getOrDefault(node, DiskMark.NONE);
      boolean isFirsthand = kept.heardIn() == host.replicaLog().lineage() && found == Evidence.NONE;
      // The peer keeps its evidence until a restart would find the verdict.
      boolean mayReplace = peer.hasTestified && folder.isStoredByEveryLane();
      var word =
          new DiskWord(
              mayReplace ? synced : DiskMark.NONE,
              peer.heard == null ? kept.asHeardIn(0) : peer.heard,
              peer.heard == null && !isFirsthand);
      host.peers().send(node, Peers.Topic.DISK_WORD, word.encode());
    }
  }

  private void store(long node, Peer peer) {
    long lineage = host.peers().allReadFormat7() ? host.replicaLog().lineage() : 0;
    DiskMark heard = peer.heard == null ? null : peer.heard.asHeardIn(lineage);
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
    noteAwaited();
  }

  private Peer peer(long node) {
    return peers.computeIfAbsent(node, _ -> new Peer());
  }

  private long run() {
    return replicas.peerNodes().ownRun();
  }
}
