package io.tallyhall.audit.history;

/**
 * What the audit may assume.
 *
 * @param singleDelivery each attempt reaches one node at most once, so a replayed answer shows that
 *     another attempt made the decision
 * @param expirySlackNanos how far a hold's real expiry may lie from its time to live
 * @param tickNanos sums are kept at this resolution, rounded in the service's favour
 * @param clockErrorNanos how far the clocks of the processes whose evidence is merged may differ
 * @param stampErrorNanos how far an instant in an answer may be from the audit's time, which must
 *     then count from 1970; {@link #NEVER} if the two cannot be compared
 */
public record AuditSettings(
    boolean singleDelivery,
    long expirySlackNanos,
    long tickNanos,
    long clockErrorNanos,
    long stampErrorNanos) {
  /** Later than anything; its negative is earlier than anything. */
  public static final long NEVER = 1L << 61;

  public static final long MILLI = 1_000_000;

  /** For the evidence of one process. */
  public AuditSettings withOneClock() {
    return new AuditSettings(singleDelivery, expirySlackNanos, tickNanos, 0, stampErrorNanos);
  }

  public AuditSettings withTick(long nanos) {
    return new AuditSettings(
        singleDelivery, expirySlackNanos, nanos, clockErrorNanos, stampErrorNanos);
  }

  public boolean comparesStamps() {
    return stampErrorNanos != NEVER;
  }

  /** The earliest that a node's clock can have shown that instant. */
  public long earliestAt(long epochMs) {
    return comparesStamps() ? nanos(epochMs) - stampErrorNanos : -NEVER;
  }

  /** The latest that a node's clock can have shown that instant. */
  public long latestAt(long epochMs) {
    return comparesStamps() ? Math.min(nanos(epochMs) + stampErrorNanos, NEVER) : NEVER;
  }

  public boolean mayBeStampedBetween(long epochMs, long from, long to) {
    return from <= latestAt(epochMs) && earliestAt(epochMs) <= to;
  }

  public long tick(long nanos) {
    return Math.floorDiv(nanos, tickNanos);
  }

  public long tickNoLaterThan(long nanos) {
    return tick(nanos - clockErrorNanos);
  }

  public long tickNoEarlierThan(long nanos) {
    return tick(nanos + clockErrorNanos);
  }

  private static long nanos(long epochMs) {
    return Math.min(epochMs, NEVER / MILLI) * MILLI;
  }
}
