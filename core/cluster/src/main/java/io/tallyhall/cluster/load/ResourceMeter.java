package io.tallyhall.cluster.load;

import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Workers;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How much of its time the decision thread works, how quick its processor is, and how long the log
 * takes to sync. All are by the monotonic clock, so time spent waiting for a core counts.
 */
public final class ResourceMeter {
  private static final long IDLE = Long.MIN_VALUE;
  private static final double BUSY_SMOOTHING = 0.3;

  private static final int FIXED_WORK_SAMPLES = 11;

  private final Clock clock;
  private final long[] fixedWorkSamples = new long[FIXED_WORK_SAMPLES];
  private int nextSample;
  private long fixedWorkNanos;
  private long workingSinceNanos = IDLE;
  private long workedNanos;
  private long measuredNanos;
  private double busy;
  private int logJobs;
  private long logJobSinceNanos;
  private long slowestLogJobNanos;

  public ResourceMeter(Clock clock) {
    this.clock = clock;
    this.measuredNanos = clock.nanos();
  }

  /** Call for every input. Only a turn's first reads the clock. */
  public void working() {
    if (workingSinceNanos == IDLE) {
      workingSinceNanos = clock.nanos();
    }
  }

  public void turnEnded() {
    workedNanos += clock.nanos() - workingSinceNanos;
    workingSinceNanos = IDLE;
  }

  /** Call a few times a second. A node that refuses requests counts as fully busy. */
  void measure(boolean overloaded) {
    long now = clock.nanos();
    if (now > measuredNanos) {
      double share = overloaded ? 1 : Math.min(1, (double) workedNanos / (now - measuredNanos));
      busy += BUSY_SMOOTHING * (share - busy);
      workedNanos = 0;
      measuredNanos = now;
    }
    fixedWorkSamples[nextSample] = clock.timeFixedWork();
    nextSample = (nextSample + 1) % FIXED_WORK_SAMPLES;
    long[] sorted = fixedWorkSamples.clone();
    Arrays.sort(sorted);
    fixedWorkNanos = sorted[0] == 0 ? 0 : sorted[FIXED_WORK_SAMPLES / 2];
  }

  /** The median of the last few seconds, which leaves out interruptions; 0 until then. */
  long fixedWorkNanos() {
    return fixedWorkNanos;
  }

  /** From 0 to 1, over about the last second. */
  double busy() {
    return busy;
  }

  /** The longest wait for the log since the last call, counting one that has not ended. */
  public double takeSlowestSyncMillis() {
    long slowest = Math.max(slowestLogJobNanos, logJobs > 0 ? clock.nanos() - logJobSinceNanos : 0);
    slowestLogJobNanos = 0;
    return slowest / 1e6;
  }

  /** The same workers, with the log's jobs timed. */
  public Workers timing(Workers workers) {
    return new Workers() {
      @Override
      public <T extends @Nullable Object> void submit(
          Lane lane, Job<T> job, Consumer<T> done, Consumer<IOException> failed) {
        if (lane != Lane.LOG) {
          workers.submit(lane, job, done, failed);
          return;
        }
        if (logJobs++ == 0) {
          logJobSinceNanos = clock.nanos();
        }
        workers.submit(
            lane,
            job,
            result -> {
              logJobEnded();
              done.accept(result);
            },
            failure -> {
              logJobEnded();
              failed.accept(failure);
            });
      }
    };
  }

  private void logJobEnded() {
    long now = clock.nanos();
    slowestLogJobNanos = Math.max(slowestLogJobNanos, now - logJobSinceNanos);
    logJobSinceNanos = now;
    logJobs--;
  }
}
