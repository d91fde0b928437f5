package io.tallyhall.replication.local;

import io.tallyhall.raft.Entry;
import io.tallyhall.replication.state.AppliedState;

/**
 * Whether a follower may leave committed entries for later, while its node's own callers wait.
 * Nobody waits for those entries, but a call that is put off is sent again. See
 * journal/claim-overload.md.
 */
final class ApplyLag {
  /** About half a second of a busy leader's. */
  static final int MOST_ENTRIES = 128;

  /** Bounds the memory, and what a successor must apply before it serves. */
  private static final long MOST_BYTES = 1 << 20;

  /** A quiet range has little to put off, and must be able to sleep. */
  private static final long QUIET_NANOS = 50_000_000;

  private long unappliedBytes;
  private long writtenIndex;
  private long busyUntilNanos = Long.MIN_VALUE;

  /**
   * Others do wait for splits, merges and changes of voters. The first entry stands for those of
   * before.
   */
  private long urgentIndex = -1;

  void written(Entry entry, long nowNanos) {
    unappliedBytes += entry.command().length;
    writtenIndex = entry.index();
    busyUntilNanos = nowNanos + QUIET_NANOS;
    if (entry.kind() != AppliedState.COMMAND || urgentIndex < 0) {
      urgentIndex = entry.index();
    }
  }

  void applied(Entry entry) {
    // Entries that were overwritten, or passed by a snapshot, count only until none is left.
    unappliedBytes =
        entry.index() >= writtenIndex ? 0 : Math.max(0, unappliedBytes - entry.command().length);
  }

  boolean isHarmless(long appliedIndex, long nowNanos) {
    return urgentIndex <= appliedIndex && unappliedBytes < MOST_BYTES && nowNanos < busyUntilNanos;
  }
}
