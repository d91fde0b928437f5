package io.tallyhall.cli.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.PlanChange;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.cli.backup.BackupManifest.Part;
import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import io.tallyhall.cli.backup.Generations.Generation;
import io.tallyhall.ledger.command.LostKeys;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.platform.Disk;
import io.tallyhall.restore.ImageMerger;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.KeyRecords;
import io.tallyhall.storage.records.ChunkMerge;
import io.tallyhall.storage.records.ExportedRecords;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Reads a backup as the items of a restore. It has checked every file before it gives any. */
final class BackupReader {
  /** Far more than one range's time can be behind another's. */
  private static final long CLOCK_LAG_MS = 60_000;

  static final int FILES_AT_ONCE = 8;

  private final Map<String, BackupFolder> foldersByFile = new HashMap<>();
  private final BackupManifest whole;

  /** Of the share that is read. */
  private final BackupManifest manifest;

  private final List<Generation> generations;
  private final ProgressLines progress;
  private final Set<String> damaged = ConcurrentHashMap.newKeySet();

  /** Reads the newest backup, or the newest that has no decision from {@code before} or later. */
  BackupReader(
      ClusterAccess cluster,
      List<? extends Disk> disks,
      Share share,
      Restore.Options options,
      ProgressLines progress)
      throws IOException {
    this.progress = progress;
    List<BackupManifest> manifests = new ArrayList<>();
    List<Generation> ofLast = List.of();
    for (Disk disk : disks) {
      BackupFolder folder = new BackupFolder(disk);
      ofLast = folder.generations();
      try {
        manifests.add(
            options.before() == null
                ? newest(folder, ofLast)
                : lastBefore(options.before(), folder, ofLast));
      } catch (IOException e) {
        throw disks.size() == 1
            ? e
            : new IOException("part " + (manifests.size() + 1) + ": " + e.getMessage(), e);
      }
      manifests.getLast().files().forEach(file -> foldersByFile.put(file, folder));
    }
    generations = ofLast;
    whole = BackupManifest.joined(manifests).withoutKeysOfLostParts();
    manifest = whole.within(share.bounds());
    check(cluster, options.skipDamagedKeys());
  }

  /** Of all shares. */
  BackupManifest manifest() {
    return whole;
  }

  List<Generation> generations() {
    return generations;
  }

  List<RecordsFile> soundKeyFiles() {
    return manifest.records().stream().filter(file -> !damaged.contains(file.file())).toList();
  }

  List<RecordsFile> damagedKeyFiles() {
    return manifest.records().stream().filter(file -> damaged.contains(file.file())).toList();
  }

  List<LostKeys> lostKeys() {
    return Stream.concat(
            damagedKeyFiles().stream().map(file -> new LostKeys(file.bounds(), file.throughMs())),
            manifest.parts().stream()
                .filter(part -> part.source() == BackupManifest.Source.DAMAGED_SURVIVOR)
                .map(part -> new LostKeys(part.bounds(), part.timeMs())))
        .toList();
  }

  /** Gives the items of each part in turn. */
  void merge(ImageMerger merger, String verb, ClusterAccess.Task<List<RestoreItem>> items)
      throws IOException {
    for (Part part : whole.parts()) {
      if (part.image() != null && part.bounds().contains(PlanChange.POSITION)) {
        merger.addPlans(part.image().bounds(), read(part.image().file()));
      }
    }
    List<Part> parts = manifest.parts();
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i);
      BackupManifest.Image image = part.image();
      if (part.cutLog()) {
        merger.noteCutLog(part.bounds(), part.nextSinceMs());
      } else if (part.source() == BackupManifest.Source.WHOLE) {
        merger.noteCurrent(part.bounds());
      }
      for (BackupManifest.Image each : part.laterImages().toList()) {
        merger.noteLaterHolds(each.bounds(), read(each.file()));
      }
      BackupManifest.Image home = part.earlierHome();
      if (home != null) {
        merger.noteEarlierHome(home.bounds(), read(home.file()), part.bounds());
      }
      items.run(
          image == null
              ? merger.addLost(part.bounds())
              : merger.add(image.bounds(), read(image.file()), part.bounds()));
      BackupManifest.LaterImage later = part.later();
      if (later != null) {
        merger.addLaterLimits(later.image().bounds(), read(later.image().file()), part.bounds());
      }
      int done = i + 1;
      progress.update(
          () -> "%s the limits and holds of %d of %d ranges".formatted(verb, done, parts.size()));
    }
  }

  /** All the sound keys within the bounds, also in other shares. */
  ChunkMerge keysWithin(Bounds bounds) throws IOException {
    ChunkMerge merge = new ChunkMerge(bounds);
    for (RecordsFile file : whole.records()) {
      if (file.overlaps(bounds) && !damaged.contains(file.file())) {
        folderOf(file.file()).addTo(merge, file);
      }
    }
    return merge;
  }

  /** {@code wanted} is asked for each record, by its time. */
  void readKeys(
      RecordsFile file, LongPredicate wanted, BiConsumer<Position, KeyRecords.Stored> visitor)
      throws IOException {
    visitKeys(file, read(file.file()), wanted, visitor);
  }

  private static void visitKeys(
      RecordsFile file,
      List<byte[]> chunks,
      LongPredicate wanted,
      BiConsumer<Position, KeyRecords.Stored> visitor) {
    for (byte[] chunk : chunks) {
      ExportedRecords.forEach(
          chunk,
          wanted,
          (position, stored) -> {
            if (file.holds(position, stored.endedAtMs())) {
              visitor.accept(position, stored);
            }
          });
    }
  }

  /**
   * Gives the bindings of the decisions that were made while the backup ran. It may lack those, and
   * after a loss any.
   */
  void readLateBindings(ClusterAccess cluster, ClusterAccess.Task<List<RestoreItem>> ofEachFile)
      throws IOException {
    boolean isWhole =
        damaged.isEmpty()
            && manifest.parts().stream()
                .allMatch(part -> part.source() == BackupManifest.Source.WHOLE);
    long beganMs = isWhole ? manifest.beganAtMs() - CLOCK_LAG_MS : 0;
    List<RecordsFile> files =
        soundKeyFiles().stream().filter(file -> file.throughMs() >= beganMs).toList();
    cluster.forEach(
        files,
        FILES_AT_ONCE,
        file -> {
          List<RestoreItem> bindings = new ArrayList<>();
          visitKeys(
              file,
              read(file.file()).stream()
                  .filter(chunk -> ExportedRecords.mayReach(chunk, beganMs))
                  .toList(),
              endedAtMs -> endedAtMs >= beganMs,
              (position, stored) -> {
                var record =
                    RestoreItem.OfRecord.of(
                        position, stored.endedAtMs(), new ByteReader(stored.payload()));
                Optional.ofNullable(record.binding()).ifPresent(bindings::add);
              });
          ofEachFile.run(bindings);
        });
  }

  long bytesOf(BackupManifest.Image image) throws IOException {
    return read(image.file()).stream().mapToLong(piece -> piece.length).sum();
  }

  private BackupFolder folderOf(String file) {
    return requireNonNull(foldersByFile.get(file));
  }

  private List<byte[]> read(String file) throws IOException {
    return folderOf(file).read(file);
  }

  private static BackupManifest newest(BackupFolder folder, List<Generation> generations)
      throws IOException {
    try {
      return folder
          .manifest()
          .orElseThrow(() -> new IOException("the folder holds no finished backup"));
    } catch (IOException e) {
      if (generations.isEmpty()) {
        throw e;
      }
      throw new IOException(
          "the newest backup's manifest is lost (%s); --before %s restores the one before it"
              .formatted(
                  e.getMessage(), Instant.ofEpochMilli(generations.getLast().newestMs() + 1)),
          e);
    }
  }

  private static BackupManifest lastBefore(
      Instant before, BackupFolder folder, List<Generation> generations) throws IOException {
    for (Generation generation : generations.reversed()) {
      if (generation.newestMs() < before.toEpochMilli()) {
        return folder.manifest(generation.manifest());
      }
    }
    throw new IOException(
        generations.isEmpty()
            ? "the folder holds no finished backup"
            : "no backup in the folder ended before %s; the oldest has decisions until %s"
                .formatted(before, generations.getFirst().describe().nothingAfter()));
  }

  private void check(ClusterAccess cluster, boolean skipDamagedKeys) throws IOException {
    List<String> files = manifest.files();
    Map<String, DamagedException> found = new ConcurrentHashMap<>();
    AtomicInteger checked = new AtomicInteger();
    cluster.forEach(
        files,
        FILES_AT_ONCE,
        file -> {
          try {
            folderOf(file).check(file);
          } catch (DamagedException e) {
            found.put(file, e);
          }
          int done = checked.incrementAndGet();
          progress.update(() -> "checked " + done + " of " + files.size() + " files");
        });
    manifest.records().stream()
        .map(RecordsFile::file)
        .filter(found::containsKey)
        .forEach(damaged::add);
    boolean onlyKeys = damaged.size() == found.size();
    // The images come first.
    Optional<DamagedException> first =
        files.stream().map(found::get).filter(Objects::nonNull).findFirst();
    if (first.isPresent() && !(onlyKeys && skipDamagedKeys)) {
      String advice = " (its limits and usage are sound; --skip-damaged-keys restores them)";
      throw new IOException(
          "the backup is damaged, and nothing was changed%s: %s"
              .formatted(onlyKeys ? advice : "", first.get().getMessage()),
          first.get());
    }
  }
}
