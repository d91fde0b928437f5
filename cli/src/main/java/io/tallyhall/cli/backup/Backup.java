package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cli.backup.BackupManifest.Part;
import io.tallyhall.cli.backup.BackupManifest.Source;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DamagedException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Copies many {@link Stretches} of the keyspace at once, and then makes them the folder's newest
 * backup.
 */
public final class Backup {
  /**
   * @param bytesPerSecond in all; 0 for {@link #BYTES_PER_SECOND_A_NODE}
   * @param salvage whether to take a range without a working leader from its best replica
   * @param keepMs how far back {@link Generations} reach; 0 keeps none
   */
  public record Options(long bytesPerSecond, boolean salvage, long keepMs, Share share) {
    public Options(long bytesPerSecond, boolean salvage, long keepMs) {
      this(bytesPerSecond, salvage, keepMs, Share.WHOLE);
    }
  }

  /**
   * @param silentNodes the members that did not answer
   */
  public record Result(BackupSummary backup, long copiedBytes, List<String> silentNodes) {}

  private static final long BYTES_PER_SECOND_A_NODE = 250_000_000;

  /** Each buffers up to 16 MiB of keys. */
  private static final int MAX_STREAMS = 32;

  private final ClusterAccess cluster;
  private final Options options;
  private final RandomGenerator random;
  private final Consumer<String> out;
  private final BackupFolder folder;
  private final ProgressLines progress;
  private final ReplicaMap map;
  private final EarlierBackup earlier;
  private final ReadPace pace;
  private final AtomicInteger partsDone = new AtomicInteger();
  private final long startedMs;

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
    earlier = new EarlierBackup(folder, options.salvage());
    long bytesPerSecond =
        options.bytesPerSecond() > 0
            ? options.bytesPerSecond()
            : map.answeringNodes() * BYTES_PER_SECOND_A_NODE;
    pace = new ReadPace(cluster, bytesPerSecond, this::showProgress);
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
    try {
      return new Backup(cluster, folder, options, random, out).take(options.salvage());
    } catch (DamagedException _) {
      // It needed a file whose turn had not come.
      return new Backup(cluster, new BackupFolder(disk), options, random, out).take(true);
    }
  }

  /** The files there that backups wrote. Throws if the folder has another use. */
  public static List<String> filesIn(Disk disk) throws IOException {
    new BackupFolder(disk).requireNoOtherFiles();
    return disk.list().stream().filter(BackupFolder::isOwnFile).toList();
  }

  private Result take(boolean checksAll) throws IOException {
    long id = random.nextLong(1, Long.MAX_VALUE);
    Optional<BackupManifest> before = manifestToBuildOn();
    folder.begin(id, before);
    if (before.isPresent()) {
      buildOn(before.get(), checksAll);
    }
    Collection<StretchCopier> copied = copyStretches();
    List<Part> parts = copied.stream().flatMap(each -> each.parts().stream()).toList();
    List<Slice> records = copied.stream().flatMap(each -> each.records().stream()).toList();
    long forgottenThroughMs =
        copied.stream().mapToLong(StretchCopier::forgottenThroughMs).max().orElseThrow();
    // The tokens must be no older than the time that the backup is complete until.
    map.refresh();
    ClusterFacts facts = ClusterFacts.of(map, options.salvage() ? 0 : completeUntilMs(parts));
    if (options.salvage() && before.isPresent()) {
      facts = facts.noOlderThan(before.get(), out);
    }
    if (parts.stream().anyMatch(part -> part.source() == Source.EARLIER_BACKUP)) {
      forgottenThroughMs = Math.max(forgottenThroughMs, before.orElseThrow().forgottenThroughMs());
    }
    var manifest =
        new BackupManifest(
            BackupManifest.FORMAT,
            id,
            map.overview().cluster(),
            completeUntilMs(parts),
            facts.retentionMs(),
            forgottenThroughMs,
            parts,
            Slice.byFile(records),
            facts.tokens(),
            facts.zoneRules(),
            facts.tokensAge(),
            facts.webhook());
    folder.commit(manifest, before, options.keepMs());
    Set<String> silent = new TreeSet<>(map.silentNodes());
    copied.forEach(each -> silent.addAll(each.passedOver()));
    return new Result(BackupSummary.of(manifest), pace.copiedBytes(), List.copyOf(silent));
  }

  /** Earlier backups are given up for room only if all of this one is sound. */
  private void buildOn(BackupManifest before, boolean checksAll) throws IOException {
    boolean makesRoom = !options.salvage() && folder.keepsTooMany(before, options.keepMs());
    Set<String> due =
        Rotation.due(before.records(), before.beganAtMs(), map.timeMs().orElseThrow());
    earlier.read(
        cluster, before, file -> checksAll || makesRoom || due.contains(file), progress, out);
    if (makesRoom && earlier.isSound()) {
      folder.makeRoom(before, options.keepMs());
    }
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
    } else if (before.isPresent() && !before.get().bounds().equals(options.share().bounds())) {
      throw new IOException("the folder holds another part of a backup; name an empty folder");
    } else if (before.isPresent() && !before.get().salvagedParts().isEmpty()) {
      throw new IOException(
          "the folder holds a salvage, which cannot be added to; name an empty folder");
    }
    return before;
  }

  /** By the ranges' logs, whose times no one node's clock can set. */
  private static long completeUntilMs(List<Part> parts) {
    return parts.stream()
        .filter(part -> part.source() == Source.WHOLE)
        .mapToLong(Part::nextSinceMs)
        .min()
        .orElseGet(() -> parts.stream().mapToLong(Part::timeMs).max().orElseThrow());
  }

  /** Returns them in order of position. */
  private Collection<StretchCopier> copyStretches() throws IOException {
    var run =
        new StretchCopier.Run(
            cluster,
            map,
            earlier,
            new ReplicaCopier(cluster, folder, earlier, pace),
            new SourceSlots(),
            options.share().bounds(),
            options.salvage(),
            startedMs,
            partsDone,
            out);
    int slots = map.answeringNodes() * SourceSlots.PER_NODE;
    int streams = Math.clamp(slots / options.share().count(), 1, MAX_STREAMS);
    TreeMap<Position, StretchCopier> copied = new TreeMap<>();
    // What a salvage takes for a range depends on what it found for those before.
    for (List<Bounds> wave :
        Stretches.inWaves(
            options.salvage() ? List.of() : map.ledFirsts(), options.share().bounds())) {
      List<StretchCopier> copiers = new ArrayList<>();
      for (Bounds stretch : wave) {
        copiers.add(new StretchCopier(run, stretch, new SplittableRandom(random.nextLong())));
        copied.put(stretch.first(), copiers.getLast());
      }
      cluster.forEach(copiers, streams, StretchCopier::copy);
    }
    List<StretchCopier> whole =
        TornWorkspaces.mend(
            copied.values(),
            stretch -> new StretchCopier(run, stretch, new SplittableRandom(random.nextLong())));
    cluster.forEach(whole, streams, StretchCopier::copyHomesAgain);
    return whole;
  }

  private void showProgress() {
    progress.update(
        () ->
            "copied %d of about %d ranges, %s"
                .formatted(
                    partsDone.get(),
                    Math.ceilDiv(map.ranges(), options.share().count()),
                    ProgressLines.megabytes(pace.copiedBytes())));
  }
}
