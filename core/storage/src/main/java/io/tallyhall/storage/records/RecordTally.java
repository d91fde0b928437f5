package io.tallyhall.storage.records;

/**
 * The count and digest of some records of one three-hour window, whatever their order. The digest
 * is part of the backup format.
 */
public record RecordTally(long windowMs, long count, long digest) {
  public long lastMs() {
    return windowMs + Row.WINDOW_MS - 1;
  }

  /** Of both sets together, which must share no record. */
  public RecordTally plus(RecordTally other) {
    return new RecordTally(windowMs, count + other.count, digest + other.digest);
  }

  /** A set's digest is the sum of these. */
  static long digestOf(Row row) {
    long hash = Row.mix(Row.hash(row.workspace, row.keyHigh, row.keyLow) + row.endedAtMs);
    hash = Row.mix(hash + row.payloadLength);
    for (int i = 0; i < row.payloadLength; i++) {
      hash = Row.mix(hash + row.payload[row.payloadOffset + i]);
    }
    return Row.mix(hash);
  }
}
