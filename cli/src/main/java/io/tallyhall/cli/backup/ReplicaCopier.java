package io.tallyhall.cli.backup;

import io.tallyhall.cli.backup.BackupManifest.Image;
import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.storage.records.ExportedRecords;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Copies replicas into a backup's folder, one at a time and at a bounded rate. */
final class ReplicaCopier {
  /** What was written of one replica. */
  record Copy(
      Image image,
      long timeMs,
      long nextSinceMs,
      long forgottenThroughMs,
      List<RecordsFile> records) {}

  private static final int FILE_BYTES = 16 << 20;

  /** What a node reads for a page, even if it then leaves out most of it as copied before. */
  private static final int PAGE_BYTES = 128 << 10;

  private static final int READ_TRIES = 3;
  private static final long READ_PAUSE_MS = 200;

  private final ClusterAccess cluster;
  private final BackupFolder folder;
  private final long backup;
  private final long bytesPerSecond;
  private final Runnable onPage;
  private double nextPageMs;
  private long copiedBytes;

  ReplicaCopier(
      ClusterAccess cluster,
      BackupFolder folder,
      long backup,
      long bytesPerSecond,
      Runnable onPage) {
    this.cluster = cluster;
    this.folder = folder;
    this.backup = backup;
    this.bytesPerSecond = bytesPerSecond;
    this.onPage = onPage;
    nextPageMs = (double) cluster.millis();
  }

  long copiedBytes() {
    return copiedBytes;
  }

  Copy copy(String node, BackupRequest.Open open) throws IOException {
    try {
      return readPages(node, open.export(), cluster.call(node, open, BackupReply.Opened.class));
    } finally {
      try {
        cluster.call(node, new BackupRequest.Close(open.export()), BackupReply.Done.class);
      } catch (ClusterAccess.Unavailable _) {
        // The node closes an idle export by itself.
      }
    }
  }

  private Copy readPages(String node, long export, BackupReply.Opened opened) throws IOException {
    List<byte[]> image = new ArrayList<>();
    List<byte[]> chunks = new ArrayList<>();
    List<RecordsFile> files = new ArrayList<>();
    long chunkBytes = 0;
    long forgottenThroughMs = 0;
    for (long number = 0; ; number++) {
      BackupReply.Page page = read(node, new BackupRequest.Read(export, number));
      List<byte[]> records =
          page.records().stream().filter(chunk -> !ExportedRecords.isEmpty(chunk)).toList();
      for (byte[] chunk : page.records()) {
        forgottenThroughMs = ExportedRecords.forgottenThroughMs(chunk, opened.timeMs());
      }
      image.addAll(page.image());
      chunks.addAll(records);
      chunkBytes += sizeOf(records);
      if (chunkBytes >= FILE_BYTES || (page.last() && chunkBytes > 0)) {
        files.add(
            new RecordsFile(folder.write(backup, "records", chunks), opened.timeMs(), chunkBytes));
        chunks.clear();
        chunkBytes = 0;
      }
      if (page.last()) {
        return new Copy(
            new Image(folder.write(backup, "image", image), opened.bounds()),
            opened.timeMs(),
            opened.nextSinceMs(),
            forgottenThroughMs,
            files);
      }
      pace(sizeOf(page.image()) + sizeOf(records));
    }
  }

  /** A lost page is asked for again, which is cheaper than starting the replica over. */
  private BackupReply.Page read(String node, BackupRequest.Read request) throws IOException {
    for (int tries = 1; ; tries++) {
      try {
        return cluster.call(node, request, BackupReply.Page.class);
      } catch (ClusterAccess.Unavailable e) {
        if (tries == READ_TRIES) {
          throw e;
        }
        cluster.pause(READ_PAUSE_MS);
      }
    }
  }

  /** Time that was lost is not made up for, since that would be a burst. */
  private void pace(long bytes) throws IOException {
    copiedBytes += bytes;
    onPage.run();
    long nowMs = cluster.millis();
    nextPageMs =
        Math.max((double) nowMs, nextPageMs + 1e3 * Math.max(bytes, PAGE_BYTES) / bytesPerSecond);
    cluster.pause((long) nextPageMs - nowMs);
  }

  private static long sizeOf(List<byte[]> pieces) {
    return pieces.stream().mapToLong(piece -> piece.length).sum();
  }
}
