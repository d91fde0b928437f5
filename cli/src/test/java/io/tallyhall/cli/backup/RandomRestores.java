package io.tallyhall.cli.backup;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Chooses the seeds of a test of random restores, and counts what it has compared. */
final class RandomRestores {
  private final Map<String, Integer> counts = new ConcurrentSkipListMap<>();

  /** {@code -Drestore.seed} and {@code -Drestore.seeds} choose others, without {@code usual}. */
  static IntStream seeds(IntStream usual) {
    int first = Integer.getInteger("restore.seed", 0);
    IntStream chosen = IntStream.range(first, first + Integer.getInteger("restore.seeds", 12));
    return first == 0 ? IntStream.concat(chosen, usual) : chosen;
  }

  static boolean areUsual() {
    return Integer.getInteger("restore.seed", 0) == 0;
  }

  static boolean isNamed(List<Undetermined> doubts, String name, long startMs, long endMs) {
    return doubts.stream()
        .anyMatch(
            doubt ->
                doubt.name().equals(name)
                    && Instant.parse(doubt.periodStart()).toEpochMilli() < endMs
                    && (doubt.periodEnd() == null
                        || startMs < Instant.parse(doubt.periodEnd()).toEpochMilli()));
  }

  /** In short strides, so that nothing comes due during an outage. The clocks end alike. */
  static void pass(long millis, MemoryAccess... clusters) {
    long endMs = Stream.of(clusters).mapToLong(MemoryAccess::millis).max().orElseThrow() + millis;
    for (MemoryAccess cluster : clusters) {
      while (cluster.millis() < endMs) {
        cluster.cluster.clock().advanceMillis(Math.min(200, endMs - cluster.millis()));
        cluster.pause(10 * MemoryAccess.STEP_MS);
      }
    }
  }

  void count(String what) {
    counts.merge(what, 1, Integer::sum);
  }

  double shareOf(String what) {
    return counts.getOrDefault(what, 0)
        / (double) counts.values().stream().mapToInt(it -> it).sum();
  }

  void show() {
    System.out.println("Restores compared: " + counts);
  }
}
