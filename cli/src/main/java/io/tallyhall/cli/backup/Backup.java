package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cli.backup.BackupManifest.LogEntry;
import io.tallyhall.cli.backup.BackupManifest.Part;
import io.tallyhall.cli.backup.BackupManifest.Source;
import io.tallyhall.cli.backup.ReplicaMap.Replica;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.platform.Disk;
import io.tallyhall.server.security.StoredToken;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.records.RecordSpan;
import io.tallyhall.storage.records.RecordStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Copies the ranges in order of position, each from where the one before ended. Ranges never merge,
 * so the copies tile however many split meanwhile, and a workspace's home is copied first.
 */
public final class Backup {
  /**
   * @param salvage whether to take a range without a working leader from its best replica
   */
  public record Options(long bytesPerSecond, boolean salvage) {}

  /**
   * @param silentNodes the members that did not answer
   */
  public record Result(BackupSummary backup, long copiedBytes, List<String> silentNodes) {}

  /** So that a lagging follower does not send the work to the leader at once. */
  private static final int TRIES_ON_FOLLOWERS = 5;

  /** Ranges that have a majority elect within this. */
  private static final long ELECTIONS_MS = 5_000;

  private final ClusterAccess cluster;
  private final Options options;
  private final RandomGenerator random;
  private final Consumer<String> out;
  private final BackupFolder folder;
  private final ProgressLines progress;
  private final ReplicaMap map;
  private final EarlierBackup earlier;
  private final ReadPace pace;
  private final ReplicaCopier copier;
  private final long startedMs;
  private final List<Part> parts = new ArrayList<>();
  private final List<Slice> records = new ArrayList<>();
  private final Set<String> oldNodes = new HashSet<>();

  /** By node, since when it has given no barrier that it was asked for. */
  private final Map<String, Long> stalledSinceMs = new HashMap<>();

  /** The replica that lacked keys of the range that is being copied. */
  private @Nullable String doubted;

  private long forgottenThroughMs;

  private Backup(
      ClusterAccess cluster,
      BackupFolder folder,
      Options options,
      RandomGenerator random,
      Consumer<String> out)
      throws IOException {
    this.cluster = cluster;
    this.folder = folder;
    this.options = options;
    this.random = random;
    this.out = out;
    progress = new ProgressLines(cluster, out);
    map = new ReplicaMap(cluster);
    earlier = new EarlierBackup(folder);
    pace = new ReadPace(cluster, options.bytesPerSecond(), this::showProgress);
    copier = new ReplicaCopier(cluster, folder, earlier, pace);
    startedMs = cluster.millis();
  }

  /** Until it returns, the folder holds the backup that it held before. */
  public static Result take(
      ClusterAccess cluster,
      Disk disk,
      Options options,
      RandomGenerator random,
      Consumer<String> out)
      throws IOException {
    BackupFolder folder = new BackupFolder(disk);
    folder.requireNoOtherFiles();
    return new Backup(cluster, folder, options, random, out).take();
  }

  /** The files there that backups wrote. Throws if the folder has another use. */
  public static List<String> filesIn(Disk disk) throws IOException {
    new BackupFolder(disk).requireNoOtherFiles();
    return disk.list().stream().filter(BackupFolder::isOwnFile).toList();
  }

  private Result take() throws IOException {
    long id = random.nextLong(1, Long.MAX_VALUE);
    Optional<BackupManifest> before = manifestToBuildOn();
    before.ifPresent(manifest -> earlier.read(manifest, progress, out));
    folder.begin(id, before);
    parts.add(copyFrom(Position.MIN));
    // The tokens must be no older than the time that the backup is complete until.
    map.refresh();
    BackupReply.Inventory overview = map.overview();
    while (!parts.getLast().bounds().last().equals(Position.MAX)) {
      parts.add(copyFrom(parts.getLast().bounds().last().next()));
    }
    if (parts.stream().anyMatch(part -> part.source() == Source.EARLIER_BACKUP)) {
      forgottenThroughMs = Math.max(forgottenThroughMs, before.orElseThrow().forgottenThroughMs());
    }
    var manifest =
        new BackupManifest(
            BackupManifest.FORMAT,
            id,
            overview.cluster(),
            completeUntilMs(),
            map.retentionMs(),
            forgottenThroughMs,
            parts,
            Slice.byFile(records),
            StoredToken.valuesByName(overview.settings()));
    folder.commit(manifest);
    return new Result(BackupSummary.of(manifest), pace.copiedBytes(), map.silentNodes());
  }

  private Optional<BackupManifest> manifestToBuildOn() throws IOException {
    Optional<BackupManifest> before;
    try {
      before = folder.manifest();
    } catch (DamagedException e) {
      String problem = "the folder's manifest is damaged (" + e.getMessage() + ")";
      if (options.salvage()) {
        // The files that it named may be the last copy of something.
        throw new IOException(problem + "; name an empty folder", e);
      }
      out.accept(problem + ", so everything is copied again");
      return Optional.empty();
    }
    if (before.isPresent() && before.get().cluster() != map.overview().cluster()) {
      throw new IOException("the folder holds a backup of another cluster; name an empty folder");
    } else if (before.isPresent() && !before.get().salvagedParts().isEmpty()) {
      throw new IOException(
          "the folder holds a salvage, which cannot be added to; name an empty folder");
    }
    return before;
  }

  /** By the ranges' logs, whose times no one node's clock can set. */
  private long completeUntilMs() {
    return parts.stream()
        .filter(part -> part.source() == Source.WHOLE)
        .mapToLong(Part::nextSinceMs)
        .min()
        .orElseGet(() -> parts.stream().mapToLong(Part::timeMs).max().orElseThrow());
  }

  private Part copyFrom(Position first) throws IOException {
    doubted = null;
    try {
      return map.retrying(
          attempt -> {
            boolean settled = attempt > 0 && cluster.millis() - startedMs >= ELECTIONS_MS;
            return options.salvage()
                    && settled
                    && (!hasWorkingLeader(first) || hasLostItsHome(first))
                ? salvage(first)
                : copyWhole(first, attempt);
          });
    } catch (ClusterAccess.Unavailable e) {
      throw new IOException(
          "cannot copy the range at %s: %s. The folder holds what it held before. See `tallyhall status`%s"
              .formatted(
                  first,
                  e.getMessage(),
                  options.salvage() ? "" : "; if a majority is lost for good, add --salvage"),
          e);
    }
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

  private Part copyWhole(Position first, int attempt) throws IOException {
    Replica leader = map.leader(first);
    BackupReply.Barrier barrier = barrierAt(leader.node(), first);
    List<Replica> sources = new ArrayList<>(map.replicasAt(first));
    boolean alone = sources.size() == 1;
    sources.removeIf(replica -> !alone && replica.node().equals(doubted));
    if (sources.size() > 1 && attempt < TRIES_ON_FOLLOWERS) {
      sources.remove(leader);
    }
    String node = sources.get((parts.size() + attempt) % sources.size()).node();
    Bounds rest = new Bounds(first, Position.MAX);
    ReplicaCopier.Copy copy =
        copier.copy(
            node,
            new BackupRequest.Open(
                random.nextLong(), barrier.range(), rest, barrier.index(), 0, false));
    if (copy.sourceLacksKeys() && !alone && doubted == null) {
      doubted = node;
      String problem = node + " lacks keys of the range at " + first + " that the folder has";
      out.accept(problem + ", so another replica is read");
      throw new ClusterAccess.Unavailable(problem);
    } else if (copy.sourceLacksKeys()) {
      out.accept(
          "the range at " + first + " has lost keys since the last backup; they are dropped");
    } else if (!copy.compared() && oldNodes.add(node)) {
      out.accept(node + " runs release 0.2.0, so all the keys that are read from it are copied");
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

  private BackupReply.Barrier barrierAt(String leader, Position first) throws IOException {
    stalledSinceMs.putIfAbsent(leader, cluster.millis());
    // The second barrier is past the first one's entry, which gives an idle range a fresh time.
    var request = new BackupRequest.Barrier(first);
    cluster.call(leader, request, BackupReply.Barrier.class);
    var barrier = cluster.call(leader, request, BackupReply.Barrier.class);
    stalledSinceMs.remove(leader);
    return barrier;
  }

  /** Keeps all the keys that the folder had there, since no survivor is known to have them. */
  private Part salvage(Position first) throws IOException {
    Part part = bestLeftAt(first);
    RecordSpan all = new RecordSpan(part.bounds(), 0, Long.MAX_VALUE);
    records.addAll(earlier.spare(all));
    if (part.source() == Source.EARLIER_BACKUP) {
      records.addAll(earlier.damaged(all));
    }
    return part;
  }

  /** A survivor may have missed a split, so it is used only up to the next range that is known. */
  private Part bestLeftAt(Position first) throws IOException {
    Part old = earlier.partAt(first);
    Bounds wanted = earlier.withinOnePart(map.untilNextRange(first));
    List<Replica> survivors = new ArrayList<>(map.replicasAt(first));
    survivors.sort(
        Comparator.<Replica>comparingLong(each -> each.info().lastTerm())
            .thenComparingLong(each -> each.info().lastIndex())
            .reversed());
    ClusterAccess.Unavailable failure = null;
    for (Replica survivor : survivors) {
      if (old != null && old.isAheadOf(survivor.info())) {
        continue;
      }
      var open =
          new BackupRequest.Open(random.nextLong(), survivor.info().range(), wanted, 0, 0, true);
      try {
        ReplicaCopier.Copy copy = copier.copy(survivor.node(), open);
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
    return old == null
        ? new Part(wanted, Source.LOST, 0, 0, null, null, false)
        : old.asEarlierBackupOf(wanted);
  }

  private Part keep(
      ReplicaCopier.Copy copy, Source source, @Nullable LogEntry reached, boolean cutLog) {
    records.addAll(copy.records());
    forgottenThroughMs = Math.max(forgottenThroughMs, copy.forgottenThroughMs());
    return new Part(
        copy.bounds(), source, copy.timeMs(), copy.nextSinceMs(), copy.image(), reached, cutLog);
  }

  private void showProgress() {
    progress.update(
        () ->
            "copied %d of about %d ranges, %s"
                .formatted(
                    parts.size(), map.ranges(), ProgressLines.megabytes(pace.copiedBytes())));
  }
}
