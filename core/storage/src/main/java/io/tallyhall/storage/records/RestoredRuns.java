package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.storage.KeyRecords;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Writes what a node may store of a restore's chunks. They become closed files at once, so that no
 * record is written twice. Used by one worker at a time.
 */
final class RestoredRuns {
  private final Bounds bounds;
  private final long nowMs;
  private final RecordStore.Sieve sieve;
  private final long mostWeight;
  private final ImportedFiles files;
  private @Nullable RecordFileWriter writer;
  private long windowMs = -1;

  RestoredRuns(
      Bounds bounds, long nowMs, RecordStore.Sieve sieve, long mostWeight, ImportedFiles files) {
    this.bounds = bounds;
    this.nowMs = nowMs;
    this.sieve = sieve;
    this.mostWeight = mostWeight;
    this.files = files;
  }

  /** The id is for the file that the chunk may begin. */
  void write(ExportChunk chunk, long id) throws IOException {
    boolean beginsRun = chunk.runRecords() > 0;
    if (!beginsRun && chunk.windowMs() != windowMs) {
      throw new MalformedException("it is out of order");
    }
    if (beginsRun || writer == null || writer.weight() >= mostWeight) {
      windowMs = chunk.windowMs();
      long ageMs = Math.max(0, nowMs - windowMs - Row.WINDOW_MS);
      writer = files.beginClosed(id, Window.of(windowMs), ageMs);
    }
    try {
      copy(ExportedRecords.rowsOf(chunk), writer);
    } catch (InvalidRequestException e) {
      throw new MalformedException(String.valueOf(e.getMessage()));
    }
  }

  private void copy(Blocks.Reader row, RecordFileWriter file) throws IOException {
    while (row.nextInBlock()) {
      if (row.payloadLength > KeyRecords.MAX_PAYLOAD_BYTES
          || row.endedAtMs - windowMs >= Row.WINDOW_MS
          || !row.isWithin(bounds)
          || !file.accepts(row)) {
        throw new MalformedException(row.position() + " is too large, or out of place");
      }
      var payload = new ByteReader(row.payload, row.payloadOffset, row.payloadLength);
      if (sieve.keeps(row.workspace, row.endedAtMs, payload)) {
        file.add(row);
      }
    }
  }
}
