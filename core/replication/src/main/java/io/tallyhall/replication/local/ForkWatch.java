package io.tallyhall.replication.local;

import static java.util.Objects.requireNonNull;

import io.tallyhall.platform.Peers;
import io.tallyhall.replication.persistence.DiskMark;
import io.tallyhall.replication.persistence.ReplicaLogRecord.Echoed;
import io.tallyhall.replication.persistence.ReplicaLogRecord.Lacking;
import io.tallyhall.replication.persistence.ReplicaLogRecord.Stamped;
import io.tallyhall.replication.persistence.RunHistory;
import io.tallyhall.replication.persistence.RunHistory.Stamp;
import io.tallyhall.replication.persistence.RunHistory.Verdict;
import io.tallyhall.replication.persistence.Testimony;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out that this folder has run in a copy of the cluster. Its entries then have the cluster's
 * terms and indexes, so Raft cannot tell.
 *
 * <p>A trial needs a quorum, so its folder remembers runs that half of some range's voters lack.
 * The cluster needs one too, so some voter has been in both, and has gone another way than the
 * other side remembers. The two signs together show a fork. This node then does not recover with a
 * <b>rival</b>, a peer that shows the second, and stops for good if a quorum <b>outranks</b> it by
 * not being merely older. Otherwise either side may be the trial, and only an operator knows which.
 */
final class ForkWatch {
  private static final Logger LOG = LoggerFactory.getLogger(ForkWatch.class);
  private static final long STAMP_NANOS = 1_000_000_000;

  /**
   * @param theirs a peer's verdict on what this disk remembers of it
   * @param ours this disk's on what the peer remembers
   */
  private record Answer(Verdict theirs, Verdict ours) {
    boolean outranks() {
      return theirs == Verdict.BYPASSED || ours != Verdict.HAD;
    }

    /** Of two disks with one history, at most one remembers something that the other lacks. */
    boolean disowns() {
      return theirs.lacksTheRun() && outranks();
    }

    boolean diverges() {
      return disowns() || theirs.hasGoneAnotherWay() || ours.hasGoneAnotherWay();
    }
  }

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private final RunHistory history;

  /**
   * By each peer's first answer in this run, before either has replaced its memory of the other.
   */
  private final Map<Long, Answer> answers = new HashMap<>();

  /** Peers that diverge, while a fork is not ruled out. */
  private final Set<Long> rivals = new HashSet<>();

  /** On the disk, since such a peer takes itself for old, and then no longer says so. */
  private final Set<Long> lacking;

  private Stamp synced;
  private boolean hasNewCommits;
  private long nextStampNanos = Long.MIN_VALUE;

  /** The latest stamp that this disk has lost by being an old copy. */
  private long lostThrough;

  ForkWatch(HostContext host, ReplicaRegistry replicas, Testimony testimony) {
    this.host = host;
    this.replicas = replicas;
    this.history = testimony.runs();
    this.lacking = testimony.lacking();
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

  void rememberedByAPeer(Stamp stamp) {
    if (stamp.run() == replicas.peerNodes().ownRun()
        && mayWrite()
        && history.noteEcho(stamp.time())) {
      host.replicaLog().write(new Echoed(stamp.time()));
    }
  }

  boolean hasHeard(long node) {
    return answers.containsKey(node);
  }

  boolean isAcceptedByAllHeard() {
    return !answers.isEmpty() && rivals.isEmpty();
  }

  /** A trial's folder remembers the trial, and hears no mark from a disk that disowns it. */
  boolean isOfAnotherHistory(DiskWord word, Verdict theirs) {
    return word.recalled() && new Answer(weigh(word.yours()), theirs).disowns();
  }

  boolean isRival(long node) {
    return rivals.contains(node);
  }

  /**
   * @param theirs that peer's verdict on what this disk remembers of it
   */
  void hear(long node, DiskWord word, Verdict theirs) {
    // A rival may come back on its right folder.
    if (hasHeard(node) && !isRival(node)) {
      return;
    }
    Verdict ours = weigh(word.yours());
    var answer = new Answer(theirs, ours);
    if (answer.equals(answers.put(node, answer))) {
      return;
    }
    if (answer.diverges()) {
      LOG.warn(
          "This data folder and that of {} may have different histories: {}",
          host.peers().nameOf(node),
          answer);
      rivals.add(node);
    } else {
      rivals.remove(node);
    }
    if (theirs.lacksTheRun() && lacking.add(node)) {
      saveLacking(node);
    }
    if (ours != Verdict.HAD && !isOfAnotherHistory(word, theirs)) {
      lostThrough = Math.max(lostThrough, word.yours().lastStamp().time());
    }
    judge();
  }

  /** Call it whenever the members may have changed. */
  void keepOnly(Set<Long> members) {
    answers.keySet().retainAll(members);
    rivals.retainAll(members);
    judge();
  }

  private void judge() {
    if (!rivals.isEmpty()) {
      replicas.all().stream()
          .filter(replica -> condemn(votersOf(replica), this::disowns, this::outranks))
          .findFirst()
          .ifPresent(replica -> replicas.stopAsForked(replica.group()));
    }
    rivals.removeIf(node -> !mayBeAcrossAFork(node));
    for (long node : List.copyOf(lacking)) {
      if (!mayBeAcrossAFork(node)) {
        lacking.remove(node);
        saveLacking(node);
      }
    }
    // Or a peer's older disk could later take the lost runs for a fork of its own.
    if (awaitsExcuse() && mayWrite() && rivals.isEmpty() && !mayYetBeCondemned()) {
      save(history.last(), lostThrough);
    }
  }

  private boolean mayBeAcrossAFork(long peer) {
    return replicas.all().stream()
        .map(ForkWatch::votersOf)
        .anyMatch(
            voters ->
                voters.contains(peer)
                    && couldBeATrial(voters, node -> isUnheard(node) || lacking.contains(node))
                    && voters.stream().anyMatch(node -> isUnheard(node) || isRival(node)));
  }

  private boolean mayYetBeCondemned() {
    return replicas.all().stream()
        .map(ForkWatch::votersOf)
        .anyMatch(
            voters -> condemn(voters, this::isUnheard, node -> isUnheard(node) || outranks(node)));
  }

  private static boolean condemn(List<Long> voters, LongPredicate disowns, LongPredicate outranks) {
    return couldBeATrial(voters, disowns)
        && 2 * voters.stream().filter(outranks::test).count() > voters.size();
  }

  /** A trial needs that many beside this node to commit. Fewer may just have old disks too. */
  private static boolean couldBeATrial(List<Long> voters, LongPredicate tookPart) {
    return voters.stream().filter(tookPart::test).count() >= Math.max(1, voters.size() / 2);
  }

  private static List<Long> votersOf(LocalReplica replica) {
    return replica.raft().membership().voters();
  }

  private boolean disowns(long node) {
    return isRival(node) && requireNonNull(answers.get(node)).disowns();
  }

  private boolean outranks(long node) {
    Answer answer = answers.get(node);
    return answer != null && answer.outranks();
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

  private void saveLacking(long node) {
    if (mayWrite()) {
      host.replicaLog().write(new Lacking(node, lacking.contains(node)));
    }
  }

  private void save(Stamp stamp, long excusedThrough) {
    history.add(stamp, excusedThrough);
    host.replicaLog().write(new Stamped(stamp, excusedThrough));
  }
}
