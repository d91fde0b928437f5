package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;

/**
 * What one quick pass tells of a chunk's records.
 *
 * @param span the least that holds them
 * @param ascends no key comes twice
 */
record ChunkOutline(RecordSpan span, int count, boolean ascends) {
  /** The chunk must have a record. */
  static ChunkOutline of(ExportChunk chunk) {
    Blocks.Reader row = ExportedRecords.rowsOf(chunk);
    row.nextInBlock();
    Position first = row.position();
    long oldestMs = row.endedAtMs;
    long newestMs = oldestMs;
    boolean ascends = true;
    for (int count = 1; ; count++) {
      long workspace = row.workspace;
      long keyHigh = row.keyHigh;
      long keyLow = row.keyLow;
      if (!row.nextInBlock()) {
        var span = new RecordSpan(new Bounds(first, row.position()), oldestMs, newestMs);
        return new ChunkOutline(span, count, ascends);
      }
      ascends &= row.compareTo(workspace, keyHigh, keyLow) > 0;
      oldestMs = Math.min(oldestMs, row.endedAtMs);
      newestMs = Math.max(newestMs, row.endedAtMs);
    }
  }
}
