package io.tallyhall.range.leader;

import io.tallyhall.api.Request;
import io.tallyhall.api.fairness.FairQueue;
import io.tallyhall.api.fairness.Patience;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The one place where a range's calls wait to start: for the lead, the time, the log or the thread.
 * The limiters at the node's edge bound how many.
 */
public final class Backlog {
  /** More than a round trip of 3 s. */
  private static final long LONGEST_AT_GATE_NANOS = 8_000_000_000L;

  /** {@code question} is the first that the gate asked after the call came. */
  private record Waiting(
      RangeAttempt attempt, long sinceNanos, TimeGate.Question question, boolean metClosedGate) {}

  private final FairQueue<Waiting> calls;

  /** {@code refuse} takes each call that has waited for as long as its caller can. */
  public Backlog(Consumer<RangeAttempt> refuse) {
    calls = new FairQueue<>(Patience.IN_NODE, call -> refuse.accept(call.attempt()));
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  public void add(RangeAttempt attempt, long nowNanos) {
    add(attempt, nowNanos, TimeGate.Question.NEEDLESS, false);
  }

  void add(RangeAttempt attempt, long nowNanos, TimeGate.Question question, boolean gateIsClosed) {
    Request request = attempt.request();
    long deadline = Math.min(attempt.deadlineNanos(), nowNanos + ProposalPipeline.MAX_WAIT_NANOS);
    calls.add(
        new Waiting(attempt, nowNanos, question, gateIsClosed),
        request.turnAt(attempt.position()),
        request.settles(),
        nowNanos,
        deadline + (gateIsClosed ? LONGEST_AT_GATE_NANOS : 0));
  }

  /** The next call to start, refusing on the way those that have waited too long. */
  public @Nullable RangeAttempt poll(long nowNanos, Predicate<TimeGate.Question> passes) {
    Waiting next = calls.poll(nowNanos, call -> passes.test(call.question()));
    if (next == null) {
      return null;
    }
    return next.metClosedGate()
        ? next.attempt().postponed(next.question().heldUntil(nowNanos) - next.sinceNanos())
        : next.attempt();
  }

  public List<RangeAttempt> takeAll() {
    return calls.takeIf(_ -> true).stream().map(Waiting::attempt).toList();
  }

  void refuseOverdue(long nowNanos) {
    calls.expire(nowNanos);
  }
}
