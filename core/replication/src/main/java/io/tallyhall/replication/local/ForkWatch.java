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
import java.util.function.Predicate;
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
 *
 * <p>A voter that is down or has been replaced shows neither sign, so {@link Hearsay} stands in for
 * it.
 */
final class ForkWatch {
  private static final Logger LOG = LoggerFactory.getLogger(ForkWatch.class);
  private static final long STAMP_NANOS = 1_000_000_000;
  private static final long OUTSIDER_MEMORY_NANOS = 30_000_000_000L;

  /**
   * @param theirs a peer's verdict on what this disk remembers of it
   * @param ours this disk's on what the peer remembers
   * @param knowsWitnessRun the peer knows the run in which this disk heard of its last. A trial's
   *     folder heard of its partners' in a run that their real disks never knew.
   */
  private record Answer(Verdict theirs, Verdict ours, boolean knowsWitnessRun) {
    boolean mayJustHaveLostIt() {
      return knowsWitnessRun && ours == Verdict.HAD;
    }

    boolean outranks() {
      return theirs == Verdict.BYPASSED || ours != Verdict.HAD;
    }

    /** Of two disks with one history, at most one remembers something that the other lacks. */
    boolean disowns() {
      return theirs.lacksTheRun() && outranks();
    }

    boolean accuses() {
      return disowns() && !knowsWitnessRun;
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

  /** Peers whose hearsay shows a fork. */
  private final Set<Long> disputing = new HashSet<>();

  /** When each peer that shares no group last diverged. Its answers go at every listing. */
  private final Map<Long, Long> outsiderDivergedNanos = new HashMap<>();

  /** On the disk, since such a peer takes itself for old, and then no longer says so. */
  private final Set<Long> lacking;

  /** By peer. A disk that began without a peer's stamps has been in no trial, and needs none. */
  private final Map<Long, Hearsay> hearsay = new HashMap<>();

  /** What this disk remembered of its peers before any of them spoke. */
  private final Map<Long, List<Stamp>> stampsAtStart = new HashMap<>();

  /** Peers that never heard of one of those runs, though its node may since be excused it. */
  private final Set<Long> missedARun = new HashSet<>();

  /** Nodes whose last run some peer remembers too. Their other runs are those of an old disk. */
  private final Set<Long> corroborated = new HashSet<>();

  /**
   * This disk's last run that a peer knew of at the start, until some peer shows that it still
   * does.
   */
  private Stamp unconfirmedRun;

  private Set<Long> members = Set.of();
  private Stamp synced;
  private boolean hasGoneOn;
  private boolean owesStamp;
  private long nextStampNanos = Long.MIN_VALUE;

  /** The latest stamp that this disk has lost by being an old copy. */
  private long lostThrough;

  ForkWatch(HostContext host, ReplicaRegistry replicas, Testimony testimony) {
    this.host = host;
    this.replicas = replicas;
    this.history = testimony.runs();
    this.lacking = testimony.lacking();
    testimony
        .marks()
        .forEach(
            (node, mark) -> {
              if (mark.hasRunsInForce()) {
                stampsAtStart.put(node, mark.stamps());
              }
            });
    this.synced = history.last();
    this.unconfirmedRun = history.lastEchoed();
  }

  Stamp synced() {
    return synced;
  }

  List<Stamp> syncedRuns() {
    return history.leadingTo(synced);
  }

  Verdict weigh(DiskMark remembered) {
    return history.weigh(remembered.stamps());
  }

  /** Not before a replica has heard its members, or starting an old disk would make it newer. */
  void goOn() {
    owesStamp = true;
    if (!hasGoneOn) {
      hasGoneOn = true;
      excuseLostRuns();
    }
  }

  boolean hasGoneOn() {
    return hasGoneOn;
  }

  /** Returns whether it made a stamp. */
  boolean stampIfDue(Runnable onceSynced) {
    // Until a peer has answered, this disk cannot know that it is old.
    boolean knowsItsAge = !answers.isEmpty() && !awaitsExcuse() && disputing.isEmpty();
    if (owesStamp && knowsItsAge && host.nanos() >= nextStampNanos && mayWrite()) {
      owesStamp = false;
      nextStampNanos = host.nanos() + STAMP_NANOS;
      long run = replicas.peerNodes().ownRun();
      Stamp stamp = history.next(run, host.environment().clock().wallMillis());
      save(stamp, 0);
      host.replicaLog()
          .whenDurable(
              () -> {
                synced = stamp;
                onceSynced.run();
              });
      return true;
    }
    return false;
  }

  void rememberedByAPeer(DiskMark mark) {
    if (Hearsay.hasRunOf(mark.stamps(), unconfirmedRun)) {
      unconfirmedRun = Stamp.NONE;
    }
    Stamp stamp = mark.lastStamp();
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
    return !answers.isEmpty() && answers.keySet().stream().noneMatch(this::isInDoubt);
  }

  /** Whether that peer is a rival, or its hearsay may yet make it one. */
  boolean isInDoubt(long node) {
    return isRival(node) || lacksHearsay(node);
  }

  /** What two nodes remember of each other is the evidence of a fork, so it may have to stay. */
  boolean mayExchangeMarksWith(long node) {
    return !isInDoubt(node)
        && !(lacking.contains(node) && (isHeardOutsider(node) || isInDispute(node)));
  }

  /** A trial's folder remembers the trial, and hears no mark from a disk that disowns it. */
  boolean isOfAnotherHistory(DiskWord word, Verdict theirs) {
    return word.recalled() && new Answer(weigh(word.yours()), theirs, false).disowns();
  }

  boolean isRival(long node) {
    return rivals.contains(node) || disputing.contains(node);
  }

  /** The rivals, and outsiders that diverge, since a trial may have replaced them. */
  Set<Long> ofAnotherHistory() {
    Set<Long> nodes = new HashSet<>(outsiderDivergedNanos.keySet());
    nodes.addAll(rivals);
    nodes.addAll(disputing);
    return nodes;
  }

  boolean wantsHearsayOf(long node) {
    return isInDoubt(node) || !disputing.isEmpty();
  }

  void corroborate(Map<Long, List<Stamp>> ours, Map<Long, List<Stamp>> theirs) {
    if (corroborated.addAll(Hearsay.withSameLastRun(ours, theirs)) && !disputing.isEmpty()) {
      judge();
    }
  }

  /** Takes what this disk remembers of third nodes, and the peer's word on them. */
  void compare(long node, Map<Long, List<Stamp>> ours, DiskWord word) {
    // No peer outside a trial has heard of the folder's run in it.
    boolean knowsThisDisk = Hearsay.hasRunOf(word.yours().stamps(), history.last());
    Map<Long, List<Stamp>> theirs = knowsThisDisk ? Map.of() : requireNonNull(word.others());
    long since = history.last().since();
    if (!Hearsay.compare(stampsAtStart, theirs, since).ranUnseen().isEmpty()) {
      missedARun.add(node);
    }
    Hearsay found = Hearsay.compare(ours, theirs, since);
    if (!found.equals(hearsay.put(node, found))) {
      judge();
    }
  }

  /**
   * @param theirs that peer's verdict on what this disk has {@code remembered} of it
   */
  void hear(long node, DiskWord word, Verdict theirs, DiskMark remembered) {
    // A rival may come back on its right folder.
    if (hasHeard(node) && !isRival(node)) {
      return;
    }
    Verdict ours = weigh(word.yours());
    var answer = new Answer(theirs, ours, word.knowsWitnessRunOf(remembered));
    if (answer.equals(answers.put(node, answer))) {
      return;
    }
    if (answer.diverges()) {
      LOG.warn(
          "This data folder and that of {} may have different histories: {}",
          host.peers().nameOf(node),
          answer);
      rivals.add(node);
      if (!members.contains(node)) {
        outsiderDivergedNanos.put(node, host.nanos());
      }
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
  void keepOnly(Set<Long> members, Set<Long> remembered) {
    corroborated.retainAll(remembered);
    this.members = members;
    answers.keySet().retainAll(members);
    rivals.retainAll(members);
    hearsay.keySet().retainAll(members);
    missedARun.retainAll(members);
    outsiderDivergedNanos.keySet().removeAll(members);
    outsiderDivergedNanos.values().removeIf(then -> host.nanos() - then > OUTSIDER_MEMORY_NANOS);
    judge();
  }

  private void judge() {
    if (!rivals.isEmpty()) {
      replicas.all().stream()
          .filter(replica -> condemn(votersOf(replica), this::accuses, this::outranks))
          .findFirst()
          .ifPresent(replica -> replicas.stopAsForked(replica.group()));
    }
    weighHearsay();
    rivals.removeIf(node -> !mayBeAcrossAFork(node));
    for (long node : List.copyOf(lacking)) {
      if (!mayBeAcrossAFork(node) && !isHeardOutsider(node)) {
        lacking.remove(node);
        saveLacking(node);
      }
    }
    excuseLostRuns();
  }

  /** Or a peer's older disk could later take them for a fork of its own. */
  private void excuseLostRuns() {
    if (awaitsExcuse()
        && mayWrite()
        && rivals.isEmpty()
        && disputing.isEmpty()
        && (hasGoneOn || !mayYetBeCondemned())) {
      save(history.last(), lostThrough);
    }
  }

  private void weighHearsay() {
    for (Hearsay one : hearsay.values()) {
      one.forget(node -> !mayHaveBeenInATrial(node));
    }
    disputing.removeIf(node -> !showsAFork(node));
    for (long node : hearsay.keySet()) {
      if (showsAFork(node) && disputing.add(node)) {
        LOG.warn(
            "This data folder and that of {} may have different histories: they remember other runs of nodes {}",
            host.peers().nameOf(node),
            requireNonNull(hearsay.get(node)).ranUnseen());
      }
    }
  }

  private boolean showsAFork(long peer) {
    Hearsay told = hearsay.get(peer);
    if (told == null || told.ranUnseen().isEmpty()) {
      return false;
    }
    boolean hasDiverged =
        (!corroborated.containsAll(told.wentAnotherWay()) && !isMerelyOlder(peer))
            || knewAnotherBranch(peer);
    int partners = told.ranUnseen().size() + (lacking.contains(peer) ? 1 : 0);
    Predicate<List<Long>> hadATrial = voters -> hasDiverged && partners >= partnersInATrial(voters);
    // An outsider may have replaced a voter of any group.
    return (!members.contains(peer)
            && replicas.all().stream().map(ForkWatch::votersOf).anyMatch(hadATrial))
        || isInAGroup(
            peer, hadATrial.or(voters -> couldBeATrial(voters, told.tooLongAgo()::contains)));
  }

  private boolean mayBeAcrossAFork(long peer) {
    return (hasHeard(peer) && lacksHearsay(peer))
        || disputing.contains(peer)
        || isInDispute(peer)
        || (knewAnotherBranch(peer) && !unconfirmedRun.equals(Stamp.NONE))
        || isInAGroup(peer, this::mayBeSplitByAFork);
  }

  private boolean isInDispute(long node) {
    return disputing.stream()
        .anyMatch(peer -> requireNonNull(hearsay.get(peer)).ranUnseen().contains(node));
  }

  private boolean isHeardOutsider(long node) {
    return hasHeard(node) && !members.contains(node);
  }

  private boolean mayBeSplitByAFork(List<Long> voters) {
    return (couldBeATrial(voters, node -> mayHaveBeenInATrial(node) && !hasLostARun(node, voters))
            && voters.stream().anyMatch(node -> isUnheard(node) || isHeardAndInDoubt(node)))
        || mayYetBeCondemned(voters);
  }

  /** If that folder is a trial's after all, it finds out for itself, unless most voters' are. */
  private boolean hasLostARun(long node, List<Long> voters) {
    Answer answer = answers.get(node);
    return answer != null && answer.mayJustHaveLostIt() && isQuorum(voters, this::agrees);
  }

  private boolean agrees(long node) {
    Answer answer = answers.get(node);
    return node == host.self() || (answer != null && !answer.diverges() && !lacking.contains(node));
  }

  private boolean isInAGroup(long peer, Predicate<List<Long>> suits) {
    return replicas.all().stream()
        .map(ForkWatch::votersOf)
        .anyMatch(voters -> voters.contains(peer) && suits.test(voters));
  }

  private boolean mayYetBeCondemned() {
    return replicas.all().stream().map(ForkWatch::votersOf).anyMatch(this::mayYetBeCondemned);
  }

  private boolean mayYetBeCondemned(List<Long> voters) {
    return condemn(
        voters,
        node -> isUnheard(node) || accuses(node),
        node -> isUnheard(node) || outranks(node));
  }

  private static boolean condemn(List<Long> voters, LongPredicate accuses, LongPredicate outranks) {
    return couldBeATrial(voters, accuses) && isQuorum(voters, outranks);
  }

  private static boolean isQuorum(List<Long> voters, LongPredicate counts) {
    return 2 * voters.stream().filter(counts::test).count() > voters.size();
  }

  private static boolean couldBeATrial(List<Long> voters, LongPredicate tookPart) {
    return voters.stream().filter(tookPart::test).count() >= partnersInATrial(voters);
  }

  /** A trial needs that many beside this node to commit. Fewer may just have old disks too. */
  private static int partnersInATrial(List<Long> voters) {
    return Math.max(1, voters.size() / 2);
  }

  private static List<Long> votersOf(LocalReplica replica) {
    return replica.raft().membership().voters();
  }

  private boolean accuses(long node) {
    return rivals.contains(node)
        && (requireNonNull(answers.get(node)).accuses()
            || (knewAnotherBranch(node) && missedARun.contains(node)));
  }

  /** It remembers this node in a run that this disk has gone past without. */
  private boolean knewAnotherBranch(long node) {
    Answer answer = answers.get(node);
    return answer != null && answer.ours().hasGoneAnotherWay();
  }

  private boolean isMerelyOlder(long node) {
    Answer answer = answers.get(node);
    return answer != null && answer.theirs() != Verdict.HAD && !answer.diverges();
  }

  private boolean mayHaveBeenInATrial(long node) {
    return isUnheard(node) || lacking.contains(node);
  }

  private boolean outranks(long node) {
    Answer answer = answers.get(node);
    return answer != null && answer.outranks();
  }

  private boolean lacksHearsay(long node) {
    return !stampsAtStart.isEmpty() && !hearsay.containsKey(node);
  }

  private boolean isHeardAndInDoubt(long node) {
    return hasHeard(node) && isInDoubt(node);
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
