package io.tallyhall.range.calls;

import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps each workspace's reads of its history to a share of the decision thread's time. One such
 * read can cost as much as thousands of charges, so counting them as calls bounds nothing.
 */
final class ReadAllowance {
  /** About what it takes to look at one period of one limit. */
  private static final long NANOS_PER_PERIOD = 500;

  /** A workspace gets one part in this many of the time. */
  private static final int SHARE = 10;

  /** How far ahead of its share a workspace may get. */
  private static final long BURST_NANOS = 500_000_000;

  private static final int LEAST_SWEPT = 16;

  /** Swept as it doubles, so it has about the workspaces that read in the last second. */
  private final Map<String, Long> paidAtNanos = new HashMap<>();

  private int sweepAtSize = LEAST_SWEPT;

  /** False if the read must be refused. Reads of the live limits' present usage never are. */
  boolean take(Request.ReadUsage read, LimitSet limits, long nowNanos) {
    boolean isOfThePast = read.atMs() != null || read.ended() != null;
    if (!isOfThePast && !read.includeDeleted()) {
      return true;
    }
    long fromNanos = Math.max(nowNanos, paidAtNanos.getOrDefault(read.workspace(), nowNanos));
    if (fromNanos - nowNanos > BURST_NANOS) {
      return false;
    }
    long count = read.includeDeleted() ? limits.limits().size() : limits.live().size();
    long periods = count * (isOfThePast ? Periods.READABLE : 2);
    paidAtNanos.put(read.workspace(), fromNanos + periods * NANOS_PER_PERIOD * SHARE);
    if (paidAtNanos.size() >= sweepAtSize) {
      paidAtNanos.values().removeIf(paidAt -> paidAt <= nowNanos);
      sweepAtSize = Math.max(LEAST_SWEPT, 2 * paidAtNanos.size());
    }
    return true;
  }
}
