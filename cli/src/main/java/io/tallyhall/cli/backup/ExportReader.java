package io.tallyhall.cli.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import io.tallyhall.storage.records.ExportedRecords;
import io.tallyhall.storage.records.RecordSpan;
import io.tallyhall.storage.records.RecordTally;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;

/** Reads the pages of one open export, and writes its records into the folder. */
final class ExportReader {
  /** What one pass wrote, and the source's own tallies of all that it passed. */
  record Pass(List<Slice> written, List<RecordTally> source) {}

  private static final int FILE_BYTES = 16 << 20;
  private static final int READ_TRIES = 3;
  private static final long READ_PAUSE_MS = 200;

  private final ClusterAccess cluster;
  private final BackupFolder folder;
  private final ReadPace pace;
  private final String node;
  private final long export;
  private final long timeMs;
  private final boolean quick;
  private final List<byte[]> image = new ArrayList<>();
  private long nextPage;
  private long forgottenThroughMs;

  ExportReader(
      ClusterAccess cluster,
      BackupFolder folder,
      ReadPace pace,
      String node,
      long export,
      long timeMs,
      boolean quick) {
    this.cluster = cluster;
    this.folder = folder;
    this.pace = pace;
    this.node = node;
    this.export = export;
    this.timeMs = timeMs;
    this.quick = quick;
  }

  /** Whole after the first pass. */
  List<byte[]> image() {
    return image;
  }

  /** The source may lack records up to this time, because they expired. Known after a pass. */
  long forgottenThroughMs() {
    return forgottenThroughMs;
  }

  /** In place of a pass. The image's pages come before any other. */
  List<byte[]> readImage() throws IOException {
    BackupReply.Page page;
    do {
      page = read(new BackupRequest.Read(export, nextPage++));
      image.addAll(page.image());
      pace.afterPage(sizeOf(page.image()), 0);
    } while (!page.image().isEmpty() && !page.last());
    return image;
  }

  /** Every record, some perhaps twice, and no tallies. */
  List<Slice> readAll() throws IOException {
    return pass(page -> new BackupRequest.Read(export, page), false).written();
  }

  Pass scan(long fromMs, long sendFromMs, long throughMs) throws IOException {
    return pass(page -> new BackupRequest.Scan(export, page, fromMs, sendFromMs, throughMs), true);
  }

  private Pass pass(LongFunction<BackupRequest> request, boolean scanning) throws IOException {
    Pass pass = new Pass(new ArrayList<>(), new ArrayList<>());
    List<byte[]> chunks = new ArrayList<>();
    long chunkBytes = 0;
    BackupReply.Page page;
    do {
      page = read(request.apply(nextPage++));
      for (byte[] chunk : page.records()) {
        forgottenThroughMs =
            Math.max(forgottenThroughMs, ExportedRecords.forgottenThroughMs(chunk, timeMs));
      }
      List<byte[]> records =
          page.records().stream().filter(chunk -> !ExportedRecords.isEmpty(chunk)).toList();
      image.addAll(page.image());
      chunks.addAll(records);
      chunkBytes += sizeOf(records);
      if (scanning) {
        pass.source().addAll(requireNonNull(page.tallies()));
      }
      if (chunkBytes >= FILE_BYTES || (page.last() && chunkBytes > 0)) {
        String file = folder.write("records", chunks);
        pass.written().addAll(Slice.of(file, chunkBytes, chunks, RecordSpan.ALL, scanning, quick));
        chunks.clear();
        chunkBytes = 0;
      }
      pace.afterPage(sizeOf(page.image()) + sizeOf(records), page.records().size());
    } while (!page.last());
    return pass;
  }

  /** A lost page is asked for again, which is cheaper than starting the replica over. */
  private BackupReply.Page read(BackupRequest request) throws IOException {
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

  private static long sizeOf(List<byte[]> pieces) {
    return pieces.stream().mapToLong(piece -> piece.length).sum();
  }
}
