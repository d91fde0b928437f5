package io.tallyhall.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The life of a scoped reservation's hold: reserve, extend, settle. It runs beside the work, on
 * futures that the caller never sees and so cannot cancel. It rests whenever nothing is left to
 * bill, so that abandoned work can be collected.
 */
final class HoldKeeper {
  static final long GRACE_MS = 2_000;

  /** Work that has counted and is then silent for this long, and a time to live, is abandoned. */
  static final long MIN_IDLE_MS = 60_000;

  private static final System.Logger LOG = System.getLogger("tallyhall");
  private static final long RESEND_PAUSE_MS = 1_000;
  private static final long RESEND_MS = 3_600_000;

  final Request.Decide reserve;
  final CompletableFuture<Decision> reserved = new CompletableFuture<>();
  final AtomicLong expiresAtMs = new AtomicLong();
  volatile Answer.@Nullable Usage usage;
  volatile @Nullable Decision settlement;

  private final TallyhallClient client;
  private final boolean withUsage;
  private final long patienceMs;
  private final WorkTally tally;
  private final List<Request.Decide> givenUpByClosing = new ArrayList<>();

  /** The next bill is due: the work has ended or is abandoned, or the client closes. */
  private volatile CompletableFuture<Void> timeToBill = new CompletableFuture<>();

  /** The work is billed, or that has taken longer than one timeout. */
  private volatile CompletableFuture<Void> reported = new CompletableFuture<>();

  /** Each record's key is derived from the key before it. */
  private volatile String lastKey;

  private volatile CompletableFuture<Void> timer = new CompletableFuture<>();
  private volatile boolean settling;
  private volatile boolean closing;
  private Request.@Nullable Decide underWay;
  private long idleAtMs = Long.MIN_VALUE;
  private boolean resting;
  private boolean hasGivenUp;

  HoldKeeper(TallyhallClient client, Request.Decide reserve, boolean withUsage, long minIdleMs) {
    this.client = client;
    this.reserve = reserve;
    this.withUsage = withUsage;
    this.patienceMs = Math.max(reserve.ttlMs(), minIdleMs);
    this.tally = new WorkTally(reserve.amounts());
    this.lastKey = reserve.key();
  }

  /** A replayed reservation is {@code allowed} even when its hold is long gone. */
  static boolean isOpen(Decision decision) {
    return decision.answer() instanceof Answer.Allowed allowed
        && allowed.hold() != null
        && allowed.hold().state() == HoldState.OPEN;
  }

  static boolean isBilled(Decision decision) {
    return decision.status() == Status.COMMITTED || decision.status() == Status.RELEASED;
  }

  /**
   * Ends when the hold is settled or given up on.
   *
   * @param pursues whether a reserve that ends {@code unknown} is followed up, and its hold
   *     released
   */
  CompletableFuture<Void> keep(boolean pursues) {
    long sentMs = nowMs();
    return client
        .reserveForHold(reserve, withUsage)
        .thenCompose(
            decision -> {
              usage = decision.usage();
              if (decision.answer() instanceof Answer.Allowed allowed && allowed.hold() != null) {
                expiresAtMs.set(allowed.hold().expiresAtMs());
              }
              reserved.complete(decision);
              return decision.status() == Status.UNKNOWN && pursues
                  ? resend(client, reserve.asFinishOnly(), decision, nowMs() + reserve.ttlMs())
                  : completedFuture(decision);
            })
        .thenCompose(decision -> isOpen(decision) ? hold(decision, sentMs) : billAnyRest(client))
        .whenComplete((nothing, failure) -> wakeAfter(failure));
  }

  void use(String meter, long amount) {
    synchronized (this) {
      tally.use(meter, amount);
      stillWorking(0);
    }
    resume();
  }

  /** The work is not abandoned, nor will it be within that time. */
  synchronized void stillWorking(long forMs) {
    idleAtMs = Math.max(idleAtMs, nowMs() + Math.max(forMs, patienceMs));
  }

  /** The work is over. Only the first call counts; all end when there is a {@link #settlement}. */
  CompletableFuture<Void> end(boolean success) {
    synchronized (this) {
      tally.end(success);
    }
    settleNow();
    resume();
    return reported;
  }

  /** Settles for what has been used so far, even if the work goes on. */
  void settleNow() {
    timeToBill.complete(null);
  }

  /** Gives the work a moment to end, then settles, and resends for no more than one timeout. */
  synchronized void close() {
    closing = true;
    var unused = timeToBill.completeOnTimeout(null, GRACE_MS, MILLISECONDS);
  }

  /** What closing made it give up on, and the bill that it is still sending. */
  synchronized List<Request.Decide> unbilled() {
    List<Request.Decide> bills = new ArrayList<>(givenUpByClosing);
    if (underWay != null) {
      bills.add(underWay);
    }
    return bills;
  }

  void extended(Decision decision) {
    if (decision.answer() instanceof Answer.Extended extended) {
      expiresAtMs.accumulateAndGet(extended.expiresAtMs(), Math::max);
    }
  }

  private CompletableFuture<Void> hold(Decision decision, long sentMs) {
    // A hold that was resumed may be about to expire.
    boolean resumed = ((Answer.Allowed) decision.answer()).replayed();
    extendAt(resumed ? sentMs : sentMs + reserve.ttlMs() / 3);
    watchForSilence(timeToBill);
    return timeToBill.thenCompose(nothing -> settle()).thenCompose(nothing -> billAnyRest(client));
  }

  /** Completes {@code due} if the work falls silent first. */
  private void watchForSilence(CompletableFuture<Void> due) {
    long leftMs;
    synchronized (this) {
      leftMs = tally.hasCounted() ? idleAtMs - nowMs() : patienceMs;
    }
    if (leftMs <= 0) {
      due.complete(null);
    } else if (!due.isDone()) {
      CompletableFuture<Void> look = after(leftMs);
      var unused = look.thenRun(() -> watchForSilence(due));
      var unusedToo = due.thenRun(() -> look.cancel(false));
    }
  }

  private void extendAt(long dueMs) {
    if (!settling) {
      timer = after(dueMs - nowMs());
      var unused = timer.thenRun(this::extend);
    }
  }

  private void extend() {
    long sentMs = nowMs();
    Request.Decide extend =
        Request.Decide.extend(reserve.workspace(), reserve.key(), reserve.ttlMs());
    var unused =
        client
            .decideForHold(extend, false)
            .thenAccept(
                decision -> {
                  extended(decision);
                  if (decision.status() == Status.EXTENDED || isUndecided(decision)) {
                    extendAt(sentMs + reserve.ttlMs() / 3);
                  }
                });
  }

  private CompletableFuture<Void> settle() {
    settling = true;
    timer.cancel(false);
    Amounts due = takeRest();
    Request.Decide request =
        due.isEmpty()
            ? Request.Decide.release(reserve.workspace(), reserve.key())
            : Request.Decide.commit(reserve.workspace(), reserve.key(), due);
    return bill(client, request)
        .thenCompose(
            decision -> {
              if (decision.status() == Status.EXPIRED) {
                return record(client, due);
              } else if (!isBilled(decision)) {
                // Whoever makes this commit later may need its record key.
                lastKey = Reservation.recordKey(reserve.key());
              }
              return done();
            });
  }

  private synchronized Amounts takeRest() {
    return tally.takeRest();
  }

  /** Once the client is closed, a further bill waits for the work's end. */
  private synchronized boolean beginsAnotherBill() {
    resting = !tally.hasRest() || (closing && !tally.hasEnded());
    if (!resting) {
      timeToBill = tally.hasEnded() ? done() : new CompletableFuture<>();
    }
    return !resting;
  }

  private void resume() {
    synchronized (this) {
      if (!resting || !beginsAnotherBill()) {
        return;
      }
      reported = new CompletableFuture<>();
    }
    var unused = client.keepEvenIfClosed(this, this::billRest);
  }

  private CompletableFuture<Void> billAnyRest(TallyhallClient via) {
    CompletableFuture<Void> finished;
    synchronized (this) {
      finished = beginsAnotherBill() ? null : reported;
    }
    if (finished == null) {
      return billRest(via);
    }
    finished.complete(null);
    return done();
  }

  /** Bills the work that went on after its hold had been settled. */
  private CompletableFuture<Void> billRest(TallyhallClient via) {
    watchForSilence(timeToBill);
    return timeToBill
        .thenCompose(nothing -> record(via, takeRest()))
        .thenCompose(nothing -> billAnyRest(via))
        .whenComplete((nothing, failure) -> wakeAfter(failure));
  }

  /** However the steps fail, the scope must not wait for good. */
  private void wakeAfter(@Nullable Throwable failure) {
    if (failure != null) {
      reported.complete(null);
    }
  }

  private CompletableFuture<Void> record(TallyhallClient via, Amounts amounts) {
    String key = Reservation.recordKey(lastKey);
    lastKey = key;
    return bill(via, Request.Decide.record(reserve.workspace(), key, amounts))
        .thenCompose(decision -> done());
  }

  /** The scope waits for one timeout. The request is resent for longer, behind its back. */
  private CompletableFuture<Decision> bill(TallyhallClient via, Request.Decide request) {
    Request.Decide stamped = request.firstSentAt(System.currentTimeMillis());
    synchronized (this) {
      underWay = WorkTally.hasWork(request.amounts()) ? stamped : null;
    }
    return via.decideForHold(stamped, withUsage)
        .thenCompose(
            first -> {
              if (!(first.answer() instanceof Answer.Retry retry)) {
                return completedFuture(report(first));
              }
              String message =
                  "the settlement is resent for an hour or until the client closes: "
                      + retry.message();
              Answer unknown = new Answer.Retry(Status.UNKNOWN, message, 0, null);
              report(new Decision(first.key(), unknown, null));
              reported.complete(null);
              return resend(via, stamped, first, nowMs() + RESEND_MS)
                  .thenApply(
                      last -> {
                        reported = new CompletableFuture<>();
                        return isBilled(last) ? report(last) : last;
                      });
            })
        .thenApply(this::concluded);
  }

  /** A later success must not hide an earlier failure. */
  private synchronized Decision report(Decision decision) {
    if (!hasGivenUp) {
      usage = decision.usage();
      settlement = decision;
    }
    return decision;
  }

  private synchronized Decision concluded(Decision decision) {
    Request.Decide bill = underWay;
    underWay = null;
    if (bill != null && !isBilled(decision) && decision.status() != Status.EXPIRED) {
      hasGivenUp = true;
      if (closing) {
        givenUpByClosing.add(bill);
      }
      String message = "gave up on work that may be unbilled: " + bill + ", after ";
      LOG.log(System.Logger.Level.ERROR, message + decision.answer());
    }
    return decision;
  }

  private CompletableFuture<Decision> resend(
      TallyhallClient via, Request.Decide request, Decision last, long deadlineMs) {
    if (!isUndecided(last) || closing || nowMs() >= deadlineMs) {
      return completedFuture(last);
    }
    return after(RESEND_PAUSE_MS)
        .thenCompose(nothing -> via.decideForHold(request, withUsage))
        .thenCompose(next -> resend(via, request, next, deadlineMs));
  }

  private static boolean isUndecided(Decision decision) {
    return decision.answer() instanceof Answer.Retry;
  }

  private static CompletableFuture<Void> after(long ms) {
    return new CompletableFuture<Void>().completeOnTimeout(null, Math.max(1, ms), MILLISECONDS);
  }

  private static CompletableFuture<Void> done() {
    return completedFuture(null);
  }

  private static long nowMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }
}
