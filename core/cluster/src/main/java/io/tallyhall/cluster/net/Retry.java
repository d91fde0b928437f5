package io.tallyhall.cluster.net;

import io.tallyhall.platform.Timers;
import java.util.function.Consumer;

/** Repeats an attempt, with pauses that grow, until it succeeds or its time is up. */
public final class Retry {
  /**
   * When to try again.
   *
   * @param growth the part of the time spent so far that is added to the first pause
   */
  public record Policy(
      long firstPauseMillis, double growth, long longestPauseMillis, long timeoutMillis) {
    public static Policy every(long pauseMillis) {
      return backingOff(pauseMillis, 0, pauseMillis);
    }

    public static Policy backingOff(long firstPauseMillis, double growth, long longestPauseMillis) {
      return new Policy(firstPauseMillis, growth, longestPauseMillis, Long.MAX_VALUE);
    }

    public Policy within(long millis) {
      return new Policy(firstPauseMillis, growth, longestPauseMillis, millis);
    }

    public long pauseMillis(long elapsedMillis) {
      return Math.min(longestPauseMillis, firstPauseMillis + (long) (growth * elapsedMillis));
    }
  }

  private final Timers timers;
  private final Policy policy;
  private final Consumer<Retry> attempt;
  private final Runnable timedOut;
  private final long startedMillis;

  private Retry(Timers timers, Policy policy, Consumer<Retry> attempt, Runnable timedOut) {
    this.timers = timers;
    this.policy = policy;
    this.attempt = attempt;
    this.timedOut = timedOut;
    this.startedMillis = timers.nowMillis();
  }

  /** Makes the first attempt now. An attempt that fails calls {@link #again}, now or later. */
  public static void run(Timers timers, Policy policy, Consumer<Retry> attempt, Runnable timedOut) {
    attempt.accept(new Retry(timers, policy, attempt, timedOut));
  }

  /** For an attempt whose end needs no action. */
  public static void run(Timers timers, Policy policy, Consumer<Retry> attempt) {
    run(timers, policy, attempt, () -> {});
  }

  public long elapsedMillis() {
    return timers.nowMillis() - startedMillis;
  }

  /** Schedules the next attempt, or gives up if it would start too late. */
  public void again() {
    long pause = policy.pauseMillis(elapsedMillis());
    if (elapsedMillis() + pause >= policy.timeoutMillis()) {
      timedOut.run();
    } else {
      timers.after(pause, () -> attempt.accept(this));
    }
  }
}
