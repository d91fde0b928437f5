package io.tallyhall.keybench;

import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/**
 * New keys at a fixed rate in a batch each millisecond, with replays of old ones. Waits run from
 * the batch's intended start, so a pause counts against everything that it delays.
 */
final class PacedLoad {
  final Histogram batchMicros = new Histogram(3);
  final Histogram replayMicros = new Histogram(3);

  private final DrivenStore store;
  private final int keysPerBatch;
  private final SplittableRandom random = new SplittableRandom(1);
  private long dueNanos = System.nanoTime();

  PacedLoad(DrivenStore store, int keysPerSecond) {
    this.store = store;
    keysPerBatch = Math.max(1, keysPerSecond / 1_000);
  }

  /** Each batch replays any key of the last day, and the oldest key that must be remembered. */
  void runUntil(long endKey) {
    while (store.next < endKey) {
      dueNanos += TimeUnit.MILLISECONDS.toNanos(1);
      long startNanos = dueNanos;
      for (long early; (early = startNanos - System.nanoTime()) > 0; ) {
        store.nap(early);
      }
      store.turn();
      if (store.next > 0) {
        long oldest = Math.max(0, store.next - store.keys.perDay());
        Runnable answered =
            () -> replayMicros.recordValue((System.nanoTime() - startNanos) / 1_000);
        store.replay(random.nextLong(oldest, store.next), answered);
        store.replay(oldest, answered);
      }
      for (int i = 0; i < keysPerBatch; i++) {
        store.decideNext();
      }
      batchMicros.recordValue((System.nanoTime() - startNanos) / 1_000);
    }
  }

  static String describe(Histogram micros) {
    return String.format(
        Locale.ROOT,
        "p50 %.2f, p99 %.2f, max %.2f ms",
        micros.getValueAtPercentile(50) / 1e3,
        micros.getValueAtPercentile(99) / 1e3,
        micros.getMaxValue() / 1e3);
  }
}
