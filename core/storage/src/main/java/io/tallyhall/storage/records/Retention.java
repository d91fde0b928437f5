package io.tallyhall.storage.records;

import io.tallyhall.platform.AgreedClock;
import io.tallyhall.platform.Clock;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Decides when records may be forgotten, and which keys are certain not to have been. Forgetting
 * cannot be undone, so it goes by the earliest time that any reading of the last ten minutes leads
 * to. No step of the clock counts sooner, however small, and nor does a new start.
 *
 * <p>Most clocks may also have been behind when a record was stamped, which nobody can tell later.
 * So running nodes must have kept it for the whole retention as well.
 */
final class Retention {
  static final long PROBATION_MS = TimeUnit.MINUTES.toMillis(10);

  /** Twice the pace of the calls. A longer gap may be a leap of the monotonic clock. */
  private static final long LONGEST_GAP_MS = 20_000;

  /**
   * The agreed time was {@code offsetMs} ahead of {@link #passedMs}, when that was {@code atMs}.
   */
  private record Reading(long offsetMs, long atMs) {}

  private final Catalog catalog;
  private final Clock clock;
  private final LongSupplier lengthMs;

  /** Those of the probation, and the last one before it: about 60. */
  private final ArrayDeque<Reading> readings = new ArrayDeque<>();

  private long passedMs;
  private long lastCallMs;

  Retention(Catalog catalog, Clock clock, LongSupplier lengthMs) {
    this.catalog = catalog;
    this.clock = clock;
    this.lengthMs = lengthMs;
    lastCallMs = clock.monotonicMillis();
    readings.add(new Reading(clock.wallMillis(), 0));
  }

  /** Only while the time is known. */
  void expire(AgreedClock agreed) {
    long nowMs = agreed.millis();
    long gapMs = clock.monotonicMillis() - lastCallMs;
    lastCallMs += gapMs;
    catalog.date(nowMs);
    if (!agreed.mayForgetBy()) {
      return;
    }
    passedMs += agreed.isWitnessed() ? gapMs : Math.min(gapMs, LONGEST_GAP_MS);
    readings.add(new Reading(nowMs - passedMs, passedMs));
    if (passedMs >= PROBATION_MS) {
      long retentionMs = lengthMs.getAsLong();
      catalog.expire(lastingMs() - retentionMs - RecordStore.MARGIN_MS, retentionMs);
    }
  }

  long lengthMs() {
    return lengthMs.getAsLong();
  }

  /** The margin allows for a caller whose clock is ahead. */
  long remembersSinceMs(long nowMs) {
    return Math.max(
        nowMs - lengthMs.getAsLong(), catalog.forgottenThroughMs(nowMs) + RecordStore.MARGIN_MS);
  }

  private long lastingMs() {
    Reading before = readings.remove();
    while (!readings.isEmpty() && readings.element().atMs() <= passedMs - PROBATION_MS) {
      before = readings.remove();
    }
    readings.addFirst(before);
    return passedMs + readings.stream().mapToLong(Reading::offsetMs).min().orElseThrow();
  }
}
