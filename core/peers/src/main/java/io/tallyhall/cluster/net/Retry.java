package io.tallyhall.cluster.net;

import io.tallyhall.platform.Timers;
import java.util.function.Consumer;

/** Repeats an attempt, with pauses, until it succeeds or its policy gives up. */
public final class Retry {
  /** When to try again. */
  public interface Policy {
    long GIVE_UP = -1;

    /** The next pause, or {@link #GIVE_UP}, after that many pauses and that much time. */
    long pauseMillis(int pauses, long elapsedMillis);

    static Policy every(long pauseMillis) {
      return (_, _) -> pauseMillis;
    }

    /** {@code growth} is the part of the time spent so far that is added to the first pause. */
    static Policy backingOff(long firstPauseMillis, double growth, long longestPauseMillis) {
      return (_, elapsedMillis) ->
          Math.min(longestPauseMillis, firstPauseMillis + (long) (growth * elapsedMillis));
    }

    /** Makes these pauses, and no more. */
    static Policy pausing(long... millis) {
      return (pauses, _) -> pauses < millis.length ? millis[pauses] : GIVE_UP;
    }

    /** Also gives up if the next attempt would start too late. */
    default Policy within(long timeoutMillis) {
      return (pauses, elapsedMillis) -> {
        long pause = pauseMillis(pauses, elapsedMillis);
        return elapsedMillis + pause >= timeoutMillis ? GIVE_UP : pause;
      };
    }
  }

  private final Timers timers;
  private final Policy policy;
  private final Consumer<Retry> attempt;
  private final Runnable timedOut;
  private final long startedMillis;
  private int pauses;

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

  public boolean isFirstAttempt() {
    return pauses == 0;
  }

  public boolean isLastAttempt() {
    return policy.pauseMillis(pauses, elapsedMillis()) == Policy.GIVE_UP;
  }

  /** Schedules the next attempt, or gives up. */
  public void again() {
    long pause = policy.pauseMillis(pauses++, elapsedMillis());
    if (pause == Policy.GIVE_UP) {
      timedOut.run();
    } else {
      timers.after(pause, () -> attempt.accept(this));
    }
  }
}
