package io.tallyhall.storage.records;

import io.tallyhall.platform.Clock;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Decides when records may be forgotten, and which keys are certain not to have been. */
final class Retention {
  /** Forgetting cannot be undone, so a new time must first last this long, as must a new start. */
  static final long PROBATION_MS = TimeUnit.MINUTES.toMillis(10);

  private final Catalog catalog;
  private final Clock clock;
  private final LongSupplier lengthMs;
  private long offsetMs;
  private long probationEndMs;

  Retention(Catalog catalog, Clock clock, LongSupplier lengthMs) {
    this.catalog = catalog;
    this.clock = clock;
    this.lengthMs = lengthMs;
    offsetMs = clock.wallMillis() - monotonicMs();
    probationEndMs = monotonicMs() + PROBATION_MS;
  }

  void expire(long nowMs) {
    long monotonicMs = monotonicMs();
    if (nowMs - monotonicMs - RecordStore.MARGIN_MS / 2 > offsetMs) {
      probationEndMs = monotonicMs + PROBATION_MS;
    }
    offsetMs = nowMs - monotonicMs;
    catalog.date(nowMs);
    if (monotonicMs >= probationEndMs) {
      catalog.expire(nowMs - lengthMs.getAsLong() - RecordStore.MARGIN_MS);
    }
  }

  /** The margin allows for a caller whose clock is ahead. */
  long remembersSinceMs(long nowMs) {
    return Math.max(
        nowMs - lengthMs.getAsLong(), catalog.forgottenThroughMs(nowMs) + RecordStore.MARGIN_MS);
  }

  private long monotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(clock.nanos());
  }
}
