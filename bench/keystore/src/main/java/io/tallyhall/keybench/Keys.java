package io.tallyhall.keybench;

import io.tallyhall.api.Position;
import io.tallyhall.storage.KeyRecords;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * A numbered stream of keys spread evenly over time. Everything about a key follows from its
 * number, so any of a billion can be checked without keeping them.
 */
record Keys(long startMs, long perDay, int workspaces) {
  static final long DAY_MS = TimeUnit.DAYS.toMillis(1);
  static final int PAYLOAD_BYTES = 5;

  Keys {
    if (workspaces < 1 || perDay < 1) {
      throw new IllegalArgumentException("the numbers of workspaces and keys must be at least 1");
    }
  }

  Position position(long number) {
    long high = scramble(number + 1);
    long low = scramble(high);
    return new Position(scramble(Math.unsignedMultiplyHigh(low, workspaces) + 1), high, low);
  }

  long timeMs(long number) {
    return startMs + number * DAY_MS / perDay;
  }

  static byte[] payload(long number, byte[] into) {
    for (int i = 0; i < PAYLOAD_BYTES; i++) {
      into[i] = (byte) (number >>> (i * Byte.SIZE));
    }
    return into;
  }

  boolean matches(long number, KeyRecords.Stored record) {
    return record.endedAtMs() == timeMs(number)
        && Arrays.equals(record.payload(), payload(number, new byte[PAYLOAD_BYTES]));
  }

  private static long scramble(long value) {
    long mixed = value * 0x9e3779b97f4a7c15L;
    mixed = (mixed ^ mixed >>> 31) * 0xd6e8feb86659fd93L;
    return mixed ^ mixed >>> 32;
  }
}
