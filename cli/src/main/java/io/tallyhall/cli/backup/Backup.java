package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cli.backup.BackupManifest.Part;
import io.tallyhall.cli.backup.BackupManifest.Source;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.records.RecordSpan;
import io.tallyhall.storage.records.RecordStore;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
   * @param stretchesBehind how many a round could not copy, and left as the folder had them
   */
  public record Result(
      BackupSummary backup, long copiedBytes, List<String> silentNodes, int stretchesBehind) {}

  /** The folder cannot take this backup, so another try would be no use. */
  public static final class WrongFolder extends IOException {
    public WrongFolder(String message) {
      super(message);
    }
  }

  /**
   * What a proof has found.
   *
   * @param spans tile the keyspace or the share
   * @param slices have exactly the records within those
   * @param atMs when the backup that it proved was taken
   * @param missedKeys how many that backup lacked, though it should have had them
   */
  record ProvedKeys(
      List<RecordSpan> spans,
      List<Slice> slices,
      long forgottenThroughMs,
      long atMs,
      long missedKeys) {
    /** Its own slices, and what those of a later backup have beyond them. */
    List<Slice> followedBy(List<Slice> later, BackupFolder folder) throws IOException {
      List<RecordSpan> beyond =
          spans.stream()
              .map(span -> new RecordSpan(span.bounds(), span.throughMs() + 1, Long.MAX_VALUE))
              .toList();
      return Stream.concat(slices.stream(), Slice.cut(later, beyond, folder).stream()).toList();
    }
  }

  private static final String ANOTHER_CLUSTER =
      "the folder holds a backup of another cluster; name an empty folder";
  private static final long BYTES_PER_SECOND_A_NODE = 250_000_000;

  /** Each buffers up to 16 MiB of keys. */
  private static final int MAX_STREAMS = 32;

  private final ClusterAccess cluster;
  private final Options options;
  private final RunKind kind;
  private final RandomGenerator random;
  private final Consumer<String> out;
  private final BackupFolder folder;
  private final ProgressLines progress;
  private final ReplicaMap map;
  private final EarlierBackup earlier;
  private final ReadPace pace;
  private final AtomicInteger partsDone = new AtomicInteger();
  private final long startedMs;

  /** For one call of the method that goes with {@code kind}. */
  Backup(
      ClusterAccess cluster,
      BackupFolder folder,
      Options options,
      RunKind kind,
      RandomGenerator random,
      Consumer<String> out)
      throws IOException {
    this.cluster = cluster;
    this.folder = folder;
    this.options = options;
    this.kind = kind;
    this.random = random;
    this.out = out;
    progress = new ProgressLines(cluster, kind == RunKind.PROOF ? _ -> {} : out);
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
      return new Backup(cluster, folder, options, RunKind.PROVED, random, out)
          .takeProved(options.salvage());
    } catch (DamagedException _) {
      // It needed a file whose turn had not come.
      return new Backup(cluster, new BackupFolder(disk), options, RunKind.PROVED, random, out)
          .takeProved(true);
    }
  }

  /** The files there that backups wrote. Throws if the folder has another use. */
  public static List<String> filesIn(Disk disk) throws IOException {
    new BackupFolder(disk).requireNoOtherFiles();
    return disk.list().stream().filter(BackupFolder::isOwnFile).toList();
  }

  Result takeProved(boolean checksAll) throws IOException {
    long id = random.nextLong(1, Long.MAX_VALUE);
    Optional<BackupManifest> before = manifestToBuildOn();
    folder.begin(id, before);
    if (before.isPresent()) {
      buildOn(before.get(), checksAll);
    }
    Collection<StretchCopier> copied = copyStretches();
    boolean keepsAPart =
        partsOf(copied).stream().anyMatch(part -> part.source() == Source.EARLIER_BACKUP);
    long forgottenThroughMs =
        Math.max(
            forgottenThroughMs(copied), keepsAPart ? before.orElseThrow().forgottenThroughMs() : 0);
    return commit(
        id,
        before,
        copied,
        new Laggards.Settled(partsOf(copied), List.of()),
        recordsOf(copied),
        forgottenThroughMs,
        null);
  }

  /**
   * The folder must hold a backup. Throws {@link DamagedException} if that cannot be added to.
   *
   * @param proved of that backup or an earlier one, to take the place of the same keys there
   */
  Result takeQuick(@Nullable ProvedKeys proved) throws IOException {
    long id = random.nextLong(1, Long.MAX_VALUE);
    BackupManifest before = manifestToBuildOn().orElseThrow();
    folder.begin(id, Optional.of(before));
    earlier.noteParts(before);
    List<Slice> old = proved == null ? before.slices() : proved.followedBy(before.slices(), folder);
    Collection<StretchCopier> copied = copyStretches();
    Laggards.Settled settled = Laggards.settle(partsOf(copied), before);
    List<Part> parts = settled.parts();
    if (!settled.behind().isEmpty() && before.parts().containsAll(parts)) {
      throw new IOException(
          "no range can be copied. The folder holds what it held before. See `tallyhall status`");
    } else if (!settled.behind().isEmpty()) {
      out.accept(
          "warning: the workspaces from %s on, in %d stretches, stay as the folder had them. See `tallyhall status`"
              .formatted(settled.behind().getFirst().first(), settled.behind().size()));
    }
    long forgottenThroughMs =
        Math.max(
            Math.max(forgottenThroughMs(copied), before.forgottenThroughMs()),
            proved == null ? 0 : proved.forgottenThroughMs());
    // A record is dropped for its age only if a replica and the ranges' logs agree on that.
    long newestMs = parts.stream().mapToLong(Part::timeMs).max().orElseThrow();
    long expiredThroughMs =
        Math.min(forgottenThroughMs, newestMs - map.retentionMs() - RecordStore.MARGIN_MS - 1);
    List<Slice> records =
        Slice.cut(
            old.stream().filter(slice -> slice.records().throughMs() > expiredThroughMs).toList(),
            parts.stream().map(earlier::keptBeside).toList(),
            folder);
    for (Slice slice : records) {
      folder.requireFile(slice.file());
    }
    recordsOf(copied).stream()
        .filter(slice -> settled.behind().stream().noneMatch(slice.records().bounds()::overlaps))
        .forEach(records::add);
    return commit(
        id,
        Optional.of(before),
        copied,
        settled,
        records,
        forgottenThroughMs,
        proved == null ? before.lastProvedMs() : proved.atMs());
  }

  /** The folder must keep that backup's files meanwhile. */
  ProvedKeys prove(BackupManifest backup, boolean checksAll) throws IOException {
    if (backup.cluster() != map.overview().cluster()) {
      throw new WrongFolder(ANOTHER_CLUSTER);
    }
    Set<String> due = dueFiles(backup);
    earlier.read(cluster, backup, file -> checksAll || due.contains(file), progress, out);
    checkEarlierBackups(backup);
    Collection<StretchCopier> copied = copyStretches();
    List<RecordSpan> spans =
        partsOf(copied).stream()
            .map(part -> new RecordSpan(part.bounds(), 0, earlier.nextSinceMs(part.bounds()) - 1))
            .toList();
    return new ProvedKeys(
        spans,
        Slice.cut(recordsOf(copied), spans, folder),
        forgottenThroughMs(copied),
        backup.newestMs(),
        copied.stream().mapToLong(StretchCopier::missedKeys).sum());
  }

  private Result commit(
      long id,
      Optional<BackupManifest> before,
      Collection<StretchCopier> copied,
      Laggards.Settled settled,
      List<Slice> records,
      long forgottenThroughMs,
      @Nullable Long provedAtMs)
      throws IOException {
    List<Part> parts = settled.parts();
    // The tokens must be no older than the time that the backup is complete until.
    map.refresh();
    ClusterFacts facts = ClusterFacts.of(map, options.salvage() ? 0 : completeUntilMs(parts));
    if (options.salvage() && before.isPresent()) {
      facts = facts.noOlderThan(before.get(), out);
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
            facts.webhook(),
            provedAtMs);
    folder.commit(manifest, before, options.keepMs());
    Set<String> silent = new TreeSet<>(map.silentNodes());
    copied.forEach(each -> silent.addAll(each.passedOver()));
    return new Result(
        BackupSummary.of(manifest),
        pace.copiedBytes(),
        List.copyOf(silent),
        settled.behind().size());
  }

  private static List<Part> partsOf(Collection<StretchCopier> copied) {
    return copied.stream().flatMap(each -> each.parts().stream()).toList();
  }

  private static List<Slice> recordsOf(Collection<StretchCopier> copied) {
    return copied.stream().flatMap(each -> each.records().stream()).toList();
  }

  private static long forgottenThroughMs(Collection<StretchCopier> copied) {
    return copied.stream().mapToLong(StretchCopier::forgottenThroughMs).max().orElseThrow();
  }

  /** Earlier backups are given up for room only if all of this one is sound. */
  private void buildOn(BackupManifest before, boolean checksAll) throws IOException {
    boolean makesRoom = !options.salvage() && folder.keepsTooMany(before, options.keepMs());
    Set<String> due = dueFiles(before);
    earlier.read(
        cluster, before, file -> checksAll || makesRoom || due.contains(file), progress, out);
    checkEarlierBackups(before);
    if (makesRoom && earlier.isSound()) {
      folder.makeRoom(before, options.keepMs());
    }
  }

  private Set<String> dueFiles(BackupManifest backup) {
    return Rotation.due(backup.records(), lastCheckMs(backup), map.timeMs().orElseThrow());
  }

  private static long lastCheckMs(BackupManifest backup) {
    return Math.min(backup.beganAtMs(), backup.lastProvedMs());
  }

  /** Nothing can mend them, but their owner should know before one is needed. */
  private void checkEarlierBackups(BackupManifest newest) throws IOException {
    long nowMs = map.timeMs().orElseThrow();
    for (var each :
        EarlierFiles.check(
            cluster, folder, newest, file -> Rotation.isDue(file, lastCheckMs(newest), nowMs))) {
      out.accept(
          "warning: the earlier backup as of %s is damaged: %s"
              .formatted(each.completeUntil(), each.problem()));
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
      for (Generations.Generation each : folder.generations()) {
        if (folder.manifest(each.manifest()).cluster() != map.overview().cluster()) {
          throw new WrongFolder(ANOTHER_CLUSTER);
        }
      }
      out.accept(problem + ", so everything is copied again");
      return Optional.empty();
    }
    if (before.isPresent() && before.get().cluster() != map.overview().cluster()) {
      throw new WrongFolder(ANOTHER_CLUSTER);
    } else if (before.isPresent() && !before.get().bounds().equals(options.share().bounds())) {
      throw new WrongFolder("the folder holds another part of a backup; name an empty folder");
    } else if (before.isPresent() && !before.get().salvagedParts().isEmpty()) {
      throw new WrongFolder(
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
    int slotsPerNode = kind == RunKind.PROOF ? 1 : SourceSlots.PER_NODE;
    var run =
        new StretchCopier.Run(
            cluster,
            map,
            earlier,
            new ReplicaCopier(cluster, folder, earlier, pace, kind),
            new SourceSlots(slotsPerNode),
            options.share().bounds(),
            options.salvage(),
            kind == RunKind.QUICK ? new Laggards() : null,
            startedMs,
            partsDone,
            out);
    int slots = map.answeringNodes() * slotsPerNode;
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
    if (kind == RunKind.PROOF) {
      // Its images are not kept, so they need not fit together.
      return copied.values();
    }
    List<StretchCopier> whole =
        TornWorkspaces.mend(
            copied.values(),
            stretch -> new StretchCopier(run, stretch, new SplittableRandom(random.nextLong())));
    cluster.forEach(whole, streams, StretchCopier::copyHomesAgain);
    cluster.forEach(whole, streams, StretchCopier::copyHoldsAgain);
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
