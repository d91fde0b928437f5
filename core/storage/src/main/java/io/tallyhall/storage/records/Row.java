package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.storage.KeyRecords;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** A record in passing. Scans reuse one row, so that billions of records allocate nothing. */
class Row {
  static final long WINDOW_MS = TimeUnit.HOURS.toMillis(3);

  long workspace;
  long keyHigh;
  long keyLow;
  long endedAtMs;
  byte[] payload = new byte[0];
  int payloadOffset;
  int payloadLength;

  /** The start of the window that a record of this time is filed in. */
  static long windowOf(long endedAtMs) {
    return endedAtMs - Math.floorMod(endedAtMs, WINDOW_MS);
  }

  /** Part of the disk format, since filters are stored. */
  static long hash(long workspace, long keyHigh, long keyLow) {
    return mix(mix(mix(workspace) + keyHigh) + keyLow);
  }

  static long hash(Position position) {
    return hash(position.workspace(), position.keyHigh(), position.keyLow());
  }

  static long mix(long value) {
    long product = (value ^ value >>> 32) * 0x9e3779b97f4a7c15L;
    return product ^ product >>> 29;
  }

  final int compareTo(long otherWorkspace, long otherHigh, long otherLow) {
    if (workspace != otherWorkspace) {
      return Long.compareUnsigned(workspace, otherWorkspace);
    }
    return keyHigh != otherHigh
        ? Long.compareUnsigned(keyHigh, otherHigh)
        : Long.compareUnsigned(keyLow, otherLow);
  }

  final int compareTo(Position other) {
    return compareTo(other.workspace(), other.keyHigh(), other.keyLow());
  }

  final boolean isWithin(Bounds bounds) {
    return compareTo(bounds.first()) >= 0 && compareTo(bounds.last()) <= 0;
  }

  final Position position() {
    return new Position(workspace, keyHigh, keyLow);
  }

  final KeyRecords.Stored stored() {
    return new KeyRecords.Stored(
        endedAtMs, Arrays.copyOfRange(payload, payloadOffset, payloadOffset + payloadLength));
  }
}
