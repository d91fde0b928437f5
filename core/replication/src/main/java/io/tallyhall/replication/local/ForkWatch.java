package io.tallyhall.replication.local;

import io.tallyhall.platform.Peers;
import io.tallyhall.replication.persistence.DiskMark;
import io.tallyhall.replication.persistence.ReplicaLogRecord.Stamped;
import io.tallyhall.replication.persistence.RunHistory;
import io.tallyhall.replication.persistence.RunHistory.Stamp;
import io.tallyhall.replication.persistence.RunHistory.Verdict;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * Finds out that this folder has run in a copy of the cluster. Its entries then have the cluster's
 * terms and indexes, so Raft cannot tell.
 *
 * <p>Of two disks with one history, at most one remembers something of the other that the other
 * lacks. Here a peer <b>outranks</b> this disk if it is not merely older, and <b>disowns</b> it if
 * it also never had the run that this disk remembers. That shows a fork, and a quorum of peers that
 * outrank this disk shows which side is the cluster.
 */
final class ForkWatch {
  private static final long STAMP_NANOS = 1_000_000_000;

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private final RunHistory history;

  /**
   * By each peer's first answer in this run, before either has replaced its memory of the other.
   */
  private final Map<Long, Boolean> outranking = new HashMap<>();

  /** Peers that disown this disk, and may yet be joined by a quorum. */
  private final Set<Long> accusers = new HashSet<>();

  private Stamp synced;
  private boolean hasNewCommits;
  private long nextStampNanos = Long.MIN_VALUE;

  /** The latest stamp that this disk has lost by being an old copy. */
  private long lostThrough;

  ForkWatch(HostContext host, ReplicaRegistry replicas, RunHistory history) {
    this.host = host;
    this.replicas = replicas;
    this.history = history;
    this.synced = history.last();
  }

  Stamp synced() {
    return synced;
  }

  Verdict weigh(DiskMark remembered) {
    return history.weigh(remembered.stamps());
  }

  /** Only a recovered replica's commit is stamped, or starting an old disk would make it newer. */
  void committedSomethingNew() {
    hasNewCommits = true;
  }

  void tick() {
    if (hasNewCommits && !awaitsExcuse() && host.nanos() >= nextStampNanos && mayWrite()) {
      hasNewCommits = false;
      nextStampNanos = host.nanos() + STAMP_NANOS;
      long run = replicas.peerNodes().ownRun();
      Stamp stamp = history.next(run, host.environment().clock().wallMillis());
      save(stamp, 0);
      host.replicaLog().whenDurable(() -> synced = stamp);
    }
  }

  boolean hasHeard(long node) {
    return outranking.containsKey(node);
  }

  boolean isAcceptedByAllHeard() {
    return !outranking.isEmpty() && accusers.isEmpty();
  }

  /** A trial's folder remembers the trial, and hears no mark from a disk that disowns it. */
  boolean isOfAnotherHistory(DiskWord word, Verdict theirs) {
    return word.recalled() && disowns(weigh(word.yours()), theirs);
  }

  boolean isAccusedBy(long node) {
    return accusers.contains(node);
  }

  /**
   * Whether one side disowns the other, given each one's verdict on what the other remembers of it.
   */
  private static boolean disowns(Verdict own, Verdict others) {
    return own.lacksTheRun() && outranks(own, others);
  }

  private static boolean outranks(Verdict own, Verdict others) {
    return own == Verdict.BYPASSED || others != Verdict.HAD;
  }

  /**
   * @param theirs that peer's verdict on what this disk remembers of it
   */
  void hear(long node, DiskWord word, Verdict theirs) {
    if (hasHeard(node)) {
      return;
    }
    Verdict ours = weigh(word.yours());
    outranking.put(node, outranks(theirs, ours));
    if (disowns(theirs, ours)) {
      accusers.add(node);
    }
    if (ours != Verdict.HAD && !isOfAnotherHistory(word, theirs)) {
      lostThrough = Math.max(lostThrough, word.yours().lastStamp().time());
    }
    judge();
  }

  /** Call it whenever the members may have changed. */
  void keepOnly(Set<Long> members) {
    outranking.keySet().retainAll(members);
    accusers.retainAll(members);
    judge();
  }

  private void judge() {
    if (!accusers.isEmpty()) {
      replicas.all().stream()
          .filter(replica -> condemn(votersOf(replica), this::isAccusedBy, this::outranksThisDisk))
          .findFirst()
          .ifPresent(replica -> replicas.stopAsForked(replica.group()));
    }
    accusers.removeIf(accuser -> mayYetCondemn().noneMatch(voters -> voters.contains(accuser)));
    // Or a peer's older disk could later take the lost runs for a fork of its own.
    if (awaitsExcuse() && mayWrite() && mayYetCondemn().findAny().isEmpty()) {
      save(history.last(), lostThrough);
    }
  }

  private Stream<List<Long>> mayYetCondemn() {
    return replicas.all().stream()
        .map(ForkWatch::votersOf)
        .filter(
            voters ->
                condemn(voters, node -> isUnheard(node) || isAccusedBy(node), this::mayOutrank));
  }

  /** A trial needs that many beside this node to commit. Fewer may just have old disks too. */
  private static boolean condemn(List<Long> voters, LongPredicate accuses, LongPredicate outranks) {
    return voters.stream().filter(accuses::test).count() >= Math.max(1, voters.size() / 2)
        && 2 * voters.stream().filter(outranks::test).count() > voters.size();
  }

  private static List<Long> votersOf(LocalReplica replica) {
    return replica.raft().membership().voters();
  }

  private boolean outranksThisDisk(long node) {
    return outranking.getOrDefault(node, false);
  }

  private boolean mayOutrank(long node) {
    return isUnheard(node) || outranksThisDisk(node);
  }

  private boolean isUnheard(long node) {
    return node != host.self() && !hasHeard(node);
  }

  private boolean awaitsExcuse() {
    return lostThrough > history.excusedThrough();
  }

  private boolean mayWrite() {
    return host.replicaLog().hasRoom() && host.peers().allRead(Peers.Topic.DISK_WORD);
  }

  private void save(Stamp stamp, long excusedThrough) {
    history.add(stamp, excusedThrough);
    host.replicaLog().write(new Stamped(stamp, excusedThrough));
  }
}
