package io.tallyhall.cluster.directory;

import java.util.SortedMap;

/**
 * A node's copy of the settings, and its reasons to think it current. Times are of the node's
 * monotonic clock, and {@link #NEVER} at first.
 *
 * @param trustedAtMillis when it last had any such reason
 * @param confirmedAtMillis when the directory's leader last had nothing newer
 * @param confirmSoon has that leader asked; safe on any thread
 */
public record KnownSettings(
    SortedMap<String, String> values,
    long trustedAtMillis,
    long confirmedAtMillis,
    Runnable confirmSoon) {
  static final long NEVER = Long.MIN_VALUE / 2;

  /** Longer than a failover, so that one costs no caller its token. */
  private static final long TRUST_MILLIS = 10_000;

  public KnownSettings doubted() {
    return new KnownSettings(values, NEVER, NEVER, confirmSoon);
  }

  public boolean isTrusted(long nowMillis) {
    return nowMillis - trustedAtMillis <= TRUST_MILLIS;
  }
}
