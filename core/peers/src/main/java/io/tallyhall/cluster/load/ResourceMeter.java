package io.tallyhall.cluster.load;

import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Workers;
import java.io.IOException;
import java.util.OptionalDouble;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * How much of its time the decision thread works, what work costs on this machine, and how long the
 * log takes to sync. All are by the monotonic clock, so time spent waiting for a core counts.
 */
public final class ResourceMeter {
  private static final long IDLE = Long.MIN_VALUE;
  private static final double BUSY_SMOOTHING = 0.3;

  /** What a usual machine takes to seal and send a frame of answers. */
  private static final double USUAL_SEND_NANOS = 15_000;

  /** In a measure. Rarer sends find the caches cold, and say nothing of a loaded machine. */
  private static final int LEAST_SENDS = 500;

  /** A sleep that ends later than this was held up by more than the timer's slack. */
  private static final long STALL_NANOS = 1_000_000;

  /** Stalls lengthen every wait, so they cost more than the time that they take. */
  private static final double STALL_POWER = 3;

  private final Clock clock;
  private int turns;
  private double turnNanos;
  private CoreTimes coreTimes = CoreTimes.NONE;
  private HttpLoad httpLoad = HttpLoad.NONE;
  private long inputs;
  private double ioThreads = 1;
  private long sends;
  private long sendNanos;
  private long sleptNanos;
  private long stalledNanos;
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
    inputs++;
    if (workingSinceNanos == IDLE) {
      workingSinceNanos = clock.nanos();
    }
  }

  /** How often {@link #working} has been called. */
  public long inputs() {
    return inputs;
  }

  /** Before the first turn. */
  public void watch(CoreTimes times) {
    coreTimes = times;
  }

  /** Before the first turn. */
  public void watch(HttpLoad load) {
    httpLoad = load;
  }

  HttpLoad httpLoad() {
    return httpLoad;
  }

  public CoreTimes coreTimes() {
    return coreTimes;
  }

  public void turnEnded() {
    workedNanos += clock.nanos() - workingSinceNanos;
    workingSinceNanos = IDLE;
    turns++;
  }

  /** Call a few times a second. A node that refuses requests counts as fully busy. */
  void measure(boolean overloaded) {
    long now = clock.nanos();
    if (now > measuredNanos) {
      double share = overloaded ? 1 : Math.min(1, (double) workedNanos / (now - measuredNanos));
      busy += BUSY_SMOOTHING * (share - busy);
      turnNanos += BUSY_SMOOTHING * ((double) workedNanos / Math.max(1, turns) - turnNanos);
      turns = 0;
      workedNanos = 0;
      measuredNanos = now;
    }
  }

  /** This node's part of its process's I/O threads. */
  public void setIoThreads(double threads) {
    ioThreads = threads;
  }

  double ioThreads() {
    return ioThreads;
  }

  /** An I/O thread has sent that many frames to callers. */
  public void sent(int frames, long nanos) {
    sends += frames;
    sendNanos += nanos;
  }

  /** The decision thread has slept between turns, and woken that late. */
  public void slept(long nanos, long lateNanos) {
    sleptNanos += nanos;
    stalledNanos += lateNanos > STALL_NANOS ? lateNanos : 0;
  }

  /** A sample of the {@link Price} since the last call, if the load was enough to show one. */
  OptionalDouble takePrice() {
    double running = 1 - (double) stalledNanos / Math.max(1, sleptNanos);
    OptionalDouble price =
        sends < LEAST_SENDS
            ? OptionalDouble.empty()
            : OptionalDouble.of(
                sendNanos / USUAL_SEND_NANOS / sends / StrictMath.pow(running, STALL_POWER));
    sends = 0;
    sendNanos = 0;
    sleptNanos = 0;
    stalledNanos = 0;
    return price;
  }

  /** From 0 to 1, over about the last second. */
  public double busy() {
    return busy;
  }

  /** The mean length of a turn, over about the last second. */
  double turnNanos() {
    return turnNanos;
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
