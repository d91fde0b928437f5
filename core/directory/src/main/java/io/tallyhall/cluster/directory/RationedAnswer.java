package io.tallyhall.cluster.directory;

import io.tallyhall.platform.Clock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A costly answer, kept long enough that working it out takes a twentieth of this node's time. */
final class RationedAnswer<T> {
  private static final int KEPT_TIMES_ITS_COST = 20;
  private static final long LONGEST_KEPT_MILLIS = 2_500;

  private final Clock clock;
  private @Nullable T answer;
  private long keptUntilMillis = Long.MIN_VALUE;

  RationedAnswer(Clock clock) {
    this.clock = clock;
  }

  @Nullable T kept() {
    return clock.monotonicMillis() < keptUntilMillis ? answer : null;
  }

  T renew(Supplier<T> work) {
    long began = clock.monotonicMillis();
    T fresh = work.get();
    long now = clock.monotonicMillis();
    answer = fresh;
    keptUntilMillis = now + Math.min(LONGEST_KEPT_MILLIS, KEPT_TIMES_ITS_COST * (now - began));
    return fresh;
  }
}
