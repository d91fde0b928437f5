package io.tallyhall.range.leader;

import io.tallyhall.api.fairness.FairQueue;
import io.tallyhall.api.fairness.Patience;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The calls that a range cannot start yet. The limiters at the node's edge bound how many. */
public final class Backlog {
  private final FairQueue<RangeAttempt> attempts;

  public Backlog(Consumer<RangeAttempt> refuse) {
    attempts = new FairQueue<>(Patience.IN_NODE, refuse);
  }

  boolean isEmpty() {
    return attempts.isEmpty();
  }

  public void add(RangeAttempt attempt, long nowNanos) {
    long deadline = Math.min(attempt.deadlineNanos(), nowNanos + ProposalPipeline.MAX_WAIT_NANOS);
    attempts.add(
        attempt, attempt.position().workspace(), attempt.request().settles(), nowNanos, deadline);
  }

  /** The next call to start, refusing on the way those that have waited too long. */
  public @Nullable RangeAttempt poll(long nowNanos) {
    return attempts.poll(nowNanos, _ -> true);
  }

  void refuseOverdue(long nowNanos) {
    attempts.expire(nowNanos);
  }
}
