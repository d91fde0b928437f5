package io.tallyhall.node.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.fairness.FairQueue;
import io.tallyhall.api.fairness.FairShares;
import io.tallyhall.routing.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where one I/O thread's HTTP calls wait before they are forwarded. It is the queue that a binary
 * caller has in its client: only as many calls go on as are answered in time, workspaces take
 * turns, and a call gives up its place once it would not be heard. See journal/retry-storm.md.
 */
public final class HttpIntake {
  /** The timeout of a call whose caller names none. */
  public static final int UNNAMED = 0;

  /** A patient call that has found no room for this long is refused. */
  private static final long LONGEST_WAIT_NANOS = MILLISECONDS.toNanos(1_000);

  /** As long as a node may take to answer. */
  private static final long LONGEST_HOLD_NANOS = MILLISECONDS.toNanos(2_000);

  /** A caller with such a timeout hears what a node answers, since no queue here is longer. */
  private static final int PATIENT_MS = 1_000;

  /** A shorter timeout cannot be met under load. */
  private static final int LEAST_TIMEOUT_MS = 100;

  /** An impatient call may wait for this part of its timeout, in its socket and here. */
  private static final double WAITING_SHARE = 0.2;

  /** Of the timeout, between the returns of callers that are told to pause. */
  private static final double RETURN_SHARE = 0.3;

  /** One large batch follows the last when that is nearly done. Many small ones cost far more. */
  private static final int BOUND_PER_OVERLAP = 3;

  // In an interval.
  private static final int LEAST_HELD_STARTS = 2;
  private static final int CALLS_PER_HELD_START = 4;

  private static final long SWEEP_NANOS = MILLISECONDS.toNanos(10);
  private static final long TIMEOUT_REMEMBERED_NANOS = MILLISECONDS.toNanos(1_000);
  private static final long CROWDED_NANOS = MILLISECONDS.toNanos(300);
  private static final int COUNTER_BITS = 12;

  /**
   * What is known of a request's time.
   *
   * @param timeoutMs as its caller has named it, or {@link #UNNAMED}
   * @param unreadNanos how long it has lain in its socket, or 0 if that was not asked
   * @param hasTurn {@link #givesTurn} has let all its calls in
   */
  public record Arrival(int timeoutMs, long unreadNanos, boolean hasTurn) {
    public static final Arrival PLAIN = new Arrival(UNNAMED, 0, false);
    public static final Arrival PATIENT = new Arrival(PATIENT_MS, 0, false);

    /** Whether it has lain unread for so long that even its resend has timed out. */
    public boolean isStale() {
      return timeoutMs != UNNAMED && unreadNanos > 2 * timeoutNanos(timeoutMs);
    }
  }

  /** Exactly one of {@link #start} and {@link #refuse} is called. */
  public abstract static class Call {
    protected final Request request;
    private final Arrival arrival;
    private long cameNanos;
    private long startedNanos;
    private long turn;
    private int beside;
    private boolean isImpatient;
    private Admission.@Nullable Place place;

    protected Call(Request request, Arrival arrival) {
      this.request = request;
      this.arrival = arrival;
    }

    /** False once its caller has hung up. */
    protected abstract boolean isAwaited();

    /**
     * It is to be forwarded, and {@link HttpIntake#ended} called with its answer.
     *
     * @param patienceMs after how long its caller may hang up and resend it, or else 0
     */
    protected abstract void start(long waitedMs, int patienceMs);

    protected abstract void refuse();

    private boolean namesNoTimeout() {
      return arrival.timeoutMs == UNNAMED;
    }
  }

  private final Admission admission;
  private final Scheduler thread;
  private final BooleanSupplier isFull;
  private final IntakeBound bound = new IntakeBound();
  private final UnnamedTimeouts unnamed;
  private final FairShares underWay = new FairShares(COUNTER_BITS);
  private final List<Call> expired = new ArrayList<>();
  private final FairQueue<Call> patient = new FairQueue<>(expired::add);

  /** The newest go first. Behind a standing queue, the oldest would all have no time to spare. */
  private final FairQueue<Call> impatient = new FairQueue<>(expired::add);

  /**
   * Calls that are probably given up. A caller that names no timeout would answer a refusal with
   * its next request, so it is kept waiting, and gets only room that no other call wants.
   */
  private final ArrayDeque<Call> held = new ArrayDeque<>();

  private boolean sweepIsDue;
  private boolean startsAreDue;
  private boolean wasFull;
  private int heldToStart;
  private long intervalNanos;
  private long crowdedUntilNanos;
  private long lastReturnNanos;
  private long decidedNanos;
  private long decidedAnewNanos;
  private int shortestTimeoutMs;
  private long shortestUntilNanos;

  /** {@code isFull} tells whether this thread, or the leaders that it calls, could do no more. */
  public HttpIntake(Admission admission, Scheduler thread, BooleanSupplier isFull) {
    this.admission = admission;
    this.thread = thread;
    this.isFull = isFull;
    intervalNanos = thread.nanos();
    crowdedUntilNanos = intervalNanos;
    lastReturnNanos = intervalNanos;
    decidedNanos = intervalNanos;
    decidedAnewNanos = intervalNanos;
    shortestUntilNanos = intervalNanos;
    unnamed = new UnnamedTimeouts(intervalNanos);
  }

  /** Whether such a caller's calls are of use only if they are answered soon. */
  public boolean isImpatient(int timeoutMs) {
    return timeoutMs == UNNAMED ? unnamed.areShort(thread.nanos()) : timeoutMs < PATIENT_MS;
  }

  /**
   * How many calls a request should have at most, or 0 unless this thread both decides calls and
   * turns calls away.
   */
  public int callsInATurn() {
    long now = thread.nanos();
    return isCrowded(now) && now - decidedNanos < LONGEST_WAIT_NANOS ? bound.calls() : 0;
  }

  /** For a request of an impatient caller that would rather pause than have it wait. */
  public boolean givesTurn(int timeoutMs, Supplier<String> workspace) {
    long now = thread.nanos();
    noteTimeout(timeoutMs, now);
    adapt(now);
    int room =
        wasFull && bound.isQuickWay(timeoutNanos(timeoutMs))
            ? bound.calls() / BOUND_PER_OVERLAP
            : bound.calls();
    return underWay.total() < room
        || underWay.admits(turnOf(workspace.get().hashCode(), true), room);
  }

  /** For a request that got no turn. Callers come back one by one, however many they are. */
  public long pauseMs(int timeoutMs) {
    long now = thread.nanos();
    crowdedUntilNanos = now + CROWDED_NANOS;
    long aheadNanos = Math.max(0, lastReturnNanos - now);
    long pauseNanos =
        (aheadNanos < LONGEST_WAIT_NANOS ? aheadNanos : LONGEST_WAIT_NANOS / 2)
            + (long) (RETURN_SHARE * timeoutNanos(timeoutMs));
    lastReturnNanos = now + pauseNanos;
    return NANOSECONDS.toMillis(pauseNanos);
  }

  /** Whether callers that name no timeout want more than this thread can answer in time. */
  public boolean isFullOfUnnamed() {
    return wasFull && isImpatient(UNNAMED);
  }

  public int underWay() {
    return underWay.total();
  }

  public void offer(Call call) {
    long now = thread.nanos();
    Arrival arrival = call.arrival;
    call.cameNanos = now;
    call.isImpatient = call.request instanceof Request.Decide && isImpatient(arrival.timeoutMs);
    call.turn = turnOf(Admission.hashOf(call.request), call.isImpatient);
    if (call.isImpatient) {
      noteTimeout(arrival.timeoutMs, now);
    }
    adapt(now);
    long mayWaitNanos = (long) (WAITING_SHARE * timeoutNanos(arrival.timeoutMs));
    // A full thread's queue is in its sockets, and only fewer connections shorten it.
    boolean isOneTooMany =
        wasFull
            && call.namesNoTimeout()
            && arrival.unreadNanos > timeoutNanos(UNNAMED) / 2
            && !underWay.hasLittle(call.turn);
    FairQueue<Call> queue = call.isImpatient ? impatient : patient;
    if ((arrival.hasTurn || !queue.holds(call.turn)) && !isOneTooMany && mayStart(call)) {
      start(call, now);
      return;
    }
    boolean settles = call.request.settles();
    if (call.isImpatient) {
      long sentNanos = now - arrival.unreadNanos;
      long rank = -sentNanos - (settles ? mayWaitNanos : 0);
      queue.addResend(call, call.turn, rank, sentNanos + mayWaitNanos);
    } else {
      queue.add(call, call.turn, settles, now, now + LONGEST_WAIT_NANOS);
    }
    sweepLater();
  }

  public void ended(Call call, Answer answer) {
    if (call.place != null) {
      call.place.leave();
    }
    if (call.request instanceof Request.Decide) {
      long now = thread.nanos();
      long timeoutNanos = timeoutNanos(call.arrival.timeoutMs);
      underWay.leave(call.turn, 1);
      if (!(answer instanceof Answer.Retry)) {
        noteTrip(call, answer, now);
      }
      if (call.namesNoTimeout()) {
        unnamed.ended(answer.replayed() || !call.isAwaited(), now - call.cameNanos > timeoutNanos);
      }
    }
    if (!startsAreDue && anyWaits()) {
      // After the other answers of this round, so that the calls leave together.
      startsAreDue = true;
      thread.after(0, this::startWaiting);
    }
  }

  /** A replay needs no disk, so it counts only while nothing else is answered. */
  private void noteTrip(Call call, Answer decision, long now) {
    decidedNanos = now;
    decidedAnewNanos = decision.replayed() ? decidedAnewNanos : now;
    if (!decision.replayed() || now - decidedAnewNanos > CROWDED_NANOS) {
      long mostNanos = timeoutNanos(call.arrival.timeoutMs) / 2;
      long unreadNanos = Math.min(call.arrival.unreadNanos, mostNanos);
      bound.decided(unreadNanos + now - call.startedNanos, call.beside);
    }
  }

  /** The patient calls of a workspace have a turn of their own, and cannot starve the others. */
  private static long turnOf(int workspace, boolean isImpatient) {
    return 2L * workspace + (isImpatient ? 1 : 0);
  }

  private boolean isCrowded(long now) {
    return now - crowdedUntilNanos < 0;
  }

  private void noteTimeout(int timeoutMs, long now) {
    if (timeoutMs <= shortestTimeoutMs || now - shortestUntilNanos >= 0) {
      shortestTimeoutMs = timeoutMs;
      shortestUntilNanos = now + TIMEOUT_REMEMBERED_NANOS;
    }
  }

  private void adapt(long now) {
    if (now - intervalNanos < Admission.INTERVAL_NANOS) {
      return;
    }
    intervalNanos = now;
    boolean anyIsImpatient = now - shortestUntilNanos < 0;
    wasFull = (anyIsImpatient || unnamed.manyAreUnheard(now)) && isFull.getAsBoolean();
    unnamed.adapt(now, wasFull);
    bound.adapt(anyIsImpatient ? timeoutNanos(shortestTimeoutMs) : 0, isCrowded(now), wasFull);
    bound.underWay(underWay.total());
    // Each brings its connection back, so a full thread takes only a few.
    heldToStart =
        !wasFull || !anyIsImpatient
            ? held.size()
            : bound.isSlow() ? 0 : LEAST_HELD_STARTS + underWay.total() / CALLS_PER_HELD_START;
    // Their requests have given their memory back.
    held.removeIf(call -> !call.isAwaited() && expired.add(call));
    expired.addAll(patient.takeIf(call -> !call.isAwaited()));
  }

  private boolean mayStart(Call call) {
    return admission.mayForward(call.request)
        && (call.arrival.hasTurn
            || !(call.request instanceof Request.Decide)
            || underWay.admits(call.turn, bound.calls()));
  }

  private void start(Call call, long now) {
    call.place = admission.forward(call.request);
    call.startedNanos = now;
    if (call.request instanceof Request.Decide) {
      underWay.enter(call.turn, 1);
      bound.underWay(underWay.total());
      call.beside = bound.used();
    }
    boolean mayHangUp = call.isImpatient && call.namesNoTimeout();
    call.start(NANOSECONDS.toMillis(now - call.cameNanos), mayHangUp ? LEAST_TIMEOUT_MS : 0);
  }

  private void startWaiting() {
    startsAreDue = false;
    long now = thread.nanos();
    impatient.expire(now);
    for (boolean goesOn = true; goesOn; ) {
      goesOn = startNext(impatient, now);
      goesOn |= startNext(patient, now);
    }
    long holdNanos = wasFull ? LONGEST_HOLD_NANOS : LONGEST_WAIT_NANOS;
    while (!held.isEmpty() && now - held.getFirst().cameNanos >= holdNanos) {
      held.removeFirst().refuse();
    }
    endExpired(now);
    while (heldToStart > 0 && !held.isEmpty() && hasRoomToSpare(held.getLast(), now)) {
      heldToStart--;
      start(held.removeLast(), now);
    }
  }

  private boolean startNext(FairQueue<Call> queue, long now) {
    Call next = queue.poll(now, this::mayStart);
    if (next != null) {
      start(next, now);
    }
    return next != null;
  }

  private boolean hasRoomToSpare(Call call, long now) {
    return underWay.total() < bound.calls()
        && now - call.cameNanos < LONGEST_WAIT_NANOS
        && mayStart(call);
  }

  private void endExpired(long now) {
    if (expired.isEmpty()) {
      return;
    }
    crowdedUntilNanos = now + CROWDED_NANOS;
    // A refusal may let its connection's next request come here.
    List<Call> ending = List.copyOf(expired);
    expired.clear();
    for (Call call : ending) {
      if (call.isImpatient && call.namesNoTimeout() && call.isAwaited()) {
        held.add(call);
      } else {
        if (call.namesNoTimeout() && !call.isAwaited()) {
          unnamed.ended(true, true);
        }
        call.refuse();
      }
    }
  }

  private boolean anyWaits() {
    return !(patient.isEmpty() && impatient.isEmpty() && held.isEmpty() && expired.isEmpty());
  }

  private void sweepLater() {
    if (!sweepIsDue) {
      sweepIsDue = true;
      thread.after(SWEEP_NANOS, this::sweep);
    }
  }

  private void sweep() {
    sweepIsDue = false;
    adapt(thread.nanos());
    startWaiting();
    if (anyWaits()) {
      sweepLater();
    }
  }

  private static long timeoutNanos(int timeoutMs) {
    return MILLISECONDS.toNanos(Math.max(LEAST_TIMEOUT_MS, timeoutMs));
  }
}
