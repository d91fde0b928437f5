package io.tallyhall.node.admission;

/**
 * A caller of release 0.7.0. It sends a call that has waited for its window with too little time,
 * and drops the late answer. So while it is impatient, it is refused rather than held back.
 */
final class OutdatedCaller {
  /** Only a few round trips of a busy node. */
  private static final long SHORT_TIMEOUT_MS = 400;

  /** A patient caller's last attempt at a call has little time too. */
  private static final int TIMEOUTS_REMEMBERED = 16;

  private double usualTimeoutMs = SHORT_TIMEOUT_MS;

  void requestRead(long timeoutMs) {
    usualTimeoutMs += (timeoutMs - usualTimeoutMs) / TIMEOUTS_REMEMBERED;
  }

  boolean isImpatient() {
    return usualTimeoutMs < SHORT_TIMEOUT_MS;
  }
}
