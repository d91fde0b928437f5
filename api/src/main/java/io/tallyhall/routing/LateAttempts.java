package io.tallyhall.routing;

import io.tallyhall.routing.Attempt.State;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Unsent attempts that can no longer count on an answer in time, and whose callers are impatient.
 * Those whose answers can be kept get the room that no other attempt wants, so a node neither idles
 * while callers pause, nor works for callers who may have left while others wait. Resends of calls
 * that are decided get what is left then. The rest end at their timeouts, since a sooner refusal
 * would only lengthen their callers' backoff.
 */
final class LateAttempts {
  /** The longest pause of a usual backoff. */
  private static final long KEPT_PAST_DEADLINE_NANOS = 1_000_000_000;

  private final ArrayDeque<Attempt> shortOfTime = new ArrayDeque<>();
  private final ArrayDeque<Attempt> timedOut = new ArrayDeque<>();
  private final ArrayDeque<Attempt> decided = new ArrayDeque<>();

  boolean isEmpty() {
    return shortOfTime.isEmpty() && timedOut.isEmpty() && decided.isEmpty();
  }

  void add(Attempt attempt) {
    (attempt.isDecided ? decided : attempt.outlivesItsTimeout() ? timedOut : shortOfTime)
        .add(attempt);
  }

  @Nullable Attempt poll() {
    return timedOut.isEmpty() ? decided.poll() : timedOut.poll();
  }

  void takeIf(Predicate<Attempt> leaves, List<Attempt> taken) {
    for (ArrayDeque<Attempt> line : List.of(shortOfTime, timedOut, decided)) {
      line.removeIf(attempt -> leaves.test(attempt) && taken.add(attempt));
    }
  }

  void expire(long nowNanos, Consumer<Attempt> ended) {
    Predicate<Attempt> endsNow =
        attempt -> {
          boolean ends = attempt.hasTimedOut(nowNanos);
          if (ends) {
            ended.accept(attempt);
          }
          return ends;
        };
    shortOfTime.removeIf(endsNow);
    decided.removeIf(endsNow);
    while (!timedOut.isEmpty()
        && (timedOut.element().state == State.WITHDRAWN
            || timedOut.element().hasTimedOut(nowNanos - KEPT_PAST_DEADLINE_NANOS))) {
      ended.accept(timedOut.remove());
    }
  }
}
