package io.tallyhall.storage.records;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.KeyRecords;
import java.util.ArrayList;
import java.util.List;

/**
 * Passes on what a node may store of the chunks that a restore sends, and gives each run its age.
 * Used by one worker at a time.
 */
public final class ChunkSieve {
  /** May throw {@link MalformedException}. */
  public interface Test {
    boolean keeps(long workspace, long endedAtMs, ByteReader payload);
  }

  private final long nowMs;
  private final Test test;
  private final List<byte[]> passed = new ArrayList<>();
  private final SortedChunks out = new SortedChunks(passed::add);
  private long windowMs = -1;

  public ChunkSieve(long nowMs, Test test) {
    this.nowMs = nowMs;
    this.test = test;
  }

  public List<byte[]> sift(List<byte[]> chunks) throws DamagedException {
    passed.clear();
    try {
      chunks.forEach(chunk -> sift(ExportChunk.decode(chunk)));
    } catch (MalformedException | InvalidRequestException e) {
      throw new DamagedException("a chunk of records is not valid: " + e.getMessage());
    }
    out.flush();
    return List.copyOf(passed);
  }

  private void sift(ExportChunk chunk) {
    if (chunk.runRecords() > 0) {
      windowMs = chunk.windowMs();
      out.beginRun(windowMs, chunk.runRecords(), Math.max(0, nowMs - windowMs - Row.WINDOW_MS));
    }
    if (windowMs < 0 || chunk.windowMs() != windowMs) {
      throw new MalformedException("it is out of order");
    }
    for (Blocks.Reader row = ExportedRecords.rowsOf(chunk); row.nextInBlock(); ) {
      if (row.payloadLength > KeyRecords.MAX_PAYLOAD_BYTES
          || row.endedAtMs - windowMs >= Row.WINDOW_MS) {
        throw new MalformedException(row.position() + " is too large, or outside its window");
      }
      var payload = new ByteReader(row.payload, row.payloadOffset, row.payloadLength);
      if (test.keeps(row.workspace, row.endedAtMs, payload)) {
        out.add(row);
      }
    }
  }
}
