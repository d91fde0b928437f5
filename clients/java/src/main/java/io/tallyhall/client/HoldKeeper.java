package io.tallyhall.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The life of a scoped reservation's hold: reserve, extend, settle. It runs beside the work, on
 * futures that the caller never sees and so cannot cancel.
 */
final class HoldKeeper {
  static final long GRACE_MS = 2_000;
  private static final long RESEND_PAUSE_MS = 1_000;
  private static final long RESEND_MS = 3_600_000;

  final Request.Decide reserve;
  final CompletableFuture<Decision> reserved = new CompletableFuture<>();
  final AtomicLong expiresAtMs = new AtomicLong();
  volatile Answer.@Nullable Usage usage;
  volatile @Nullable Decision settlement;

  private final TallyhallClient client;
  private final boolean withUsage;
  private final Map<String, Long> used = new HashMap<>();
  private final CompletableFuture<Void> timeToSettle = new CompletableFuture<>();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();

  /** The work is billed, or that has taken longer than one timeout. */
  private final CompletableFuture<Void> reported = new CompletableFuture<>();

  private volatile CompletableFuture<Void> timer = new CompletableFuture<>();
  private volatile Amounts billed = Amounts.NONE;
  private volatile boolean closing;
  private boolean ended;
  private boolean succeeded;

  HoldKeeper(TallyhallClient client, Request.Decide reserve, boolean withUsage) {
    this.client = client;
    this.reserve = reserve;
    this.withUsage = withUsage;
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
        .thenCompose(decision -> isOpen(decision) ? hold(decision, sentMs) : done())
        .whenComplete((nothing, failure) -> stopped.complete(null));
  }

  synchronized void use(String meter, long amount) {
    if (ended) {
      throw new IllegalStateException("the reservation is already settled");
    }
    if (!reserve.amounts().toMap().containsKey(meter)) {
      throw new InvalidRequestException(meter + " was not reserved");
    }
    Rules.checkAmount("amount", amount);
    long total = used.getOrDefault(meter, 0L) + amount;
    Rules.checkAmount("the total used", total);
    used.put(meter, total);
  }

  /** The work is over. Only the first call counts; all end when there is a {@link #settlement}. */
  CompletableFuture<Void> end(boolean success) {
    synchronized (this) {
      if (ended) {
        return reported;
      }
      ended = true;
      succeeded = success;
    }
    settleNow();
    var unused =
        stopped
            .thenCompose(nothing -> recordRest())
            .whenComplete((nothing, failure) -> reported.complete(null));
    return reported;
  }

  /** Settles for what has been used so far, even if the work goes on. */
  void settleNow() {
    timeToSettle.complete(null);
  }

  /** Gives the work a moment to end, then settles, and resends for no more than one timeout. */
  void close() {
    closing = true;
    var unused = timeToSettle.completeOnTimeout(null, GRACE_MS, MILLISECONDS);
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
    return timeToSettle.thenCompose(nothing -> settle());
  }

  private void extendAt(long dueMs) {
    if (!timeToSettle.isDone()) {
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

  /** Empty if the hold is to be released. */
  private synchronized Amounts due() {
    if (used.isEmpty()) {
      return succeeded ? reserve.amounts() : Amounts.NONE;
    }
    Map<String, Long> amounts = reserve.amounts().toMap();
    amounts.replaceAll((meter, held) -> used.getOrDefault(meter, 0L));
    return Amounts.of(amounts);
  }

  private CompletableFuture<Void> settle() {
    timer.cancel(false);
    Amounts due = due();
    billed = due;
    Request.Decide request =
        due.isEmpty()
            ? Request.Decide.release(reserve.workspace(), reserve.key())
            : Request.Decide.commit(reserve.workspace(), reserve.key(), due);
    return bill(client, request)
        .thenCompose(
            decision ->
                decision.status() == Status.EXPIRED ? record(client, reserve.key(), due) : done());
  }

  /** Bills the work that went on after its hold had been settled. */
  private CompletableFuture<Void> recordRest() {
    Decision settled = settlement;
    Map<String, Long> rest = due().toMap();
    rest.replaceAll((meter, due) -> due - billed.get(meter));
    if (settled == null || !isBilled(settled) || rest.values().stream().allMatch(n -> n == 0)) {
      return done();
    }
    return client.keepEvenIfClosed(this, open -> record(open, settled.key(), Amounts.of(rest)));
  }

  private CompletableFuture<Void> record(TallyhallClient via, String afterKey, Amounts amounts) {
    String key = Reservation.recordKey(afterKey);
    return bill(via, Request.Decide.record(reserve.workspace(), key, amounts))
        .thenCompose(decision -> done());
  }

  /** The scope waits for one timeout. The request is resent for longer, behind its back. */
  private CompletableFuture<Decision> bill(TallyhallClient via, Request.Decide request) {
    Request.Decide stamped = request.firstSentAt(System.currentTimeMillis());
    return via.decideForHold(stamped, withUsage)
        .thenCompose(
            first -> {
              if (!(first.answer() instanceof Answer.Retry retry)) {
                return completedFuture(settled(first));
              }
              String message =
                  "the settlement is resent for an hour or until the client closes: "
                      + retry.message();
              Answer unknown = new Answer.Retry(Status.UNKNOWN, message, 0, null);
              settlement = new Decision(first.key(), unknown, null);
              reported.complete(null);
              return resend(via, stamped, first, nowMs() + RESEND_MS)
                  .thenApply(last -> isBilled(last) ? settled(last) : last);
            });
  }

  private Decision settled(Decision decision) {
    usage = decision.usage();
    settlement = decision;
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
