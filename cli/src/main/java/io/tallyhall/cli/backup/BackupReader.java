package io.tallyhall.cli.backup;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.cli.backup.BackupManifest.Part;
import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import io.tallyhall.cli.backup.Generations.Generation;
import io.tallyhall.ledger.LostKeys;
import io.tallyhall.ledger.RestoreItem;
import io.tallyhall.ledger.backup.ImageMerger;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.records.ExportedRecords;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a backup as the items of a restore. It has checked every file before it gives any. */
final class BackupReader {
  /** Far more than one range's time can be behind another's. */
  private static final long CLOCK_LAG_MS = 60_000;

  private final BackupFolder folder;
  private final BackupManifest manifest;
  private final List<Generation> generations;
  private final ProgressLines progress;
  private final Set<String> damaged = new HashSet<>();

  /** Reads the newest backup, or the newest that has no decision from {@code before} or later. */
  BackupReader(Disk disk, @Nullable Instant before, boolean skipDamagedKeys, ProgressLines progress)
      throws IOException {
    this.progress = progress;
    folder = new BackupFolder(disk);
    generations = folder.generations();
    manifest = before == null ? newest() : lastBefore(before);
    check(skipDamagedKeys);
  }

  BackupManifest manifest() {
    return manifest;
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
    List<Part> parts = manifest.parts();
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i);
      BackupManifest.Image image = part.image();
      if (part.cutLog()) {
        merger.noteCutLog(part.bounds(), part.nextSinceMs());
      }
      items.run(
          image == null
              ? merger.addLost(part.bounds())
              : merger.add(image.bounds(), folder.read(image.file()), part.bounds()));
      BackupManifest.LaterImage later = part.later();
      if (later != null) {
        merger.addLaterLimits(
            later.image().bounds(), folder.read(later.image().file()), part.bounds());
      }
      int done = i + 1;
      progress.update(
          () -> "%s the limits and holds of %d of %d ranges".formatted(verb, done, parts.size()));
    }
  }

  /** Gives the file's records a chunk at a time. */
  void readKeys(RecordsFile file, ClusterAccess.Task<List<RestoreItem.OfRecord>> chunks)
      throws IOException {
    for (byte[] chunk : folder.read(file.file())) {
      List<RestoreItem.OfRecord> records = new ArrayList<>();
      ExportedRecords.forEach(
          chunk,
          (position, stored) -> {
            if (file.holds(position, stored.endedAtMs())) {
              records.add(
                  RestoreItem.OfRecord.of(
                      position, stored.endedAtMs(), new ByteReader(stored.payload())));
            }
          });
      chunks.run(records);
    }
  }

  /**
   * The bindings of the decisions that were made while the backup ran. It may lack those, and after
   * a loss any.
   */
  List<RestoreItem.OfRecord> lateBindings(List<RestoreItem.OfRecord> records) {
    boolean isWhole =
        damaged.isEmpty()
            && manifest.parts().stream()
                .allMatch(part -> part.source() == BackupManifest.Source.WHOLE);
    long beganMs = isWhole ? manifest.beganAtMs() - CLOCK_LAG_MS : 0;
    return records.stream()
        .filter(record -> record.endedAtMs() >= beganMs)
        .map(RestoreItem::binding)
        .filter(Objects::nonNull)
        .toList();
  }

  private BackupManifest newest() throws IOException {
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

  private BackupManifest lastBefore(Instant before) throws IOException {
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

  private void check(boolean skipDamagedKeys) throws IOException {
    Set<String> keyFiles = new HashSet<>();
    manifest.records().forEach(file -> keyFiles.add(file.file()));
    List<String> files = manifest.files();
    for (int i = 0; i < files.size(); i++) {
      try {
        folder.read(files.get(i));
      } catch (DamagedException e) {
        // The images come first, so all of them are sound by the first file of keys.
        boolean onlyKeys = keyFiles.contains(files.get(i));
        if (!onlyKeys || !skipDamagedKeys) {
          throw new IOException(
              "the backup is damaged, and nothing was changed%s: %s"
                  .formatted(
                      onlyKeys
                          ? " (its limits and usage are sound; --skip-damaged-keys restores them)"
                          : "",
                      e.getMessage()),
              e);
        }
        damaged.add(files.get(i));
      }
      int done = i + 1;
      progress.update(() -> "checked " + done + " of " + files.size() + " files");
    }
  }
}
