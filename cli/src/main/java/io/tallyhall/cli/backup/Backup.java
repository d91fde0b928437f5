package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cli.backup.BackupManifest.Part;
import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import io.tallyhall.cli.backup.BackupManifest.Source;
import io.tallyhall.cli.backup.ReplicaMap.Replica;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.platform.Disk;
import io.tallyhall.server.security.StoredToken;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.records.RecordStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Copies the ranges in order of position, each from where the one before ended. Ranges never merge,
 * so the copies tile however many split meanwhile, and a workspace's home is copied first.
 */
public final class Backup {
  /**
   * @param salvage whether to take a range without a leader from its best replica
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
  private final long id;
  private final BackupFolder folder;
  private final ProgressLines progress;
  private final ReplicaMap map;
  private final ReplicaCopier copier;
  private final long startedMs;
  private final TreeMap<Position, Part> earlier = new TreeMap<>();
  private final List<Part> parts = new ArrayList<>();
  private final List<RecordsFile> records = new ArrayList<>();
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
    id = random.nextLong(1, Long.MAX_VALUE);
    progress = new ProgressLines(cluster, out);
    map = new ReplicaMap(cluster);
    copier = new ReplicaCopier(cluster, folder, id, options.bytesPerSecond(), this::showProgress);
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
    return new Backup(cluster, folder, options, random, out).take(out);
  }

  private Result take(Consumer<String> out) throws IOException {
    BackupReply.Inventory overview = map.overview();
    Optional<BackupManifest> before = folder.manifest();
    if (before.isPresent()) {
      buildOn(before.get(), overview, out);
    }
    folder.keepOnly(before.map(BackupManifest::files).orElse(List.of()));
    Position next = Position.MIN;
    do {
      parts.add(copyFrom(next));
      next = parts.getLast().bounds().last().next();
    } while (!next.equals(Position.MIN));
    var manifest =
        new BackupManifest(
            BackupManifest.FORMAT,
            id,
            overview.cluster(),
            overview.timeMs(),
            map.retentionMs(),
            forgottenThroughMs,
            parts,
            records,
            StoredToken.valuesByName(overview.settings()));
    folder.commit(manifest);
    return new Result(BackupSummary.of(manifest), copier.copiedBytes(), map.silentNodes());
  }

  private void buildOn(BackupManifest before, BackupReply.Inventory now, Consumer<String> out)
      throws IOException {
    if (before.cluster() != now.cluster()) {
      throw new IOException("the folder holds a backup of another cluster; name an empty folder");
    } else if (!before.salvagedParts().isEmpty()) {
      throw new IOException(
          "the folder holds a salvage, which cannot be added to; name an empty folder");
    }
    try {
      folder.verify(before, progress);
    } catch (DamagedException e) {
      if (options.salvage()) {
        // Its sound files may be the last copy of something.
        throw new IOException(
            "the backup in the folder is damaged (" + e.getMessage() + "); name an empty folder",
            e);
      }
      out.accept(
          "the backup in the folder is damaged ("
              + e.getMessage()
              + "), so everything is copied again");
      return;
    }
    before.parts().forEach(part -> earlier.put(part.bounds().first(), part));
    long keptSinceMs = now.timeMs() - now.retentionMs() - RecordStore.MARGIN_MS;
    before.records().stream().filter(file -> file.throughMs() >= keptSinceMs).forEach(records::add);
  }

  private Part copyFrom(Position first) throws IOException {
    try {
      return map.retrying(
          attempt -> {
            boolean settled = attempt > 0 && cluster.millis() - startedMs >= ELECTIONS_MS;
            return options.salvage() && settled && map.findLeader(first).isEmpty()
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

  private Part copyWhole(Position first, int attempt) throws IOException {
    Replica leader = map.leader(first);
    var barrier =
        cluster.call(leader.node(), new BackupRequest.Barrier(first), BackupReply.Barrier.class);
    List<Replica> sources = new ArrayList<>(map.replicasAt(first));
    if (sources.size() > 1 && attempt < TRIES_ON_FOLLOWERS) {
      sources.remove(leader);
    }
    String node = sources.get((parts.size() + attempt) % sources.size()).node();
    Bounds rest = new Bounds(first, Position.MAX);
    var open =
        new BackupRequest.Open(
            random.nextLong(), barrier.range(), rest, barrier.index(), sinceMs(first), false);
    return keep(copier.copy(node, open), rest, Source.WHOLE);
  }

  /** A survivor may have missed a split, so it is used only up to the next range that is known. */
  private Part salvage(Position first) throws IOException {
    Part old = earlierPartAt(first);
    Bounds wanted = map.untilNextRange(first);
    List<Replica> survivors = new ArrayList<>(map.replicasAt(first));
    survivors.sort(
        Comparator.<Replica>comparingLong(each -> each.info().lastTerm())
            .thenComparingLong(each -> each.info().lastIndex())
            .reversed());
    if (old != null) {
      wanted = upTo(wanted, old.bounds());
    }
    ClusterAccess.Unavailable failure = null;
    for (Replica survivor : survivors) {
      var open =
          new BackupRequest.Open(
              random.nextLong(), survivor.info().range(), wanted, 0, sinceMs(first), true);
      try {
        ReplicaCopier.Copy copy = copier.copy(survivor.node(), open);
        return old != null && old.timeMs() > copy.timeMs()
            ? new Part(wanted, Source.EARLIER_BACKUP, old.timeMs(), old.nextSinceMs(), old.image())
            : keep(copy, wanted, Source.SURVIVOR);
      } catch (ClusterAccess.Unavailable e) {
        failure = e;
      }
    }
    if (failure != null) {
      throw failure;
    }
    return old == null
        ? new Part(wanted, Source.LOST, 0, 0, null)
        : new Part(wanted, Source.EARLIER_BACKUP, old.timeMs(), old.nextSinceMs(), old.image());
  }

  private Part keep(ReplicaCopier.Copy copy, Bounds wanted, Source source) {
    records.addAll(copy.records());
    forgottenThroughMs = Math.max(forgottenThroughMs, copy.forgottenThroughMs());
    return new Part(
        upTo(wanted, copy.image().bounds()),
        source,
        copy.timeMs(),
        copy.nextSinceMs(),
        copy.image());
  }

  /** A range's time never falls and its children inherit it, so this holds for any replica. */
  private long sinceMs(Position first) {
    Part old = earlierPartAt(first);
    return old == null ? 0 : old.nextSinceMs();
  }

  private @Nullable Part earlierPartAt(Position position) {
    Map.Entry<Position, Part> entry = earlier.floorEntry(position);
    return entry == null ? null : entry.getValue();
  }

  private static Bounds upTo(Bounds bounds, Bounds limit) {
    return bounds.contains(limit.last()) ? new Bounds(bounds.first(), limit.last()) : bounds;
  }

  private void showProgress() {
    progress.update(
        () ->
            "copied %d of about %d ranges, %s"
                .formatted(
                    parts.size(), map.ranges(), ProgressLines.megabytes(copier.copiedBytes())));
  }
}
