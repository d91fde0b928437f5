package io.tallyhall.cli.backup;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.ledger.Command.Restore.Step;
import io.tallyhall.ledger.KeyRecord;
import io.tallyhall.ledger.RestoreItem;
import io.tallyhall.ledger.backup.ImageMerger;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.KeyRecords;
import io.tallyhall.storage.records.ExportedRecords;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Loads a backup into a new cluster, through its logs. The ranges refuse every call until all is
 * loaded, and every step may be repeated, so an interrupted restore is just run again.
 */
public final class Restore {
  /**
   * @param endedHolds how many holds were ended, because later usage left them no room
   */
  public record Result(BackupSummary backup, int endedHolds) {}

  private static final int RECORDS_AT_ONCE = 6_000;

  private final ClusterAccess cluster;
  private final BackupFolder folder;
  private final BackupManifest manifest;
  private final ProgressLines progress;

  private Restore(ClusterAccess cluster, Disk disk, Consumer<String> out) throws IOException {
    this.cluster = cluster;
    folder = new BackupFolder(disk);
    manifest =
        folder.manifest().orElseThrow(() -> new IOException("the folder holds no finished backup"));
    progress = new ProgressLines(cluster, out);
    try {
      folder.verify(manifest, progress);
    } catch (DamagedException e) {
      throw new IOException("the backup is damaged, and nothing was changed: " + e.getMessage(), e);
    }
  }

  /** Checks every file, and calls no node. */
  public static BackupSummary check(ClusterAccess cluster, Disk disk, Consumer<String> out)
      throws IOException {
    return BackupSummary.of(new Restore(cluster, disk, out).manifest);
  }

  public static Result run(ClusterAccess cluster, Disk disk, Consumer<String> out)
      throws IOException {
    try {
      return new Restore(cluster, disk, out).run();
    } catch (ClusterAccess.Unavailable e) {
      throw new IOException(e.getMessage() + ". The restore is not finished; run it again", e);
    }
  }

  private Result run() throws IOException {
    ReplicaMap map = new ReplicaMap(cluster);
    RestoreTarget target = new RestoreTarget(cluster, map, manifest);
    ImageMerger merger = new ImageMerger();
    if (!target.onEveryRange(Step.CHECK)) {
      begin(target);
      loadImages(target, merger);
      loadRecords(target);
      for (Map.Entry<String, String> token : manifest.tokens().entrySet()) {
        cluster.restoreToken(token.getKey(), token.getValue());
      }
    }
    target.onEveryRange(Step.FINISH);
    return new Result(BackupSummary.of(manifest), merger.endedHolds());
  }

  private void begin(RestoreTarget target) throws IOException {
    try {
      target.onEveryRange(Step.BEGIN);
    } catch (ClusterAccess.Unavailable e) {
      throw e;
    } catch (IOException refusal) {
      // Someone began to use the cluster after the check.
      target.onEveryRange(Step.CANCEL);
      throw refusal;
    }
  }

  private void loadImages(RestoreTarget target, ImageMerger merger) throws IOException {
    for (int i = 0; i < manifest.parts().size(); i++) {
      BackupManifest.Part part = manifest.parts().get(i);
      BackupManifest.Image image = part.image();
      target.load(
          image == null
              ? merger.addLost(part.bounds())
              : merger.add(image.bounds(), folder.read(image.file()), part.bounds()));
      int done = i + 1;
      progress.update(
          () ->
              "loaded the limits and holds of %d of %d ranges"
                  .formatted(done, manifest.parts().size()));
    }
  }

  private void loadRecords(RestoreTarget target) throws IOException {
    long total = BackupSummary.of(manifest).recordBytes();
    AtomicLong loaded = new AtomicLong();
    cluster.forEach(
        manifest.records(),
        file -> {
          List<RestoreItem> items = new ArrayList<>();
          for (byte[] chunk : folder.read(file.file())) {
            ExportedRecords.forEach(
                chunk, (position, stored) -> items.add(itemOf(position, stored)));
            if (items.size() >= RECORDS_AT_ONCE) {
              target.load(items);
              items.clear();
            }
            long done = loaded.addAndGet(chunk.length);
            progress.update(
                () ->
                    "loaded %s of %s of keys"
                        .formatted(ProgressLines.megabytes(done), ProgressLines.megabytes(total)));
          }
          target.load(items);
        });
  }

  private static RestoreItem itemOf(Position position, KeyRecords.Stored stored) {
    KeyRecord record = KeyRecord.read(stored.endedAtMs(), new ByteReader(stored.payload()));
    return new RestoreItem.OfRecord(position, stored.endedAtMs(), record);
  }
}
