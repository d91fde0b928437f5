package io.tallyhall.keybench;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Position;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Made-up charges on the meter {@code t} of the workspaces w0, w1 and so on, spread evenly over
 * some time. Every 256th lies at the true position of its key, so it can be resent through the API.
 */
record History(long startMs, long endMs, long count, int workspaces) {
  static final int REAL_EVERY = 256;
  static final Amounts AMOUNTS = Amounts.of("t", 20_000);
  static final String SYNTAX = "START_MS,END_MS,KEYS,WORKSPACES";

  History {
    if (startMs >= endMs || count < REAL_EVERY || workspaces < 1) {
      throw new IllegalArgumentException(
          "a history needs some time, a workspace and at least " + REAL_EVERY + " keys");
    }
  }

  static History parse(String text) {
    long[] numbers = Stream.of(text.split(",")).mapToLong(Long::parseLong).toArray();
    if (numbers.length != 4) {
      throw new IllegalArgumentException("a history is " + SYNTAX);
    }
    return new History(numbers[0], numbers[1], numbers[2], Math.toIntExact(numbers[3]));
  }

  /** The stored outcome of a charge of {@link #AMOUNTS}. */
  static byte[] payload() {
    return new byte[] {0, 0, (byte) 0xa0, (byte) 0x9c, 1};
  }

  static String key(long number) {
    return "k" + number;
  }

  String workspace(long number) {
    return "w" + Math.unsignedMultiplyHigh((number + 1) * 0x9e3779b97f4a7c15L, workspaces);
  }

  long timeMs(long number) {
    return startMs + (long) ((double) number * (endMs - startMs) / count);
  }

  /** In order of position. */
  long[] workspaceHashes() {
    return IntStream.range(0, workspaces)
        .mapToObj(i -> Position.home("w" + i))
        .sorted()
        .mapToLong(Position::workspace)
        .toArray();
  }
}
