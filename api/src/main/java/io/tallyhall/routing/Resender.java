package io.tallyhall.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tallyhall.api.Answer;
import io.tallyhall.api.CallNumber;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Repeats a request, unchanged, until it is decided or its time is up. */
public final class Resender {
  /** An attempt with no answer after this long is made again. */
  static final long ATTEMPT_TIMEOUT_MS = 2_000;

  /** Hears how a forwarded call ends. */
  public interface Listener {
    /**
     * @param resent another attempt of the call is in doubt, so it may be what this answer replays
     */
    void ended(Answer answer, boolean resent);

    /** Just before a call in doubt ends {@code unknown}: how a later attempt was refused. */
    default void refusedInDoubt(Answer refusal) {}

    /** False once its caller seems to have hung up. It may still read, and so gets its answer. */
    default boolean isAwaited() {
      return true;
    }

    /** Once this is false, no further attempt is made. */
    default boolean wantsResends() {
      return true;
    }
  }

  private final Router router;
  private final Scheduler scheduler;
  private final int maxCalls;
  private final Backoff backoff;
  private final Gates gates;
  private final FirstTries firstTries;
  private final Call.Counts counts = new Call.Counts();
  private final RandomGenerator random;

  /** 0 until a call needs one. */
  private long lastCallNumber;

  /**
   * @param maxCalls calls beyond this many, in flight or waiting, are answered {@code busy} at once
   */
  public Resender(Router router, Scheduler scheduler, RandomGenerator random, int maxCalls) {
    this.router = router;
    this.scheduler = scheduler;
    this.maxCalls = maxCalls;
    this.random = random;
    this.firstTries = new FirstTries(maxCalls);
    this.backoff = new Backoff(random);
    this.gates = new Gates(router, scheduler, backoff, this::start);
  }

  /** For a node, before its first call. A hold need not remember such numbers for long. */
  public void numberAsANode() {
    lastCallNumber = CallNumber.firstOfANode(random);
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
    long sinceMs = sinceMs(stamped, position);
    Listener noting =
        (answer, resent) -> {
          if (sinceMs != 0 && answer instanceof Answer.Retry) {
            firstTries.endedUndecided(position, sinceMs, scheduler.nanos());
          }
          done.accept(answer);
        };
    Call call = newCall(stamped, position, timeoutMs, noting);
    if (call != null) {
      call.sinceMs = sinceMs;
      dispatch(call, timeoutMs);
    }
  }

  private long sinceMs(Request request, Position position) {
    if (!(request instanceof Request.Decide call)) {
      return 0;
    }
    return firstTries.isEmpty()
        ? call.firstSentAtMs()
        : firstTries.sinceMs(position, call.firstSentAtMs(), scheduler.nanos());
  }

  /**
   * For a caller that sends the request again, with the same {@code first_sent_at}, whenever it
   * ends undecided. Its attempts are those of {@link Router#attempt}, so a charge that is still
   * queued at the timeout ends {@code unknown}, and may be decided before the resend comes.
   */
  public void sendRepeatable(
      Request.Decide request, Position position, long timeoutMs, Consumer<Answer> done) {
    begin(
        request,
        position,
        timeoutMs,
        (answer, resent) -> done.accept(answer),
        true,
        ATTEMPT_TIMEOUT_MS);
  }

  /** Someone else's request: this machine's clock has no say in its {@code first_sent_at}. */
  public void forward(Request request, Position position, long timeoutMs, Listener done) {
    begin(request, position, timeoutMs, done, false, ATTEMPT_TIMEOUT_MS);
  }

  /**
   * The same for a caller that may hang up after {@code patienceMs} and resend, unless that is 0.
   * Its attempts are those of {@link Router#attempt}, and are repeated while it {@link
   * Listener#isAwaited}.
   */
  public void forward(
      Request request, Position position, long timeoutMs, long patienceMs, Listener done) {
    boolean repeats = patienceMs > 0 && Joins.mayJoin(request);
    begin(request, position, timeoutMs, done, repeats, repeats ? patienceMs : ATTEMPT_TIMEOUT_MS);
  }

  private void begin(
      Request request,
      Position position,
      long timeoutMs,
      Listener done,
      boolean awaitsResend,
      long attemptMs) {
    Call call = newCall(request, position, timeoutMs, done);
    if (call != null) {
      call.awaitsResend = awaitsResend;
      call.attemptMs = attemptMs;
      dispatch(call, timeoutMs);
    }
  }

  /** Null if there is no room for it, which its listener has then heard. */
  private @Nullable Call newCall(
      Request request, Position position, long timeoutMs, Listener done) {
    if (counts.underWay >= maxCalls) {
      done.ended(tooManyCalls(maxCalls), false);
      return null;
    }
    long deadline = scheduler.nanos() + MILLISECONDS.toNanos(timeoutMs);
    return new Call(numbered(request), position, deadline, done, counts);
  }

  /** An extension needs no number, since all its attempts here count from one time. */
  private Request numbered(Request request) {
    if (request instanceof Request.Decide call
        && call.op() == Op.REPORT
        && call.number() == 0
        && !call.isFinal()) {
      lastCallNumber = lastCallNumber == 0 ? CallNumber.first(random) : lastCallNumber + 1;
      return call.numbered(lastCallNumber);
    }
    return request;
  }

  /**
   * Resends a charge or reservation finish-only, after a call that ended {@code unknown}. It takes
   * that call's place, so it is never refused for want of room, and it starts out in doubt.
   */
  public void finish(Request.Decide request, long timeoutMs, Consumer<Answer> done) {
    long deadline = scheduler.nanos() + MILLISECONDS.toNanos(timeoutMs);
    Call call =
        new Call(
            request.asFinishOnly(),
            request.position(),
            deadline,
            (answer, resent) -> done.accept(answer),
            counts);
    call.beginInDoubt();
    dispatch(call, timeoutMs);
  }

  /** How many attempts were made after their call's first. */
  public long resends() {
    return counts.resends;
  }

  /** How many calls were refused, or held for a moving range, at least once. */
  public long callsTurnedAway() {
    return counts.turnedAway;
  }

  /** The answer to a call that there is no room for. */
  public static Answer tooManyCalls(int maxCalls) {
    return Router.busy("this client has " + maxCalls + " requests under way");
  }

  private void dispatch(Call call, long remainingMs) {
    if (call.hasEnded()) {
      return;
    }
    if (remainingMs <= 0) {
      call.giveUp();
    } else if (!gates.hold(call)) {
      start(call, null, remainingMs);
    }
  }

  private void start(Call call, Gates.@Nullable Gate from, long remainingMs) {
    call.attemptBegan();
    CallAttempt attempt = new CallAttempt(call, from, remainingMs);
    if (call.request instanceof Request.LimitChange change && change.ticket() == 0) {
      Request take = change.ticketRequest();
      route(take, call, remainingMs, new TicketWait(call, change, scheduler, attempt));
    } else if (call.request instanceof Request.Decide extend
        && extend.op() == Op.EXTEND
        && !call.hasReadTime) {
      route(extend.askingTime(), call, remainingMs, new TimeWait(call, scheduler, attempt));
    } else {
      attempt.send(call.request, remainingMs);
    }
  }

  private void route(Request request, Call call, long remainingMs, AttemptListener listener) {
    long timeoutMs = Math.min(remainingMs, call.attemptMs);
    if (call.awaitsResend) {
      router.attempt(request, call.position, timeoutMs, listener);
    } else {
      router.attemptForCall(request, call.position, timeoutMs, call.sinceMs, listener);
    }
  }

  private void resend(Call call, Answer.Retry retry) {
    if (call.seemsAbandoned()) {
      call.turnedAway(retry);
      call.giveUp();
      return;
    } else if (retry.status() == Status.UNKNOWN) {
      dispatchAfter(call, call.resentInDoubt ? backoff.pauseNanos(retry, call.pauses++) : 0);
      call.resentInDoubt = true;
      return;
    }
    call.turnedAway(retry);
    if (retry.status() == Status.MOVING && gates.holdAfter(call, retry)) {
      return;
    }
    long waitMs = retry.retryAfterMs();
    // Only a caller that took its own ticket can take another.
    if ((call.request instanceof Request.LimitChange change && change.ticket() != 0)
        || (waitMs >= Refusals.LONG_WAIT_MS && waitMs > remainingMs(call) && !call.inDoubt())) {
      call.giveUp();
    } else {
      dispatchAfter(call, backoff.pauseNanos(retry, call.pauses++));
    }
  }

  private void dispatchAfter(Call call, long delayNanos) {
    byTheDeadline(call, delayNanos, () -> dispatch(call, remainingMs(call)));
  }

  private void byTheDeadline(Call call, long delayNanos, Runnable task) {
    scheduler.after(Math.min(delayNanos, call.deadlineNanos - scheduler.nanos()), task);
  }

  private long remainingMs(Call call) {
    return call.remainingMs(scheduler.nanos());
  }

  /** One attempt of a call. An overdue one is replaced, but its decision still counts. */
  private final class CallAttempt implements AttemptListener, TicketWait.Sender {
    private final Call call;
    private Gates.@Nullable Gate from;
    private final long remainingAtStartMs;
    private boolean replaced;

    CallAttempt(Call call, Gates.@Nullable Gate from, long remainingMs) {
      this.call = call;
      this.from = from;
      this.remainingAtStartMs = remainingMs;
    }

    @Override
    public void send(Request request, long remainingMs) {
      call.awaitAnswer();
      route(request, call, remainingMs, this);
    }

    @Override
    public void overdue() {
      Answer overdue = Router.unknown("the answer is overdue");
      if (!call.seemsAbandoned()) {
        goOnAfter(overdue);
        replaced = true;
      } else {
        // It keeps only the room that no other attempt wants.
        byTheDeadline(call, Long.MAX_VALUE, call::giveUp);
        tellTheGate(overdue);
      }
    }

    @Override
    public void answered(Answer answer) {
      call.answered(answer);
      awaitTheOthersIfRejected();
      goOnAfter(answer);
    }

    /** Resends then go straight there, and wait at that range's gate. */
    @Override
    public void sentOn(Request request, Position position) {
      call.request = request;
      call.position = position;
    }

    @Override
    public void endUnsent(Answer why) {
      call.heard(why);
      awaitTheOthersIfRejected();
      goOnAfter(why);
    }

    private void goOnAfter(Answer answer) {
      if (!call.hasEnded() && !call.isRejected() && !replaced) {
        resend(call, (Answer.Retry) answer);
      }
      tellTheGate(answer);
    }

    private void tellTheGate(Answer answer) {
      Gates.Gate gate = from;
      from = null;
      if (gate != null) {
        gate.heard(answer);
      }
    }

    /**
     * A node serves a key's attempts in turn, so the next answer is overdue once it has had a
     * timeout more than this one took. It may be lost for good, and the deadline a minute away.
     */
    private void awaitTheOthersIfRejected() {
      if (call.hasEnded() || !call.isRejected()) {
        return;
      }
      long tookMs = remainingAtStartMs - remainingMs(call);
      call.waits++;
      byTheDeadline(
          call,
          MILLISECONDS.toNanos(tookMs + ATTEMPT_TIMEOUT_MS),
          () -> {
            if (--call.waits == 0) {
              call.giveUp();
            }
          });
    }
  }
}
