package io.tallyhall.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tallyhall.api.FlowControl;
import io.tallyhall.api.Request;
import io.tallyhall.api.fairness.FairQueue;
import io.tallyhall.api.fairness.FairShares;
import io.tallyhall.api.fairness.LongMap;
import io.tallyhall.api.fairness.Patience;
import io.tallyhall.routing.Attempt.State;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The attempts for one node: those sent, as many as its window allows, and those that wait here. A
 * backlog costs the node nothing while it is in the client, which also knows when to drop it.
 */
final class SendWindow {
  private static final int COUNTER_BITS = 9;

  /** About a second. */
  private static final int SWEEPS_BEFORE_LAPSE = 40;

  /** A call that was first sent this long ago is taken for a resend. */
  private static final long LEAST_RESEND_AGE_MS = 20;

  /**
   * Age beyond this counts no more, or a lasting overload would serve only callers about to leave.
   */
  private static final long MOST_AGE_MS = 5_000;

  private final SentAttempts unanswered = new SentAttempts();
  private final LongMap<Attempt> joinable = new LongMap<>();
  private final FairShares shares = new FairShares(COUNTER_BITS);
  private final List<Attempt> expired = new ArrayList<>();
  private final FairQueue<Attempt> waiting = new FairQueue<>(Patience.IN_CLIENT, this::expire);
  private int window = FlowControl.INITIAL.window();

  void resize(int newWindow) {
    window = Math.max(1, newWindow);
  }

  boolean owesAnswers() {
    return !unanswered.isEmpty();
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  /** True if the attempt now waits for an identical one. Otherwise later ones may wait for it. */
  boolean join(Attempt attempt) {
    if (!Joins.mayJoin(attempt.request)) {
      return false;
    }
    Attempt original = joinable.put(attempt.keyHash, attempt);
    if (original == null
        || !Joins.areIdentical(original.request, attempt.request)
        || (original.state == State.UNSENT && attempt.deadlineNanos - original.deadlineNanos < 0)) {
      return false;
    }
    joinable.put(attempt.keyHash, original);
    attempt.join(original);
    return true;
  }

  /** Takes out the unsent charge or reserve that this finish-only resend means to close. */
  @Nullable Attempt withdrawOriginalOf(Attempt attempt) {
    if (waiting.isEmpty()
        || !(attempt.request instanceof Request.Decide resend && resend.finishOnly())) {
      return null;
    }
    Attempt original = joinable.get(attempt.keyHash);
    if (original == null
        || original.state != State.UNSENT
        || !original.position.equals(attempt.position)
        || !(original.request instanceof Request.Decide first && first.op() == resend.op())) {
      return null;
    }
    joinable.remove(attempt.keyHash, original);
    original.state = State.WITHDRAWN;
    return original;
  }

  boolean hasRoomFor(Attempt attempt) {
    return shares.admits(attempt.turn, window) && !waiting.holds(attempt.turn);
  }

  /** A resend takes the place that its call would have had, had it waited here all along. */
  void enqueue(Attempt attempt, long nowNanos, long nowMs) {
    long turn = attempt.turn;
    long ageMs =
        attempt.request instanceof Request.Decide call && call.firstSentAtMs() != 0
            ? Math.min(nowMs - call.firstSentAtMs(), MOST_AGE_MS)
            : 0;
    if (ageMs < LEAST_RESEND_AGE_MS || attempt.request.settles()) {
      waiting.add(attempt, turn, attempt.request.settles(), nowNanos, attempt.deadlineNanos);
    } else {
      long ageNanos = MILLISECONDS.toNanos(ageMs);
      waiting.addResend(attempt, turn, ageNanos, nowNanos, attempt.deadlineNanos);
    }
  }

  /** The next waiting attempt that there is room for. See {@link #takeExpired} afterwards. */
  @Nullable Attempt poll(long nowNanos) {
    Attempt next = null;
    while (shares.admitsAny(window)
        && (next = waiting.poll(nowNanos, first -> shares.admits(first.turn, window))) != null
        && next.state == State.WITHDRAWN) {
      next = null;
    }
    return next;
  }

  /** An attempt leaves for another node, or ends, without having been sent here. */
  void forget(Attempt attempt) {
    joinable.remove(attempt.keyHash, attempt);
  }

  void sent(long id, Attempt attempt) {
    unanswered.add(id, attempt);
    attempt.sentId = id;
    attempt.sweepsSinceSent = 0;
    attempt.state = attempt.direct ? State.LAPSED : State.SENT;
    if (!attempt.direct) {
      shares.enter(attempt.turn, 1);
    }
  }

  @Nullable Attempt answered(long id) {
    Attempt attempt = unanswered.remove(id);
    if (attempt != null) {
      lapse(attempt);
    }
    return attempt;
  }

  /** The connection has ended, and its window with it. */
  List<Attempt> takeUnanswered() {
    List<Attempt> all = new ArrayList<>();
    unanswered.removeIf(all::add);
    all.forEach(this::lapse);
    window = FlowControl.INITIAL.window();
    return all;
  }

  List<Attempt> takeWaiting() {
    return takeWaitingIf(attempt -> true);
  }

  List<Attempt> takeWaitingIf(Predicate<Attempt> leaves) {
    List<Attempt> all = waiting.takeIf(leaves);
    all.removeIf(attempt -> attempt.state == State.WITHDRAWN);
    all.forEach(this::forget);
    return all;
  }

  /** The attempts whose time ran out in the queue. */
  List<Attempt> takeExpired() {
    if (expired.isEmpty()) {
      return List.of();
    }
    List<Attempt> all = List.copyOf(expired);
    expired.clear();
    return all;
  }

  /** What a sweep found. The router acts on it afterwards, since listeners may call back. */
  record Findings(List<Attempt> overdue, List<Attempt> unjoined, List<Attempt> lost) {
    Findings() {
      this(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
    }
  }

  /**
   * @param silent the node seems gone, so every attempt is overdue
   * @param lostAfterNanos how long past its deadline an answer is still awaited
   */
  Findings sweep(long nowNanos, boolean silent, long lostAfterNanos) {
    Findings found = new Findings();
    waiting.expire(nowNanos);
    unanswered.removeIf(
        attempt -> {
          boolean lost = nowNanos - attempt.deadlineNanos >= lostAfterNanos;
          if (lost || silent || ++attempt.sweepsSinceSent > SWEEPS_BEFORE_LAPSE) {
            lapse(attempt);
            found.unjoined().addAll(attempt.takeJoined());
          }
          if (lost) {
            found.lost().add(attempt);
          } else if (!attempt.overdue && (silent || nowNanos - attempt.deadlineNanos >= 0)) {
            found.overdue().add(attempt);
          }
          for (Attempt joined : attempt.joined) {
            if (!joined.overdue && nowNanos - joined.deadlineNanos >= 0) {
              found.overdue().add(joined);
            }
          }
          return lost;
        });
    return found;
  }

  private void lapse(Attempt attempt) {
    if (attempt.state == State.SENT) {
      attempt.state = State.LAPSED;
      shares.leave(attempt.turn, 1);
      forget(attempt);
    }
  }

  private void expire(Attempt attempt) {
    if (attempt.state != State.WITHDRAWN) {
      forget(attempt);
      expired.add(attempt);
    }
  }
}
