package io.tallyhall.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a request, unchanged, until it is decided or its time is up.
 *
 * <p>A call ends as {@code moving}, {@code busy} or one of the {@link Refusals} only if every
 * attempt was turned away. While one attempt is in doubt, no other's refusal speaks for it, and an
 * undecided call ends as {@code unknown}.
 *
 * <p>A range that says {@code moving} gets a gate: calls to it wait here while one of them probes.
 * When the probe gets through, each answer lets two more go, so the range sees a ramp, not a wave.
 *
 * <p>Each attempt at a limit change first takes a ticket, and is sent only if its caller still
 * waits after that. So whatever the caller changes after giving up has a later ticket, and stays.
 */
public final class Resender {
  /** An attempt with no answer after this long is made again. */
  private static final long ATTEMPT_TIMEOUT_MS = 2_000;

  /** Overload never asks for such a wait, so it means that the cause will last. */
  private static final long LONG_WAIT_MS = 10_000;

  private static final Answer AWAITS_UPGRADE =
      new Answer.Retry(
          Status.BUSY,
          Answer.Retry.nothingCharged("busy: this call needs the cluster's upgrade to end"),
          LONG_WAIT_MS,
          null);

  private static final int MAX_BACKOFF_DOUBLINGS = 5;

  /** With its end, since a parent's route has the number that one of its children keeps. */
  private record RangeKey(long range, Position last) {}

  /** Hears how a forwarded call ends. */
  public interface Listener {
    /**
     * @param resent another attempt of the call is in doubt, so it may be what this answer replays
     */
    void ended(Answer answer, boolean resent);

    /** Once this is false, no further attempt is made. */
    default boolean wantsResends() {
      return true;
    }
  }

  private final Router router;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final int maxCalls;
  private final Map<RangeKey, Gate> gates = new HashMap<>();
  private int calls;
  private long resends;
  private long callsTurnedAway;

  /**
   * @param maxCalls calls beyond this many, in flight or waiting, are answered {@code busy} at once
   */
  public Resender(Router router, Scheduler scheduler, RandomGenerator random, int maxCalls) {
    this.router = router;
    this.scheduler = scheduler;
    this.random = random;
    this.maxCalls = maxCalls;
  }

  /**
   * Sets {@code first_sent_at}, and calls {@code done} exactly once, at most some 25 ms after the
   * timeout.
   */
  public void send(Request request, long timeoutMs, Consumer<Answer> done) {
    send(request, request.position(), timeoutMs, done);
  }

  /** The same, for a caller that has {@code request.position()} already. */
  public void send(Request request, Position position, long timeoutMs, Consumer<Answer> done) {
    Request stamped =
        request instanceof Request.Decide decide && decide.firstSentAtMs() == 0
            ? decide.firstSentAt(scheduler.wallMillis())
            : request;
    forward(stamped, position, timeoutMs, (answer, resent) -> done.accept(answer));
  }

  /** Someone else's request: this machine's clock has no say in its {@code first_sent_at}. */
  public void forward(Request request, Position position, long timeoutMs, Listener done) {
    if (calls >= maxCalls) {
      done.ended(tooManyCalls(maxCalls), false);
      return;
    }
    calls++;
    long deadline = scheduler.nanos() + MILLISECONDS.toNanos(timeoutMs);
    dispatch(new Call(identified(request), position, deadline, done), timeoutMs);
  }

  /** No key makes an extension's attempts one, and a late one would count from a later time. */
  private Request identified(Request request) {
    return request instanceof Request.Decide decide && decide.op() == Op.EXTEND
        ? decide.withCallId(random.nextLong() | 1)
        : request;
  }

  /**
   * Resends a charge or reservation finish-only, after a call that ended {@code unknown}. It takes
   * that call's place, so it is never refused for want of room, and it starts out in doubt.
   */
  public void finish(Request.Decide request, long timeoutMs, Consumer<Answer> done) {
    calls++;
    long deadline = scheduler.nanos() + MILLISECONDS.toNanos(timeoutMs);
    Call call =
        new Call(
            request.asFinishOnly(),
            request.position(),
            deadline,
            (answer, resent) -> done.accept(answer));
    call.lostAnAnswer = true;
    dispatch(call, timeoutMs);
  }

  /** How many attempts were made after their call's first. */
  public long resends() {
    return resends;
  }

  /** How many calls were refused, or held for a moving range, at least once. */
  public long callsTurnedAway() {
    return callsTurnedAway;
  }

  /** The answer to a call that there is no room for. */
  public static Answer tooManyCalls(int maxCalls) {
    return Router.busy("this client has " + maxCalls + " requests under way");
  }

  private void dispatch(Call call, long remainingMs) {
    if (call.ended) {
      return;
    }
    Gate gate = gates.isEmpty() ? null : gates.get(rangeOf(call));
    if (remainingMs <= 0) {
      call.giveUp();
    } else if (gate != null) {
      call.turnedAway(gate.refusal);
      gate.held.add(call);
    } else {
      new CallAttempt(call, null).start(remainingMs);
    }
  }

  private void dispatchAfter(Call call, long delayNanos) {
    long untilDeadline = call.deadlineNanos - scheduler.nanos();
    scheduler.after(Math.min(delayNanos, untilDeadline), () -> dispatch(call, remainingMs(call)));
  }

  /** The node's hint, or else about 1, 2, 4 and up to 32 ms. */
  private long pauseNanos(Answer.Retry retry, int earlierPauses) {
    long backoff = MILLISECONDS.toNanos(1L << Math.min(earlierPauses, MAX_BACKOFF_DOUBLINGS));
    long jittered = backoff / 2 + random.nextLong(backoff / 2);
    return Math.max(MILLISECONDS.toNanos(retry.retryAfterMs()), jittered);
  }

  private Gate newGate(RangeKey range, Answer.Retry refusal) {
    Gate gate = new Gate(range, refusal);
    gates.put(range, gate);
    scheduler.after(Router.SWEEP_NANOS, gate::sweep);
    return gate;
  }

  /** Calls that lack a route may be for any ranges, so they share no gate. */
  private @Nullable RangeKey rangeOf(Call call) {
    Route route = router.route(call.position);
    return route == null ? null : new RangeKey(route.range(), route.bounds().last());
  }

  private long remainingMs(Call call) {
    return call.done.wantsResends()
        ? NANOSECONDS.toMillis(call.deadlineNanos - scheduler.nanos())
        : 0;
  }

  /** A request from its first attempt to its one answer. */
  private final class Call {
    Request request;
    final Position position;
    final long deadlineNanos;
    final Listener done;
    Answer.@Nullable Retry lastRefusal;

    /** A refusal that resending will not help, kept until the other attempts have answered. */
    @Nullable Answer rejection;

    int awaitedAnswers;
    boolean lostAnAnswer;
    boolean tried;
    boolean resentInDoubt;
    boolean ended;
    int pauses;

    Call(Request request, Position position, long deadlineNanos, Listener done) {
      this.request = request;
      this.position = position;
      this.deadlineNanos = deadlineNanos;
      this.done = done;
    }

    void turnedAway(Answer.Retry refusal) {
      callsTurnedAway += lastRefusal == null ? 1 : 0;
      lastRefusal = refusal;
    }

    void end(Answer answer) {
      if (!ended) {
        ended = true;
        calls--;
        done.ended(
            answer instanceof Answer.Retry retry ? Refusals.worded(request, retry) : answer,
            inDoubt());
      }
    }

    boolean inDoubt() {
      return lostAnAnswer || awaitedAnswers > 0;
    }

    void giveUp() {
      if (rejection != null) {
        end(inDoubt() ? Refusals.inDoubtDespite(rejection) : rejection);
      } else if (inDoubt()) {
        end(Router.unknown("an attempt was under way, and no decision came in time"));
      } else {
        end(lastRefusal != null ? lastRefusal : Router.NEVER_SENT);
      }
    }
  }

  /** The same without what release 0.4.0 lacks, or null if it would then mean something else. */
  private static @Nullable Request earlierFormOf(Request request) {
    if (request instanceof Request.Decide decide && decide.op() == Op.EXTEND) {
      return decide.withCallId(0);
    }
    return request instanceof Request.ListHolds list
        ? new Request.ListHolds(list.workspace(), list.position(), list.max())
        : null;
  }

  /** One attempt of a call. An overdue one is replaced, but its decision still counts. */
  private final class CallAttempt implements AttemptListener {
    private final Call call;
    private final @Nullable Gate from;
    private boolean replaced;

    CallAttempt(Call call, @Nullable Gate from) {
      this.call = call;
      this.from = from;
    }

    void start(long remainingMs) {
      resends += call.tried ? 1 : 0;
      call.tried = true;
      if (call.request instanceof Request.LimitChange change && change.ticket() == 0) {
        attempt(new Request.TakeTicket(change.workspace()), remainingMs, new TicketWait(change));
      } else {
        send(call.request, remainingMs);
      }
    }

    private void send(Request request, long remainingMs) {
      call.awaitedAnswers++;
      attempt(request, remainingMs, this);
    }

    private void attempt(Request request, long remainingMs, AttemptListener listener) {
      router.attempt(request, call.position, Math.min(remainingMs, ATTEMPT_TIMEOUT_MS), listener);
    }

    @Override
    public void overdue() {
      goOnAfter(Router.unknown("the answer is overdue"));
      replaced = true;
    }

    @Override
    public void answered(Answer answer) {
      call.awaitedAnswers--;
      if (!Refusals.lacksTheRequest(answer)) {
        end(answer);
        return;
      }
      Request earlier = earlierFormOf(call.request);
      if (earlier != null) {
        call.request = earlier;
        end(Router.busy("a node of an earlier release needs this call in another form"));
      } else {
        // A change needs no ticket there, so it need not wait for the upgrade.
        end(call.request instanceof Request.TakeTicket ? new Answer.Ticket(0) : AWAITS_UPGRADE);
      }
    }

    private void end(Answer answer) {
      call.lostAnAnswer |= answer.status() == Status.UNKNOWN;
      if (Refusals.speaksForOneAttempt(call.request, answer)) {
        call.rejection = answer;
      } else if (!(answer instanceof Answer.Retry)) {
        call.end(answer);
      }
      if (call.rejection != null && (call.lostAnAnswer || call.awaitedAnswers == 0)) {
        call.giveUp();
      }
      goOnAfter(answer);
    }

    private void goOnAfter(Answer answer) {
      if (!replaced && !call.ended) {
        if (call.rejection == null) {
          resend((Answer.Retry) answer);
        } else {
          scheduler.after(call.deadlineNanos - scheduler.nanos(), call::giveUp);
        }
      }
      if (from != null && !replaced) {
        from.heard(answer);
      }
    }

    private void resend(Answer.Retry retry) {
      if (retry.status() == Status.UNKNOWN) {
        dispatchAfter(call, call.resentInDoubt ? pauseNanos(retry, call.pauses++) : 0);
        call.resentInDoubt = true;
        return;
      }
      call.turnedAway(retry);
      RangeKey range = rangeOf(call);
      if (retry.status() == Status.BUSY || range == null) {
        long waitMs = retry.retryAfterMs();
        // Only a caller that took its own ticket can take another.
        if ((call.request instanceof Request.LimitChange change && change.ticket() != 0)
            || (waitMs >= LONG_WAIT_MS && waitMs > remainingMs(call) && !call.inDoubt())) {
          call.giveUp();
        } else {
          dispatchAfter(call, pauseNanos(retry, call.pauses++));
        }
        return;
      }
      Gate gate = gates.get(range);
      if (gate == null) {
        gate = newGate(range, retry);
        gate.probeLater();
      }
      gate.held.addFirst(call);
    }

    /** Nothing is in doubt until the change itself is sent. */
    private final class TicketWait implements AttemptListener {
      private final Request.LimitChange change;

      TicketWait(Request.LimitChange change) {
        this.change = change;
      }

      @Override
      public void overdue() {
        CallAttempt.this.overdue();
      }

      @Override
      public void answered(Answer answer) {
        if (answer instanceof Answer.Ticket ticket) {
          scheduler.afterReadingSockets(() -> sendIfWanted(ticket.number()));
        } else if (Refusals.lacksTheRequest(answer)) {
          // A node of 0.4.0 gives no tickets.
          scheduler.afterReadingSockets(() -> sendIfWanted(0));
        } else {
          end(answer.status() == Status.UNKNOWN ? Router.NEVER_SENT : answer);
        }
      }

      private void sendIfWanted(long ticket) {
        long remainingMs = remainingMs(call);
        if (call.ended || call.rejection != null || remainingMs <= 0) {
          end(Router.NEVER_SENT);
        } else {
          send(change.withTicket(ticket), remainingMs);
        }
      }
    }
  }

  /** The calls that wait for one moving range. */
  private final class Gate {
    final ArrayDeque<Call> held = new ArrayDeque<>();
    private final RangeKey range;
    private Answer.Retry refusal;
    private int pauses;
    private boolean open;
    private int owed;
    private boolean releasing;
    private long sortedAt = router.timesLearned();

    Gate(RangeKey range, Answer.Retry refusal) {
      this.range = range;
      this.refusal = refusal;
    }

    void probeLater() {
      scheduler.after(pauseNanos(refusal, pauses++), () -> release(1));
    }

    /** A call that this gate let go has its answer. */
    void heard(Answer answer) {
      if (!open && answer instanceof Answer.Retry retry && retry.status() == Status.MOVING) {
        refusal = retry;
        probeLater();
      } else {
        open();
        release(answer instanceof Answer.Retry ? 1 : 2);
      }
    }

    private void open() {
      open = true;
      gates.remove(range, this);
    }

    /** A loop rather than recursion, since an attempt can be answered as it starts. */
    private void release(int count) {
      owed += count;
      if (releasing) {
        return;
      }
      releasing = true;
      while (owed > 0 && !held.isEmpty()) {
        Call call = held.remove();
        long remainingMs = remainingMs(call);
        Gate owner = gates.get(rangeOf(call));
        if (call.ended || remainingMs <= 0) {
          expire(call);
        } else if (owner != null && !owner.equals(this)) {
          owner.held.add(call);
        } else {
          owed--;
          new CallAttempt(call, this).start(remainingMs);
        }
      }
      releasing = false;
      if (owed > 0) {
        open();
      }
    }

    /** Ends calls whose time is up. */
    void sweep() {
      long now = scheduler.nanos();
      List<Call> leaving = new ArrayList<>();
      held.removeIf(call -> now - call.deadlineNanos >= 0 && leaving.add(call));
      leaving.forEach(this::expire);
      if (!open && sortedAt != router.timesLearned()) {
        sortedAt = router.timesLearned();
        passOnStrays();
      }
      if (open) {
        // The ramp must not stall behind a slow answer.
        release(1);
      }
      if (!open || !held.isEmpty()) {
        scheduler.after(Router.SWEEP_NANOS, this::sweep);
      }
    }

    /**
     * A split may have left a call in a range that is not moving. It need not wait for this one.
     */
    private void passOnStrays() {
      List<Call> strays = new ArrayList<>();
      held.removeIf(
          call -> rangeOf(call) != null && !range.equals(rangeOf(call)) && strays.add(call));
      for (Call call : strays) {
        RangeKey own = requireNonNull(rangeOf(call));
        Gate owner = gates.get(own);
        if (owner == null) {
          Gate probing = newGate(own, refusal);
          scheduler.after(0, () -> probing.release(1));
          owner = probing;
        }
        owner.held.add(call);
      }
    }

    private void expire(Call call) {
      call.turnedAway(refusal);
      call.giveUp();
    }
  }
}
