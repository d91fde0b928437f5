package io.tallyhall.replication.local;

import io.tallyhall.platform.Peers;
import io.tallyhall.raft.Membership;
import io.tallyhall.raft.Raft;
import io.tallyhall.replication.local.DiskWord.Mark;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out from running peers that this node has started on an old copy of its disk.
 *
 * <p>Nodes that share a group keep telling each other the last commit that they have synced, and
 * what they remember of the other's. No sound disk loses a committed entry, so one that lacks what
 * a peer remembers is old, and is from then on treated as damaged.
 */
public final class DiskWitness {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWitness.class);

  /** As for pulses, whose frames the words share. */
  private static final int TICKS_PER_WORD = 3;

  private static final int TICKS_PER_LISTING = 12 * TICKS_PER_WORD;

  private static final class Peer {
    Mark remembered = Mark.NONE;

    /** What it remembers of this node has been weighed, so a new mark may replace that. */
    boolean hasTestified;

    long toldTick = -1;
  }

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private final PeerContacts contacts;

  /** Those that share a group with this node, and until the next listing any that says so. */
  private final Map<Long, Peer> peers = new TreeMap<>();

  private final Long2LongMap lastIndexAtStart = new Long2LongOpenHashMap();

  /** For each tombstone, the last change of members that it knows of. */
  private final Long2LongMap droppedAtStart = new Long2LongOpenHashMap();

  private @Nullable LocalReplica lastToCommit;
  private Mark synced = Mark.NONE;
  private boolean awaitsSync;
  private boolean foundOld;
  private long tick;

  DiskWitness(HostContext host, ReplicaRegistry replicas) {
    this.host = host;
    this.replicas = replicas;
    this.contacts = new PeerContacts(host.environment().clock());
  }

  PeerContacts contacts() {
    return contacts;
  }

  /** Before anything is heard. */
  void noteStart(Map<Long, Membership> tombstones) {
    replicas.all().forEach(one -> lastIndexAtStart.put(one.group(), one.raft().lastIndex()));
    tombstones.forEach((group, by) -> droppedAtStart.put(group.longValue(), by.since().index()));
  }

  void stepped(LocalReplica replica) {
    if (replica.raft().committed() > replica.markedIndex) {
      replica.markedIndex = replica.raft().committed();
      lastToCommit = replica;
    }
  }

  public void peerLost(long node) {
    contacts.died(node);
  }

  public void tick() {
    if (tick++ % TICKS_PER_LISTING == 0) {
      listPeers();
    }
    if (tick % TICKS_PER_WORD == 0) {
      peers.forEach(this::tell);
    }
    markLastCommit();
  }

  /** A node that asks may have restarted, and must have the word before any answer. */
  void askedBy(long node) {
    Peer peer = peers.get(node);
    if (peer != null) {
      tell(node, peer);
    }
  }

  public void receive(long from, byte[] bytes) {
    DiskWord word = DiskWord.decode(bytes);
    Peer peer = peers.computeIfAbsent(from, _ -> new Peer());
    contacts.heard(from);
    if (!word.mine().equals(Mark.NONE)) {
      peer.remembered = word.mine();
    }
    Mark seen = word.yours();
    if (!foundOld && seen.run() != run() && isBeyondTheDisk(seen)) {
      LOG.warn(
          "The data folder is an old copy, and will be rebuilt from peers: {} has seen it with entry {} of group {}",
          host.peers().nameOf(from),
          seen.index(),
          seen.group());
      foundOld = true;
      replicas.diskIsOld();
      // The evidence is kept until a restart would find the verdict.
      synced = Mark.NONE;
    }
    peer.hasTestified = true;
  }

  /** A group that was dropped has no log to compare, but may have been given to this node again. */
  private boolean isBeyondTheDisk(Mark seen) {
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
    var mark =
        new Mark(
            run(), replica.group(), raft.committed(), raft.appliedMembership().since().index());
    boolean knewDiskOld = foundOld;
    lastToCommit = null;
    awaitsSync = true;
    host.replicaLog()
        .whenDurable(
            () -> {
              awaitsSync = false;
              synced = knewDiskOld == foundOld ? mark : Mark.NONE;
            });
  }

  private void tell(long node, Peer peer) {
    if (peer.toldTick != tick && host.peers().allRead(Peers.Topic.DISK_WORD)) {
      peer.toldTick = tick;
      var word = new DiskWord(peer.hasTestified ? synced : Mark.NONE, peer.remembered);
      host.peers().send(node, Peers.Topic.DISK_WORD, word.encode());
    }
  }

  private void listPeers() {
    Set<Long> members = new HashSet<>();
    for (LocalReplica replica : replicas.all()) {
      members.addAll(replica.raft().membership().voters());
      members.addAll(replica.raft().membership().learners());
    }
    members.remove(host.self());
    members.forEach(node -> peers.computeIfAbsent(node, _ -> new Peer()));
    for (long node : List.copyOf(peers.keySet())) {
      if (!members.contains(node)) {
        peers.remove(node);
        contacts.forget(node);
      }
    }
  }

  private long run() {
    return replicas.peerNodes().ownRun();
  }
}
