package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cli.backup.BackupManifest.Image;
import io.tallyhall.cli.backup.BackupManifest.LaterImage;
import io.tallyhall.cli.backup.BackupManifest.LogEntry;
import io.tallyhall.cli.backup.BackupManifest.Part;
import io.tallyhall.cli.backup.BackupManifest.Source;
import io.tallyhall.cli.backup.ReplicaMap.Replica;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.storage.records.RecordSpan;
import io.tallyhall.storage.records.RecordStore;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Copies the ranges of one stretch in order of position, each from where the one before ended. So
 * the copies tile however many split or merge meanwhile. Used by one thread.
 */
final class StretchCopier {
  /**
   * What the stretches of one run share.
   *
   * @param laggards null unless the run may leave a range as the folder has it
   */
  record Run(
      ClusterAccess cluster,
      ReplicaMap map,
      EarlierBackup earlier,
      ReplicaCopier copier,
      SourceSlots slots,
      Bounds share,
      boolean salvage,
      @Nullable Laggards laggards,
      long startedMs,
      AtomicInteger partsDone,
      Consumer<String> out) {}

  /** So that a lagging follower does not send the work to the leader at once. */
  private static final int TRIES_ON_FOLLOWERS = 5;

  /** Ranges that have a majority elect within this. */
  private static final long ELECTIONS_MS = 5_000;

  /** After a longer pause of the rounds, a term and an index show nothing. */
  private static final long SAME_TERM_MS = 30_000;

  /** A round waits so long for leaders. A range that has none by then is in the next round. */
  private static final long LEADERLESS_MS = 1_500;

  private final Run run;
  private final ClusterAccess cluster;
  private final ReplicaMap map;
  private final EarlierBackup earlier;
  private final Bounds stretch;
  private final RandomGenerator random;
  private final List<Part> parts = new ArrayList<>();
  private final List<Slice> records = new ArrayList<>();
  private final Set<Bounds> withHolds = new HashSet<>();

  /** By node, since when it has given no barrier that it was asked for. */
  private final Map<String, Long> stalledSinceMs = new HashMap<>();

  /** By node, since when it has lacked keys of every range that a salvage has asked it for. */
  private final Map<String, Long> lacksKeysSinceMs = new HashMap<>();

  /** The nodes that were silent when a range was salvaged, and may have answered since. */
  private final Set<String> passedOver = new TreeSet<>();

  /** The replica that lacked keys of the range that is being copied. */
  private @Nullable String doubted;

  private final Set<String> warnings = new TreeSet<>();

  private long forgottenThroughMs;
  private long missedKeys;

  StretchCopier(Run run, Bounds stretch, RandomGenerator random) {
    this.run = run;
    this.cluster = run.cluster();
    this.map = run.map();
    this.earlier = run.earlier();
    this.stretch = stretch;
    this.random = random;
  }

  void copy() throws IOException {
    Position first = stretch.first();
    while (true) {
      Part part = copyFrom(first);
      parts.add(part);
      run.partsDone().incrementAndGet();
      Position last = part.bounds().last();
      if (last.equals(stretch.last())) {
        return;
      }
      first = last.next();
    }
  }

  Bounds stretch() {
    return stretch;
  }

  /** Keeps that home from absorbing its slices for a while. */
  void holdMerges(Position home) throws IOException {
    try {
      map.retrying(
          _ ->
              cluster.call(
                  map.leader(home).node(), new BackupRequest.Hold(home), BackupReply.Done.class));
    } catch (ClusterAccess.Unavailable e) {
      throw cannotCopy(home, e);
    }
  }

  /** Once every stretch is copied. */
  void copyHomesAgain() throws IOException {
    doubted = null;
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i);
      if (part.source() == Source.WHOLE && part.bounds().endsInASplitHome()) {
        Position home = part.bounds().last().firstOfWorkspace();
        try {
          LaterImage again =
              run.salvage() ? imageAt(home, 0) : map.retrying(patienceMs(), n -> imageAt(home, n));
          if (again.timeMs() >= part.timeMs()) {
            parts.set(i, part.with(again));
          }
        } catch (ClusterAccess.Unavailable e) {
          // A salvage keeps what it has.
          if (!run.salvage()) {
            parts.set(i, leaveBehind(part.bounds(), e));
          }
        }
      }
    }
  }

  /**
   * Once every home is copied again. A hold that is in these images too was open all the while, so
   * the first images' usage has left it its room.
   */
  void copyHoldsAgain() throws IOException {
    for (int i = 0; i < parts.size(); i++) {
      Bounds bounds = parts.get(i).bounds();
      Position first = bounds.first();
      if (parts.get(i).source() == Source.WHOLE
          && withHolds.contains(bounds)
          && !first.equals(first.firstOfWorkspace())) {
        parts.set(
            i,
            parts
                .get(i)
                .withLaterHolds(imagesOf(ReplicaCopier.upTo(bounds, Bounds.ofWorkspace(first)))));
      }
    }
  }

  /** As many as can be had soon. Without them, a restore may have to name the workspace. */
  private List<Image> imagesOf(Bounds slice) throws IOException {
    List<Image> images = new ArrayList<>();
    try {
      while (images.isEmpty() || !images.getLast().bounds().contains(slice.last())) {
        Position next = images.isEmpty() ? slice.first() : images.getLast().bounds().last().next();
        images.add(map.retrying(ELECTIONS_MS, n -> imageAt(next, n)).image());
      }
    } catch (ClusterAccess.Unavailable e) {
      run.out()
          .accept(
              "warning: the holds at %s could not be read again: %s"
                  .formatted(slice.first(), e.getMessage()));
    }
    return images;
  }

  private LaterImage imageAt(Position home, int attempt) throws IOException {
    Replica leader = map.leader(home);
    BackupReply.Barrier barrier = barrierAt(leader.node(), home);
    var open =
        new BackupRequest.Open(
            random.nextLong(), barrier.range(), new Bounds(home, home), barrier.index(), 0, false);
    String node = takeSource(home, leader, 0, attempt);
    try {
      return run.copier().copyImage(node, open);
    } finally {
      run.slots().giveBack(node);
    }
  }

  List<Part> parts() {
    return parts;
  }

  Set<String> passedOver() {
    return passedOver;
  }

  List<Slice> records() {
    return records;
  }

  long forgottenThroughMs() {
    return forgottenThroughMs;
  }

  long missedKeys() {
    return missedKeys;
  }

  private Part copyFrom(Position first) throws IOException {
    doubted = null;
    int turn = run.partsDone().get();
    try {
      return map.retrying(
          patienceMs(),
          attempt -> {
            Laggards laggards = run.laggards();
            if (laggards != null
                && (laggards.shareAWorkspaceWith(first) || isLeaderless(first, attempt))) {
              return laggards.add(rangeFrom(first));
            }
            boolean settled = attempt > 0 && cluster.millis() - run.startedMs() >= ELECTIONS_MS;
            return run.salvage() && settled && !canBeWhole(first)
                ? salvage(first)
                : copyWhole(first, turn, attempt);
          });
    } catch (ClusterAccess.Unavailable e) {
      return leaveBehind(rangeFrom(first), e);
    }
  }

  private long patienceMs() {
    long timeoutMs = cluster.timeout().toMillis();
    return run.laggards() == null ? timeoutMs : Math.min(timeoutMs, ELECTIONS_MS);
  }

  private boolean isLeaderless(Position first, int attempt) {
    return attempt > 0
        && cluster.millis() - run.startedMs() >= LEADERLESS_MS
        && map.findLeader(first).isEmpty();
  }

  private Bounds rangeFrom(Position first) {
    return ReplicaCopier.upTo(map.untilNextRange(first), stretch);
  }

  private Part leaveBehind(Bounds range, ClusterAccess.Unavailable cause) throws IOException {
    Laggards laggards = run.laggards();
    if (laggards == null) {
      throw cannotCopy(range.first(), cause);
    }
    run.out()
        .accept(
            "warning: cannot copy the range at %s: %s"
                .formatted(range.first(), cause.getMessage()));
    return laggards.add(range);
  }

  private IOException cannotCopy(Position first, ClusterAccess.Unavailable e) {
    return new IOException(
        "cannot copy the range at %s: %s. The folder holds what it held before. See `tallyhall status`%s"
            .formatted(
                first,
                e.getMessage(),
                run.salvage() ? "" : "; if a majority is lost for good, add --salvage"),
        e);
  }

  private boolean canBeWhole(Position first) {
    return hasWorkingLeader(first)
        && !hasLostItsHome(first)
        && !map.replicasAt(first).stream().allMatch(each -> each.info().lostKeys());
  }

  /** A leader may never log again, as when too few nodes are left to agree on the time. */
  private boolean hasWorkingLeader(Position first) {
    long nowMs = cluster.millis();
    return map.findLeader(first)
        .filter(leader -> nowMs - stalledSinceMs.getOrDefault(leader.node(), nowMs) < ELECTIONS_MS)
        .isPresent();
  }

  /** Claims there may wait for ever, and no barrier can say what their callers were told. */
  private boolean hasLostItsHome(Position first) {
    return parts.stream()
        .anyMatch(
            part ->
                part.source() != Source.WHOLE && part.bounds().contains(first.firstOfWorkspace()));
  }

  private Part copyWhole(Position first, int turn, int attempt) throws IOException {
    Replica leader = map.leader(first);
    BackupReply.Barrier barrier = barrierAt(leader.node(), first);
    boolean alone = map.replicasAt(first).size() == 1;
    String node = takeSource(first, leader, turn, attempt);
    Bounds rest = new Bounds(first, stretch.last());
    boolean goesOn = goesOn(leader, first);
    var open =
        new BackupRequest.Open(
            random.nextLong(),
            barrier.range(),
            rest,
            barrier.index(),
            run.copier().wantedSinceMs(rest, goesOn),
            false);
    ReplicaCopier.Copy copy;
    try {
      copy = run.copier().copy(node, open, goesOn);
    } finally {
      run.slots().giveBack(node);
    }
    Part old = earlier.partAt(first);
    if (barrier.lacks() != null
        && old != null
        && old.bounds().covers(copy.bounds())
        && old.timeMs() > copy.timeMs()) {
      return keepEarlier(old.within(copy.bounds()), barrier.range());
    } else if (copy.sourceLacksKeys() && !alone && doubted == null) {
      doubted = node;
      String problem = node + " lacks keys of the range at " + first + " that the folder has";
      run.out().accept(problem + ", so another replica is read");
      throw new ClusterAccess.Unavailable(problem);
    } else if (copy.sourceLacksKeys()) {
      run.out()
          .accept(
              "the range at " + first + " has lost keys since the last backup; they are dropped");
    }
    // A record is dropped for its age only if the replica and the range's log agree on that.
    long keptSinceMs = copy.timeMs() - map.retentionMs() - RecordStore.MARGIN_MS;
    records.addAll(
        earlier.spare(new RecordSpan(copy.bounds(), keptSinceMs, copy.forgottenThroughMs())));
    // After a split since the nodes were asked, the term is another range's.
    boolean knowsTerm = leader.info().range() == barrier.range();
    return keep(
        copy,
        Source.WHOLE,
        knowsTerm ? new LogEntry(leader.info().lastTerm(), barrier.index()) : null,
        false);
  }

  /**
   * A range that goes back to an old disk elects a leader. That may get the same term again, but
   * takes a while to reach the same index.
   */
  private boolean goesOn(Replica leader, Position first) {
    Part old = earlier.partAt(first);
    LogEntry reached = old == null ? null : old.reached();
    return old != null
        && reached != null
        && old.bounds()
            .covers(ReplicaCopier.upTo(new Bounds(first, stretch.last()), leader.info().bounds()))
        // What has split off since goes on from the same log.
        && map.findLeader(old.bounds().first())
            .map(Replica::info)
            .filter(it -> it.lastTerm() == reached.term() && it.lastIndex() >= reached.index())
            .isPresent()
        && map.timeMs().orElseThrow() - old.timeMs() < SAME_TERM_MS;
  }

  /** A range that cannot read its stored state has only that of its last checkpoint to give. */
  private Part keepEarlier(Part old, long range) throws IOException {
    RecordSpan all = new RecordSpan(old.bounds(), 0, Long.MAX_VALUE);
    records.addAll(earlier.spare(all));
    records.addAll(earlier.damaged(all));
    forgottenThroughMs = Math.max(forgottenThroughMs, earlier.forgottenThroughMs());
    run.out()
        .accept(
            "warning: the folder has a later copy of range %d, as of %s, and keeps that"
                .formatted(range, Instant.ofEpochMilli(old.timeMs())));
    return earlier.withItsHome(old);
  }

  /** Its slot must be given back. */
  private String takeSource(Position first, Replica leader, int turn, int attempt)
      throws IOException {
    List<Replica> sources = new ArrayList<>(map.replicasAt(first));
    boolean alone = sources.size() == 1;
    sources.removeIf(replica -> !alone && replica.node().equals(doubted));
    if (sources.size() > 1 && attempt < TRIES_ON_FOLLOWERS) {
      sources.remove(leader);
    }
    Collections.rotate(sources, -(turn + attempt));
    // A later try goes round the replicas, since the one that has least to do may be failing.
    return run.slots()
        .take(
            sources.stream().map(Replica::node).limit(attempt == 0 ? sources.size() : 1).toList());
  }

  private BackupReply.Barrier barrierAt(String leader, Position first) throws IOException {
    stalledSinceMs.putIfAbsent(leader, cluster.millis());
    // The second barrier is past the first one's entry, which gives an idle range a fresh time.
    BackupRequest request = new BackupRequest.Barrier(first);
    try {
      cluster.call(leader, request, BackupReply.Barrier.class);
    } catch (ClusterAccess.Unavailable e) {
      if (!hasAStoppedHome(first)) {
        throw e;
      }
      request = new BackupRequest.BarrierWithoutHome(first);
    }
    var barrier = cluster.call(leader, request, BackupReply.Barrier.class);
    stalledSinceMs.remove(leader);
    if (barrier.lacks() != null && warnings.add(barrier.lacks())) {
      run.out().accept("warning: " + barrier.lacks());
    }
    return barrier;
  }

  private boolean hasAStoppedHome(Position first) {
    Position home = first.firstOfWorkspace();
    Optional<Replica> leader = home.equals(first) ? Optional.empty() : map.findLeader(home);
    var request = new BackupRequest.Barrier(home);
    try {
      return leader.isPresent()
          && cluster.call(leader.get().node(), request, BackupReply.Barrier.class).lacks() != null;
    } catch (IOException _) {
      return false;
    }
  }

  /** Keeps the keys that the folder had there, since no survivor is known to have them. */
  private Part salvage(Position first) throws IOException {
    Optional<String> away = map.awayWith(first);
    if (away.isPresent()) {
      throw new ClusterAccess.Unavailable(away.get() + " has it, and has stopped answering");
    }
    Set<String> rivals = map.rivalsAt(first);
    if (!rivals.isEmpty()) {
      throw new ClusterAccess.Unavailable(
          "the folders of %s have different histories; stop the node whose folder ran in a trial"
              .formatted(String.join(", ", rivals)));
    }
    Part part = bestLeftAt(first);
    passedOver.addAll(map.silentNodes());
    // Beside a damaged image, a survivor may be older than those keys, and so lack their usage.
    boolean mayBeOlder = part.image() != null && earlier.partAt(first) == null;
    RecordSpan all = new RecordSpan(part.bounds(), 0, mayBeOlder ? part.timeMs() : Long.MAX_VALUE);
    records.addAll(earlier.spare(all));
    if (part.source() == Source.EARLIER_BACKUP) {
      records.addAll(earlier.damaged(all));
    }
    return earlier.withItsHome(part);
  }

  /** A survivor may have missed a split, so it is used only up to the next range that is known. */
  private Part bestLeftAt(Position first) throws IOException {
    Part old = earlier.partAt(first);
    List<Replica> survivors = withLongestLog(map.replicasAt(first));
    Bounds wanted =
        earlier.withinOnePart(
            ReplicaCopier.upTo(map.untilNextRange(first), run.share()),
            survivors.isEmpty() ? null : survivors.getFirst().info());
    ClusterAccess.Unavailable failure = null;
    for (Replica survivor : survivors) {
      if (old != null && old.isAheadOf(survivor.info())) {
        continue;
      }
      var open =
          new BackupRequest.Open(random.nextLong(), survivor.info().range(), wanted, 0, 0, true);
      try {
        ReplicaCopier.Copy copy = copySurvivor(survivor, open);
        boolean behind = copy.sourceLacksKeys() && !copy.sourceIsDamaged();
        return old != null && (behind || old.timeMs() > copy.timeMs())
            ? old.asEarlierBackupOf(wanted)
            : keep(
                copy,
                copy.sourceIsDamaged() ? Source.DAMAGED_SURVIVOR : Source.SURVIVOR,
                null,
                survivor.info().damaged());
      } catch (ClusterAccess.Unavailable e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
    return old == null ? Part.lost(wanted) : old.asEarlierBackupOf(wanted);
  }

  /** Keys that a disk fails to read are given up only once that has lasted. */
  private ReplicaCopier.Copy copySurvivor(Replica survivor, BackupRequest.Open open)
      throws IOException {
    if (survivor.info().lostKeys()) {
      waitForKeysOf(survivor.node());
    }
    ReplicaCopier.Copy copy = run.copier().copy(survivor.node(), open, false);
    if (copy.sourceIsDamaged()) {
      waitForKeysOf(survivor.node());
    } else {
      lacksKeysSinceMs.remove(survivor.node());
    }
    return copy;
  }

  private void waitForKeysOf(String node) throws ClusterAccess.Unavailable {
    long sinceMs = lacksKeysSinceMs.computeIfAbsent(node, _ -> cluster.millis());
    if (cluster.millis() - sinceMs < (cluster.timeout().toMillis() - ELECTIONS_MS) / 2) {
      throw new ClusterAccess.Unavailable(node + " cannot read all of its keys");
    }
  }

  /** The soundest first. A shorter log is never a way round a failed call. */
  private static List<Replica> withLongestLog(List<Replica> replicas) {
    Comparator<Replica> byLog =
        Comparator.<Replica>comparingLong(each -> each.info().lastTerm())
            .thenComparingLong(each -> each.info().lastIndex());
    return replicas.stream()
        .filter(each -> byLog.compare(each, Collections.max(replicas, byLog)) == 0)
        .sorted(
            Comparator.comparing((Replica each) -> each.info().lostKeys())
                .thenComparing(each -> each.info().damaged()))
        .toList();
  }

  private Part keep(
      ReplicaCopier.Copy copy, Source source, @Nullable LogEntry reached, boolean cutLog) {
    records.addAll(copy.records());
    missedKeys += copy.missedKeys();
    if (copy.hasHolds()) {
      withHolds.add(copy.bounds());
    }
    forgottenThroughMs = Math.max(forgottenThroughMs, copy.forgottenThroughMs());
    return new Part(
        copy.bounds(),
        source,
        copy.timeMs(),
        copy.nextSinceMs(),
        copy.image(),
        reached,
        cutLog,
        null,
        null,
        null);
  }
}
