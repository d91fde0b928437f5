package io.tallyhall.storage.records;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteSlice;
import java.util.function.Consumer;

/** Turns runs of records that are in order of position into the chunks of one import. */
public final class SortedChunks {
  static final int CHUNK_BYTES = 128 << 10;

  private final Consumer<byte[]> out;
  private final Row given = new Row();
  private Blocks.Writer block = new Blocks.Writer(0);
  private long chunks;
  private long windowMs;
  private int runRecords;
  private long ageMs;

  public SortedChunks(Consumer<byte[]> out) {
    this.out = out;
  }

  /** A run becomes a file. Its records lie in the window of that time, and are about that many. */
  public void beginRun(long timeMs, long records) {
    beginRun(timeMs, records, RecordFile.UNKNOWN_AGE_MS);
  }

  void beginRun(long timeMs, long records, long runAgeMs) {
    flush();
    ageMs = runAgeMs;
    windowMs = Row.windowOf(timeMs);
    runRecords = Math.clamp(records, 1, (int) RecordFile.MAX_RECORDS);
    block = new Blocks.Writer(windowMs);
  }

  public void add(Position position, long endedAtMs, byte[] payload) {
    given.workspace = position.workspace();
    given.keyHigh = position.keyHigh();
    given.keyLow = position.keyLow();
    given.endedAtMs = endedAtMs;
    given.payload = payload;
    given.payloadLength = payload.length;
    add(given);
  }

  void add(Row row) {
    block.add(row);
    if (block.size() >= CHUNK_BYTES) {
      flush();
    }
  }

  /** Must follow the last record. */
  public void flush() {
    if (block.size() > 0) {
      block.endBlock();
      addBlock(block.written());
      block.take();
    }
  }

  boolean isFlushed() {
    return block.size() == 0;
  }

  /** Gives a whole block of the run's window as it is. Records before it must be flushed. */
  void addBlock(ByteSlice whole) {
    out.accept(new ExportChunk(chunks++, windowMs, runRecords, 0, whole, ageMs).encode());
    runRecords = 0;
  }
}
