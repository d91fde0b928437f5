package io.tallyhall.range.leader;

import io.tallyhall.api.fairness.FairQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The calls that a range cannot start yet. The limiters at the node's edge bound how many. */
final class Backlog {
  /** What a refusal needs to reach an impatient caller in time, or its hint is lost. */
  private static final long ANSWER_NANOS = 8_000_000;

  private final FairQueue<RangeAttempt> attempts;

  Backlog(Consumer<RangeAttempt> refuse) {
    attempts = new FairQueue<>(refuse);
  }

  boolean isEmpty() {
    return attempts.isEmpty();
  }

  /** A call waits for at most five sixths of its caller's patience, leaving time to decide it. */
  void add(RangeAttempt attempt, long nowNanos) {
    long patience =
        Math.min(attempt.deadlineNanos(), nowNanos + ProposalPipeline.MAX_WAIT_NANOS) - nowNanos;
    long expiresAt = nowNanos + patience * 5 / 6 - ANSWER_NANOS;
    attempts.add(
        attempt, attempt.position().workspace(), attempt.request().settles(), nowNanos, expiresAt);
  }

  /** The next call to start, refusing on the way those that have waited too long. */
  @Nullable RangeAttempt poll(long nowNanos) {
    return attempts.poll(nowNanos, _ -> true);
  }

  void refuseOverdue(long nowNanos) {
    attempts.expire(nowNanos);
  }
}
