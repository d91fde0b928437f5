package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import java.util.List;
import java.util.Optional;

/**
 * What an export reads, as it was in one instant.
 *
 * @param forgottenThroughMs the store lacks older records because they expired
 */
record ExportView(RecordSpan span, List<Source> sources, long forgottenThroughMs, int chunkBytes) {
  /** The fingerprint is that of the file's records in the span, or 0 if it has bad blocks. */
  record Source(RecordFile file, long ageMs, long fingerprint) {
    /** From 0 to 1: how much of the file is in the blocks that may hold the bounds. */
    double shareOf(Bounds bounds) {
      return (double) new FileCursor(file, bounds, List.of()).bytesLeft()
          / file.summary.blockBytes();
    }

    int recordsIn(Bounds bounds) {
      return Math.clamp(
          (long) (shareOf(bounds) * file.summary.records()), 1, (int) RecordFile.MAX_RECORDS);
    }
  }

  /** Cuts a view into chunks. Used by one worker at a time. */
  interface Chunks {
    Optional<byte[]> next();
  }

  List<RecordFile> files() {
    return sources.stream().map(Source::file).toList();
  }
}
