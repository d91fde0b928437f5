package io.tallyhall.bench.audit;

/**
 * What the audit may assume.
 *
 * @param singleDelivery each attempt reaches one node at most once, so a replayed answer shows that
 *     another attempt made the decision
 * @param expirySlackNanos how far a hold's real expiry may lie from its time to live
 * @param tickNanos sums are kept at this resolution, rounded in the service's favour
 * @param clockErrorNanos how far the clocks of the processes whose evidence is merged may differ
 */
public record AuditSettings(
    boolean singleDelivery, long expirySlackNanos, long tickNanos, long clockErrorNanos) {
  /** Later than anything; its negative is earlier than anything. */
  public static final long NEVER = 1L << 61;

  long tick(long nanos) {
    return Math.floorDiv(nanos, tickNanos);
  }

  long tickNoLaterThan(long nanos) {
    return tick(nanos - clockErrorNanos);
  }

  long tickNoEarlierThan(long nanos) {
    return tick(nanos + clockErrorNanos);
  }
}
