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

  /**
   * A call that can wait makes way for one that cannot, but only by this much. In the order of
   * deadlines, an overloaded range served those with no time left, and refused the patient.
   */
  private static final long MOST_HEAD_START_NANOS = 75_000_000;

  /** A call with less time is likely to be answered too late, so nobody makes way for it. */
  private static final long LEAST_USEFUL_NANOS = 30_000_000;

  /** {@code question} is the first that the gate asked after the call came. */
  private record Waiting(
      RangeAttempt attempt, long sinceNanos, TimeGate.Question question, boolean metClosedGate) {}

  private final FairQueue<Waiting> calls;

  /** {@code refuse} takes each call that has waited for as long as its caller can. */
  public Backlog(Consumer<RangeAttempt> refuse) {
    calls = new FairQueue<>(call -> refuse.accept(call.attempt()));
  }

  boolean isEmpty() {
    return calls.isEmpty();
  }

  public void add(RangeAttempt attempt, long nowNanos) {
    add(attempt, nowNanos, TimeGate.Question.NEEDLESS, false);
  }

  void add(RangeAttempt attempt, long nowNanos, TimeGate.Question question, boolean gateIsClosed) {
    Request request = attempt.request();
    long latest = nowNanos + ProposalPipeline.MAX_WAIT_NANOS;
    long deadline = Math.min(attempt.deadlineNanos(), latest);
    long expiry =
        Patience.IN_NODE.expiryNanos(
            nowNanos, deadline + (gateIsClosed ? LONGEST_AT_GATE_NANOS : 0));
    Waiting call = new Waiting(attempt, nowNanos, question, gateIsClosed);
    long turn = request.turnAt(attempt.position());
    if (request.settles() || deadline == latest || gateIsClosed) {
      calls.add(call, turn, request.settles(), nowNanos, expiry);
    } else {
      boolean mayBeInTime = deadline - nowNanos >= LEAST_USEFUL_NANOS;
      long headStart = mayBeInTime ? Math.min(latest - deadline, MOST_HEAD_START_NANOS) : 0;
      calls.addResend(call, turn, nowNanos - headStart, expiry);
    }
  }

  /** The next call to start, refusing on the way those that have waited too long. */
  public @Nullable RangeAttempt poll(long nowNanos, Predicate<TimeGate.Question> passes) {
    Waiting next = calls.poll(nowNanos, call -> passes.test(call.question()));
    if (next == null) {
      return null;
    }
    if (next.metClosedGate()) {
      return next.attempt().postponed(next.question().heldUntil(nowNanos) - next.sinceNanos());
    }
    next.attempt().queued(nowNanos - next.sinceNanos());
    return next.attempt();
  }

  public List<RangeAttempt> takeAll() {
    return calls.takeIf(_ -> true).stream().map(Waiting::attempt).toList();
  }

  void refuseOverdue(long nowNanos) {
    calls.expire(nowNanos);
  }
}
