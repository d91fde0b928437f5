package io.tallyhall.server.runtime;

import io.tallyhall.platform.Clock;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Has the decision thread write the log itself while a turn is short even with its sync. That saves
 * two wake-ups a turn. A full thread or a slow disk needs the overlap more, and gets the worker. So
 * does a node with no beat, whose caller would wait for the replicas' syncs one after another. See
 * journal/direct-log.md.
 */
final class DirectLog {
  /** A turn's work and a sync together, on average. The gap keeps the choice from flapping. */
  private static final long BEGIN_BELOW_NANOS = 750_000;

  private static final long END_ABOVE_NANOS = 900_000;

  /** Slow syncs come in runs, as during a merge. A quorum hides them from a thread that goes on. */
  private static final long SLOW_SYNC_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** One long sample, as from a wait for a core, counts as no more than this. */
  private static final long LONGEST_SAMPLE_NANOS = 2_000_000;

  private static final int SAMPLES = 32;

  private final Clock clock;
  private final StandIn standIn;
  private final BooleanSupplier isOnABeat;
  private volatile long usualSyncNanos = END_ABOVE_NANOS;
  private volatile long pausedUntilNanos = Long.MIN_VALUE;
  private long usualWorkNanos;
  private boolean hasRoom;
  private @Nullable Runnable kept;

  DirectLog(Clock clock, StandIn standIn, BooleanSupplier isOnABeat) {
    this.isOnABeat = isOnABeat;
    this.clock = clock;
    this.standIn = standIn;
  }

  /** Takes the log's jobs on the decision thread, each only after the callback of the last. */
  Executor inFrontOf(Executor worker) {
    return job -> {
      if (kept != null) {
        throw new AssertionError("the log has two jobs at once");
      }
      hasRoom = usualWorkNanos + usualSyncNanos < (hasRoom ? END_ABOVE_NANOS : BEGIN_BELOW_NANOS);
      if (hasRoom
          && isOnABeat.getAsBoolean()
          && clock.nanos() >= pausedUntilNanos
          && !standIn.isThisThread()) {
        kept = job;
      } else {
        worker.execute(job);
      }
    };
  }

  /** Between a turn's steps. Returns whether there was a job, whose callback is then queued. */
  boolean write() {
    Runnable job = kept;
    kept = null;
    if (job != null) {
      standIn.cover(job);
    }
    return job != null;
  }

  /** From the thread that made the sync. */
  void syncTook(long nanos) {
    usualSyncNanos = averaged(usualSyncNanos, nanos);
    if (nanos > SLOW_SYNC_NANOS) {
      pausedUntilNanos = clock.nanos() + PAUSE_NANOS;
    }
  }

  /** Without its waits for the log. */
  void turnTook(long nanos) {
    usualWorkNanos = averaged(usualWorkNanos, nanos);
  }

  private static long averaged(long usual, long sample) {
    return usual + (Math.min(sample, LONGEST_SAMPLE_NANOS) - usual) / SAMPLES;
  }
}
