package io.tallyhall.storage.records;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.storage.KeyRecords;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;

/** Reads and makes the chunks of a {@link RecordExport}, outside any store. */
public final class ExportedRecords {
  private ExportedRecords() {}

  /** Visits a chunk's records in order. Throws {@link MalformedException} if it is damaged. */
  public static void forEach(byte[] encoded, BiConsumer<Position, KeyRecords.Stored> visitor) {
    forEach(encoded, _ -> true, visitor);
  }

  /** The same for those that {@code wanted} picks by their times. The others cost far less. */
  public static void forEach(
      byte[] encoded, LongPredicate wanted, BiConsumer<Position, KeyRecords.Stored> visitor) {
    Blocks.Reader rows = rowsOf(ExportChunk.decode(encoded));
    while (rows.nextInBlock()) {
      if (wanted.test(rows.endedAtMs)) {
        visitor.accept(rows.position(), rows.stored());
      }
    }
  }

  static Blocks.Reader rowsOf(ExportChunk chunk) {
    Blocks.Reader rows = new Blocks.Reader(chunk.windowMs());
    if (chunk.block().length() > 0 && !rows.start(chunk.block())) {
      throw new MalformedException("a chunk of records fails its checksum");
    }
    return rows;
  }

  /** Whether it may have a record of that time or later. */
  public static boolean mayReach(byte[] encoded, long timeMs) {
    return ExportChunk.decode(encoded).windowMs() + Row.WINDOW_MS > timeMs;
  }

  public static boolean isEmpty(byte[] encoded) {
    return ExportChunk.decode(encoded).block().length() == 0;
  }

  /** The time of the newest record that the chunk's source may have forgotten by {@code nowMs}. */
  public static long forgottenThroughMs(byte[] encoded, long nowMs) {
    long throughMs = ExportChunk.decode(encoded).forgottenThroughMs();
    return throughMs == Manifest.FORGOTTEN_UNRECORDED
        ? nowMs - Manifest.VERSION_1_KEPT_MS
        : throughMs;
  }

  /** A chunk with this one record. */
  public static byte[] chunkOf(Position position, KeyRecords.Stored record) {
    Row row = new Row();
    row.workspace = position.workspace();
    row.keyHigh = position.keyHigh();
    row.keyLow = position.keyLow();
    row.endedAtMs = record.endedAtMs();
    row.payload = record.payload();
    row.payloadLength = record.payload().length;
    long windowMs = Row.windowOf(record.endedAtMs());
    Blocks.Writer block = new Blocks.Writer(windowMs);
    block.add(row);
    block.endBlock();
    return new ExportChunk(0, windowMs, 1, 0, block.written()).encode();
  }
}
