package io.tallyhall.range.leader;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import java.util.HashMap;
import java.util.Map;

/**
 * A virtual queue that gives each refused caller its own time to come back. The times are spaced at
 * a rate that the range can serve, which random jitter would not guarantee.
 */
public final class RetrySchedule {
  private static final double MIN_RATE = 2_000;
  private static final long MIN_WAIT_NANOS = 2_000_000;

  /**
   * Callers that ignore the hint come back early and would otherwise push the queue out for ever.
   */
  private static final long MAX_SPREAD_NANOS = 5_000_000_000L;

  /** By reason, of which the code has a handful: refusing must stay far cheaper than deciding. */
  private final Map<String, String> messages = new HashMap<>();

  private double ratePerSecond = MIN_RATE;
  private long lastSlotNanos = Long.MIN_VALUE;

  /** How many returning callers a second the range can take beside its new ones. */
  public void setSpareRate(double perSecond) {
    ratePerSecond = Math.max(MIN_RATE, perSecond);
  }

  /** For an attempt that changed nothing. */
  public Answer.Retry refusal(Status status, String reason, long nowNanos, long notBeforeNanos) {
    String message = messages.computeIfAbsent(reason, Answer.Retry::nothingCharged);
    return new Answer.Retry(status, message, assign(nowNanos, notBeforeNanos), null);
  }

  /** Milliseconds from now until this caller's turn. */
  private long assign(long nowNanos, long notBeforeNanos) {
    long earliest = Math.max(notBeforeNanos, nowNanos + MIN_WAIT_NANOS);
    boolean queueFull = lastSlotNanos > earliest + MAX_SPREAD_NANOS;
    lastSlotNanos =
        queueFull ? earliest : Math.max(earliest, lastSlotNanos + (long) (1e9 / ratePerSecond));
    return Math.ceilDiv(lastSlotNanos - nowNanos, 1_000_000);
  }
}
