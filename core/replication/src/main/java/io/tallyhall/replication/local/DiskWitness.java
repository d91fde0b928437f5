package io.tallyhall.replication.local;

import io.tallyhall.platform.Peers;
import io.tallyhall.raft.Membership;
import io.tallyhall.raft.Raft;
import io.tallyhall.raft.RecoveryWait;
import io.tallyhall.replication.persistence.DiskMark;
import io.tallyhall.replication.persistence.ReplicaLogRecord.Witnessed;
import io.tallyhall.replication.persistence.RunHistory.Stamp;
import io.tallyhall.replication.persistence.RunHistory.Verdict;
import io.tallyhall.replication.persistence.Testimony;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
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

  private static final int MAX_FORMER_PEERS = 32;
  private static final int MAX_OTHERS_IN_A_WORD = 64;

  /** That this disk is old, from the weakest to the strongest. */
  private enum Evidence {
    NONE,
    RECALLED,
    SEEN
  }

  private static final class Peer {
    /** In this run. */
    @Nullable DiskMark heard;

    boolean wasSeenToCommit;

    /** What it remembers of this node has been weighed, so a new mark may replace that. */
    boolean hasTestified;

    /** What it last said it remembers of this node. */
    DiskMark recalls = DiskMark.NONE;

    boolean asksAboutOthers;
    long toldTick = -1;
  }

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private final ForkWatch forks;

  /** Those that share a group with this node, and until the next listing any that says so. */
  private final Map<Long, Peer> peers = new TreeMap<>();

  /** What this node's disk has about those peers, and the stamps of the last former ones. */
  private final Map<Long, DiskMark> stored;

  private final Long2LongMap lastIndexAtStart = new Long2LongOpenHashMap();

  /** For each tombstone, the last change of members that it knows of. */
  private final Long2LongMap droppedAtStart = new Long2LongOpenHashMap();

  private @Nullable LocalReplica lastToCommit;
  private DiskMark synced = DiskMark.NONE;
  private boolean awaitsSync;
  private Evidence found = Evidence.NONE;
  private long tick;

  DiskWitness(HostContext host, ReplicaRegistry replicas, Testimony testimony) {
    this.stored = testimony.marks();
    this.forks = new ForkWatch(host, replicas, testimony);
    stored.keySet().forEach(node -> peers.put(node, new Peer()));
    this.host = host;
    this.replicas = replicas;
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
      if (replica.markedIndex > lastIndexAtStart.get(replica.group())
          && replica.raft().recoveryWait() == null) {
        forks.goOn();
      }
    }
    // The stamp then travels ahead of this run's votes, so no trial is too short to leave one.
    if (!forks.hasGoneOn() && hasHeardItsMembers(replica.raft())) {
      forks.goOn();
      stampIfDue();
    }
  }

  private static boolean hasHeardItsMembers(Raft raft) {
    RecoveryWait wait = raft.recoveryWait();
    return raft.removedBy() == null
        && (wait == null || wait.reason() == RecoveryWait.Reason.BETTER_LOG);
  }

  public void tick() {
    if (tick++ % TICKS_PER_LISTING == 0) {
      listPeers();
    }
    if (tick % TICKS_PER_WORD == 0) {
      peers.forEach(this::tell);
      peers.forEach(this::store);
    }
    stampIfDue();
    markLastCommit();
  }

  private void stampIfDue() {
    Runnable announce = hasStampedThisRun() ? () -> {} : () -> peers.forEach(this::tellAtOnce);
    if (forks.stampIfDue(announce)) {
      outliveFormerPeers();
    }
  }

  private boolean hasStampedThisRun() {
    return forks.synced().run() == run();
  }

  /** Not before that peer has shown that this folder has the cluster's history, or may have. */
  boolean mayRecoverWith(long node) {
    if (forks.hasHeard(node)) {
      return !forks.isInDoubt(node);
    }
    boolean awaitsWord = readsWords(node) && (isRememberedPeer(node) || forks.isInDoubt(node));
    if (awaitsWord) {
      // A stranger speaks only once it is spoken to.
      tell(node, peers.computeIfAbsent(node, _ -> new Peer()));
    }
    return !awaitsWord;
  }

  /** A leader's stamp must be on this disk before its entries, in case this is a trial. */
  boolean mayFollow(LocalReplica replica, long leader) {
    RecoveryWait wait = replica.raft().recoveryWait();
    if (wait == null || wait.reason() != RecoveryWait.Reason.UNHEARD_VOTERS) {
      return true;
    }
    Peer peer = peers.get(leader);
    boolean awaitsMark =
        peer != null && peer.heard == null && readsWords(leader) && !isRival(leader);
    return !awaitsMark || !wait.nodes().contains(leader);
  }

  /** Whether one of the two folders may have run in a trial. */
  boolean isRival(long node) {
    return forks.isRival(node);
  }

  public Set<Long> peersOfAnotherHistory() {
    return forks.ofAnotherHistory();
  }

  /** A trial's folder remembers peers, and the first of them that it hears disowns it. */
  public boolean mayBeFromATrial() {
    return host.peers().allRead(Peers.Topic.DISK_WORD)
        && stored.keySet().stream().anyMatch(this::isRememberedPeer)
        && !forks.isAcceptedByAllHeard();
  }

  private boolean isRememberedPeer(long node) {
    return peers.containsKey(node) && !stored.getOrDefault(node, DiskMark.NONE).isOutlived();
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
    peer.recalls = word.yours();
    peer.asksAboutOthers = word.asksAboutOthers();
    forks.rememberedByAPeer(peer.recalls);
    if (word.others() != null) {
      forks.corroborate(stampsOfAllBut(from, DiskMark::hasRunsInForce), word.others());
    }
    if (word.others() != null && forks.isInDoubt(from)) {
      forks.compare(
          from,
          stampsOfAllBut(from, mark -> !mark.isOutlived() && !word.knowsWitnessRunOf(mark)),
          word);
    }
    Stamp remembered = remembered(from, peer).lastStamp();
    boolean isAnswer = remembered.equals(Stamp.NONE) || word.weighedRun() == remembered.run();
    Verdict theirs = isAnswer && !remembered.equals(Stamp.NONE) ? word.verdict() : Verdict.HAD;
    if (isAnswer) {
      if (!forks.hasHeard(from) && forks.weigh(peer.recalls).lacksTheRun()) {
        // Once this disk has taken itself for old, it no longer says that it lacks the run.
        tellAtOnce(from, peer);
      }
      forks.hear(from, word, theirs, remembered(from, peer));
    } else if (!forks.hasHeard(from) || forks.weigh(peer.recalls).lacksTheRun()) {
      return;
    }
    if (!forks.isOfAnotherHistory(word, theirs)) {
      weigh(from, word);
    }
    boolean hadTestified = peer.hasTestified;
    peer.hasTestified = forks.mayExchangeMarksWith(from);
    if (peer.hasTestified && !word.mine().equals(DiskMark.NONE)) {
      remember(from, peer, word.mine());
    }
    if (peer.hasTestified && !hadTestified) {
      tellAtOnce(from, peer);
    }
  }

  private void remember(long node, Peer peer, DiskMark mark) {
    DiskMark before = remembered(node, peer);
    DiskMark later = before.hasCommit() && !mark.hasCommit() ? before.with(mark.stamps()) : mark;
    peer.heard = before.then(later.asHeardIn(run()));
    peer.wasSeenToCommit |= mark.hasCommit();
    if (peer.heard.lastStamp().run() != before.lastStamp().run()) {
      store(node, peer);
      tellAtOnce(node, peer);
    }
  }

  private DiskMark remembered(long node, Peer peer) {
    DiskMark mark = peer.heard == null ? stored.getOrDefault(node, DiskMark.NONE) : peer.heard;
    return mark.isOutlived() ? DiskMark.NONE : mark;
  }

  /** Those that have been silent the longest come first, since they cannot answer themselves. */
  private Map<Long, List<Stamp>> stampsOfAllBut(long node, Predicate<DiskMark> counts) {
    Map<Long, List<Stamp>> stamps = new TreeMap<>();
    storedOldestFirst()
        .filter(one -> one.getKey() != node && one.getValue().hasStamps())
        .filter(one -> counts.test(one.getValue()))
        .limit(MAX_OTHERS_IN_A_WORD)
        .forEach(one -> stamps.put(one.getKey(), one.getValue().stamps()));
    return stamps;
  }

  private Stream<Map.Entry<Long, DiskMark>> storedOldestFirst() {
    return stored.entrySet().stream()
        .sorted(Comparator.comparingLong(one -> one.getValue().lastStamp().time()));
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
    var mark =
        new DiskMark(
            run(),
            replica.group(),
            raft.committed(),
            raft.appliedMembership().since().index(),
            List.of(),
            0);
    Evidence known = found;
    lastToCommit = null;
    awaitsSync = true;
    host.replicaLog()
        .whenDurable(
            () -> {
              awaitsSync = false;
              synced = known == found ? mark : DiskMark.NONE;
            });
  }

  private void tellAtOnce(long node, Peer peer) {
    peer.toldTick = -1;
    tell(node, peer);
  }

  private void tell(long node, Peer peer) {
    if (peer.toldTick != tick && readsWords(node)) {
      peer.toldTick = tick;
      var word =
          new DiskWord(
              peer.hasTestified ? markFor(peer) : DiskMark.NONE,
              remembered(node, peer),
              !peer.wasSeenToCommit,
              peer.recalls.lastStamp().run(),
              forks.weigh(peer.recalls),
              forks.wantsHearsayOf(node),
              peer.asksAboutOthers ? stampsOfAllBut(node, _ -> true) : null);
      host.peers().send(node, Peers.Topic.DISK_WORD, word.encode());
    }
  }

  private DiskMark markFor(Peer peer) {
    if (!hasStampedThisRun()) {
      // An earlier stamp may be a trial's, which no peer must come to know.
      return synced;
    }
    DiskMark mark = synced.hasCommit() ? synced : DiskMark.of(run());
    // A new peer may outlast all that saw the earlier runs.
    return peer.recalls.hasStamps() ? mark.withOnly(forks.synced()) : mark.with(forks.syncedRuns());
  }

  private void store(long node, Peer peer) {
    DiskMark heard = peer.heard;
    if (heard != null && !heard.equals(stored.get(node)) && host.replicaLog().hasRoom()) {
      boolean isFirst = !stored.getOrDefault(node, DiskMark.NONE).hasRunsInForce();
      stored.put(node, heard);
      host.replicaLog()
          .write(new Witnessed(node, isFirst ? heard : heard.withOnly(heard.lastStamp())));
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
        stored.computeIfPresent(node, (_, mark) -> mark.hasStamps() ? mark.withoutCommit() : null);
      }
    }
    List<Long> former =
        storedOldestFirst().map(Map.Entry::getKey).filter(one -> !members.contains(one)).toList();
    former.reversed().stream().skip(MAX_FORMER_PEERS).forEach(stored::remove);
    forks.keepOnly(members, stored.keySet());
  }

  /** During an upgrade only some do, and one that did may have gone back. */
  private boolean readsWords(long node) {
    return host.peers().reads(node, Peers.Topic.DISK_WORD);
  }

  private void outliveFormerPeers() {
    for (Map.Entry<Long, DiskMark> one : stored.entrySet()) {
      if (!peers.containsKey(one.getKey()) && !one.getValue().isOutlived()) {
        DiskMark mark = one.getValue().outlived();
        one.setValue(mark);
        host.replicaLog().write(new Witnessed(one.getKey(), mark.withOnly(mark.lastStamp())));
      }
    }
  }

  private long run() {
    return replicas.peerNodes().ownRun();
  }
}
