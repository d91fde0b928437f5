package io.tallyhall.node.admission;

/**
 * Whether the callers that name no timeout have short ones. They count as patient until they hang
 * up, or ask again for what they have been told, more often than callers do in a calm.
 */
final class UnnamedTimeouts {
  private static final int CALLS_PER_UNHEARD = 10;

  /** An intake that holds them back leaves few answers unheard. */
  private static final int CALLS_PER_UNHEARD_WHILE_SHORT = 100;

  private static final long REMEMBERED_NANOS = 2_000_000_000;

  private long shortUntilNanos;
  private int calls;
  private int unheard;
  private int slowAndUnheard;

  UnnamedTimeouts(long nowNanos) {
    shortUntilNanos = nowNanos;
  }

  boolean areShort(long nowNanos) {
    return nowNanos - shortUntilNanos < 0;
  }

  void ended(boolean seemsUnheard, boolean wasSlow) {
    calls++;
    unheard += seemsUnheard ? 1 : 0;
    slowAndUnheard += seemsUnheard && wasSlow ? 1 : 0;
  }

  boolean manyAreUnheard(long nowNanos) {
    return areMany(unheard, nowNanos);
  }

  /** Ends an interval. On a full thread a call may have waited in its socket, and seem quick. */
  void adapt(long nowNanos, boolean isFull) {
    if (areMany(isFull ? unheard : slowAndUnheard, nowNanos)) {
      shortUntilNanos = nowNanos + REMEMBERED_NANOS;
    }
    if (calls > CALLS_PER_UNHEARD) {
      calls = 0;
      unheard = 0;
      slowAndUnheard = 0;
    }
  }

  private boolean areMany(int count, long nowNanos) {
    int callsPerOne = areShort(nowNanos) ? CALLS_PER_UNHEARD_WHILE_SHORT : CALLS_PER_UNHEARD;
    return count > 1 && count * callsPerOne > calls;
  }
}
