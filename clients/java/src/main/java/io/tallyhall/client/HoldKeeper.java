package io.tallyhall.client;

import static io.tallyhall.client.Delays.after;
import static io.tallyhall.client.Delays.nowMs;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Op;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reserves a scope's hold and bills its work, while a {@link HoldExtender} keeps the hold open. It
 * runs beside the work, on futures that the caller never sees and so cannot cancel. It rests
 * whenever nothing is left to bill, so that abandoned work can be collected.
 */
final class HoldKeeper {
  static final long GRACE_MS = 2_000;

  /** Work that has counted and is then silent for this long, or a time to live, is abandoned. */
  static final long MIN_IDLE_MS = 60_000;

  private static final long RESEND_PAUSE_MS = 1_000;
  private static final long RESEND_MS = 3_600_000;

  final Request.Decide reserve;
  final CompletableFuture<Decision> reserved = new CompletableFuture<>();
  final CompletableFuture<Void> workEnded = new CompletableFuture<>();
  final HoldExtender extender;
  final ScopeLog log;
  volatile Answer.@Nullable Usage usage;
  volatile @Nullable Decision settlement;

  private final TallyhallClient client;
  private final boolean ownerGiven;
  private final boolean withUsage;
  private final long patienceMs;
  private final WorkTally tally;
  private final RecordKeys keys;
  private final List<Request.Decide> givenUpByClosing = new ArrayList<>();

  /** Who waits in {@link #billNow} for the next bill, and who for the one under way. */
  private final List<CompletableFuture<Void>> awaitNextBill = new ArrayList<>();

  private final List<CompletableFuture<Void>> awaitThisBill = new ArrayList<>();

  /** The next bill is due: the work has ended or is abandoned, or the client closes. */
  private volatile CompletableFuture<Void> timeToBill = new CompletableFuture<>();

  /** The work is billed, or that has taken longer than one timeout. */
  private volatile CompletableFuture<Void> reported = new CompletableFuture<>();

  private volatile boolean closing;
  private volatile boolean leavesHoldOpen;
  private Request.@Nullable Decide ownBill;
  private Request.@Nullable Decide underWay;
  private long idleAtMs = Long.MIN_VALUE;
  private boolean resting;
  private boolean hasGivenUp;

  /**
   * A bill had no answer during the exit, which has no time to wait as long for each further one.
   */
  private volatile boolean onlyLogs;

  HoldKeeper(
      TallyhallClient client,
      Request.Decide reserve,
      boolean ownerGiven,
      boolean withUsage,
      long minIdleMs) {
    this.ownerGiven = ownerGiven;
    this.client = client;
    this.reserve = reserve;
    this.withUsage = withUsage;
    this.extender = new HoldExtender(client, reserve);
    this.log = new ScopeLog(reserve);
    this.patienceMs = Math.max(reserve.ttlMs(), minIdleMs);
    this.tally = new WorkTally(reserve.amounts());
    this.keys = new RecordKeys(reserve.key());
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
    ExitHook.UNSETTLED.add(this);
    return client
        .reserveForHold(reserve)
        .thenCompose(decision -> extender.confirm(decision, sentMs))
        .thenCompose(decision -> startExtending(decision, sentMs))
        .thenCompose(
            decision -> {
              usage = decision.usage();
              extender.noteExpiry(decision);
              if (decision.answer() instanceof Answer.Allowed allowed) {
                log.admitted(allowed.decidedAtMs());
              }
              reserved.complete(decision);
              return decision.status() == Status.UNKNOWN && pursues
                  ? resend(client, reserve.asFinishOnly(), decision, nowMs() + reserve.ttlMs())
                  : completedFuture(decision);
            })
        .thenCompose(decision -> isOpen(decision) ? hold() : billAnyRest(client))
        .whenComplete((nothing, failure) -> wakeAfter(failure));
  }

  void use(String meter, long amount) {
    synchronized (this) {
      tally.use(meter, amount);
      stillWorking(0);
      if (onlyLogs) {
        logRest();
        return;
      }
      if (resting && amount > 0) {
        ExitHook.UNSETTLED.add(this);
      }
    }
    if (amount == 0 || !ExitHook.billsEachUse()) {
      resume();
    } else if (client.mayBlock()) {
      KeptHolds.billNow(List.of(this));
    } else {
      var unused = billNow();
    }
  }

  /** The caller's next try, if it gave an owner, may already be working under the hold. */
  void cancelledBeforeTheWork() {
    leavesHoldOpen = ownerGiven;
  }

  boolean isOf(TallyhallClient owner) {
    return client.equals(owner);
  }

  long longestBillMs() {
    return client.longestBillMs();
  }

  /** The work is not abandoned, nor will it be within that time. */
  synchronized void stillWorking(long forMs) {
    idleAtMs = Math.max(idleAtMs, nowMs() + Math.max(forMs, patienceMs));
  }

  /** The work is over. Only the first call counts; all end when there is a {@link #settlement}. */
  CompletableFuture<Void> end(boolean success) {
    synchronized (this) {
      tally.end(success);
      if (onlyLogs) {
        logRest();
      }
    }
    workEnded.complete(null);
    settleNow();
    resume();
    return reported;
  }

  /** Settles for what has been used so far, even if the work goes on. */
  void settleNow() {
    timeToBill.complete(null);
  }

  /** From now on a bill is resent for one timeout, and waits for the work's end or for a call. */
  void close() {
    closing = true;
  }

  /** Closes it, and ends when all that is counted by now is billed or given up on. */
  CompletableFuture<Void> billNow() {
    CompletableFuture<Void> billed = new CompletableFuture<>();
    synchronized (this) {
      closing = true;
      if (resting && !tally.hasRest()) {
        return done();
      }
      awaitNextBill.add(billed);
    }
    settleNow();
    resume();
    return billed;
  }

  /** For when {@link #billNow} cannot be awaited any longer. */
  synchronized void logOwed() {
    if (onlyLogs || (underWay == null && !tally.hasRest())) {
      return;
    }
    if (underWay != null) {
      giveUp(underWay, "no answer in time");
    }
    stopBillingIfExiting();
    if (tally.hasRest()) {
      String key = keys.promiseForRest();
      giveUp(recordOf(key, tally.rest()), "no time to send it");
    }
  }

  boolean onlyLogs() {
    return onlyLogs;
  }

  private void stopBillingIfExiting() {
    if (ExitHook.billsEachUse()) {
      onlyLogs = true;
      logRest();
    }
  }

  private void logRest() {
    if (tally.hasRest()) {
      String key = keys.takeForUnsentRest();
      Request.Decide record = recordOf(key, tally.takeRest());
      log.sent(record);
      String cause = "an earlier bill had no answer, and the JVM is exiting";
      report(new Decision(key, new Answer.Retry(Status.UNKNOWN, cause, 0, null), null));
      hasGivenUp = true;
      giveUp(record, cause);
    }
  }

  /**
   * Later work gets its key now, beyond any that a call under way may take.
   *
   * @param isOver whether the caller has left the scope, so that its bill is about to be sent
   */
  synchronized List<String> logLines(boolean isOver) {
    if (ownBill == null && !isOver && !tally.hasEnded()) {
      return List.of();
    }
    ownBill();
    if (!onlyLogs) {
      String key = keys.promiseForRest();
      if (tally.hasRest()) {
        log.sent(recordOf(key, tally.rest()));
      }
    }
    return log.lines();
  }

  /** What closing made it give up on since the last call. */
  synchronized List<Request.Decide> unbilled() {
    List<Request.Decide> bills = List.copyOf(givenUpByClosing);
    givenUpByClosing.clear();
    return bills;
  }

  /** The read of usage may take a third of the time to live, and must not delay an extension. */
  private CompletableFuture<Decision> startExtending(Decision decision, long sentMs) {
    long longestReadMs = Long.MAX_VALUE;
    if (isOpen(decision)) {
      extender.start((Answer.Allowed) decision.answer(), sentMs);
      longestReadMs = reserve.ttlMs() / 3;
    }
    return withUsage
        ? client.addUsage(reserve.workspace(), decision, longestReadMs)
        : completedFuture(decision);
  }

  private CompletableFuture<Void> hold() {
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

  private CompletableFuture<Void> settle() {
    extender.stop();
    if (leavesHoldOpen) {
      takeRest();
      return done();
    }
    return bill(client, ownBill());
  }

  /** The hold's commit or release, of what was due when this was first called. */
  private synchronized Request.Decide ownBill() {
    if (ownBill == null) {
      Amounts due = takeRest();
      Request.Decide call =
          due.isEmpty()
              ? Request.Decide.release(reserve.workspace(), reserve.key())
              : Request.Decide.commit(reserve.workspace(), reserve.key(), due);
      ownBill = begin(call.firstSentAt(System.currentTimeMillis()));
    }
    return ownBill;
  }

  /** A restored cluster may lack the hold, and may since have voided or denied its key. */
  private static boolean findsHoldMissing(Decision decision) {
    return decision.status() == Status.NOT_FOUND
        || (decision.answer() instanceof Answer.Conflict conflict && conflict.hold() == null);
  }

  static boolean findsHoldGone(Decision decision) {
    return decision.status() == Status.EXPIRED
        || findsHoldMissing(decision)
        || (decision.answer() instanceof Answer.Conflict conflict
            && conflict.hold() == HoldState.RELEASED);
  }

  private synchronized Amounts takeRest() {
    awaitThisBill.addAll(awaitNextBill);
    awaitNextBill.clear();
    return tally.takeRest();
  }

  private synchronized boolean beginsAnotherBill() {
    boolean isDue = tally.hasEnded() || !awaitNextBill.isEmpty();
    resting = !tally.hasRest() || (closing && !isDue);
    if (tally.hasRest()) {
      ExitHook.UNSETTLED.add(this);
    } else {
      ExitHook.UNSETTLED.remove(this);
    }
    if (!resting) {
      timeToBill = isDue ? done() : new CompletableFuture<>();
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
    List<CompletableFuture<Void>> finished;
    boolean goesOn;
    synchronized (this) {
      goesOn = beginsAnotherBill();
      finished = new ArrayList<>(awaitThisBill);
      awaitThisBill.clear();
      if (!goesOn) {
        finished.addAll(awaitNextBill);
        awaitNextBill.clear();
        finished.add(reported);
      }
    }
    finished.forEach(waiter -> waiter.complete(null));
    return goesOn ? billRest(via) : done();
  }

  /** Bills the work that went on after its hold had been settled. */
  private CompletableFuture<Void> billRest(TallyhallClient via) {
    watchForSilence(timeToBill);
    return timeToBill
        .thenCompose(nothing -> bill(via, beginRest()))
        .thenCompose(nothing -> billAnyRest(via))
        .whenComplete((nothing, failure) -> wakeAfter(failure));
  }

  /** However the steps fail, the scope must not wait for good. */
  private void wakeAfter(@Nullable Throwable failure) {
    if (failure != null) {
      reported.complete(null);
    }
  }

  private synchronized Request.Decide beginRest() {
    return begin(recordOf(keys.takeForRest(), takeRest()));
  }

  private Request.Decide recordOf(String key, Amounts amounts) {
    return Request.Decide.record(reserve.workspace(), key, amounts)
        .firstSentAt(System.currentTimeMillis());
  }

  /** In the same step that takes its work or ends the call before, so that no log lacks it. */
  private synchronized Request.Decide begin(Request.Decide call) {
    underWay = call;
    log.sent(underWay);
    return underWay;
  }

  private CompletableFuture<Void> bill(TallyhallClient via, Request.@Nullable Decide call) {
    return call == null
        ? done()
        : send(via, call).thenCompose(decision -> bill(via, nextAfter(call, decision)));
  }

  /** Takes a call's last answer, and gives the call that must then bill the same work, if any. */
  private synchronized Request.@Nullable Decide nextAfter(Request.Decide sent, Decision decision) {
    Amounts capped = WorkTally.withoutUncappedMeter(sent.amounts(), decision.answer());
    if (sent.op() == Op.RECORD && WorkTally.hasWork(capped)) {
      // Under the same key, so that at most one of the two is ever billed.
      Request.Decide again =
          Request.Decide.record(sent.workspace(), sent.key(), capped)
              .firstSentAt(sent.firstSentAtMs());
      log.sent(again);
      return again;
    }
    conclude(sent.amounts(), decision);
    if (sent.op() != Op.COMMIT || !findsHoldGone(decision)) {
      return null;
    }
    Request.Decide record = recordOf(keys.takeNext(), sent.amounts());
    // A restore may have lost the key of an earlier try, and kept its usage.
    return begin(findsHoldMissing(decision) ? record.firstSentAt(sent.firstSentAtMs()) : record);
  }

  /** The scope waits for one timeout. The request is resent for longer, behind its back. */
  private CompletableFuture<Decision> send(TallyhallClient via, Request.Decide stamped) {
    return via.decideForHold(stamped, withUsage && !ExitHook.billsEachUse())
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
                        if (findsHoldMissing(last)) {
                          // An earlier try may be in a backup that is yet to be restored.
                          return first;
                        }
                        return isBilled(last) ? report(last) : last;
                      });
            });
  }

  /** A later success must not hide an earlier failure. */
  private synchronized Decision report(Decision decision) {
    if (!hasGivenUp) {
      usage = decision.usage();
      settlement = decision;
    }
    return decision;
  }

  private synchronized void conclude(Amounts sent, Decision decision) {
    Request.Decide bill = requireNonNull(underWay);
    underWay = null;
    log.answered(bill.key(), decision);
    if (isBilled(decision)) {
      Amounts leftOut = WorkTally.without(bill.amounts(), sent.toMap().keySet());
      if (WorkTally.hasWork(leftOut)) {
        giveUp(recordOf(keys.takeNext(), leftOut), "its meters had lost their limits");
      }
    } else if (!findsHoldGone(decision) && WorkTally.hasWork(bill.amounts())) {
      hasGivenUp = true;
      keys.lost(bill);
      giveUp(bill, decision.answer());
    }
    if (isUndecided(decision)) {
      stopBillingIfExiting();
    }
  }

  private void giveUp(Request.Decide bill, Object cause) {
    if (WorkTally.hasWork(bill.amounts())) {
      if (closing) {
        givenUpByClosing.add(bill);
      }
      ExitHook.logUnbilled("gave up on work that may be unbilled: " + bill + ", after " + cause);
    }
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

  static boolean isUndecided(Decision decision) {
    return decision.answer() instanceof Answer.Retry;
  }

  private static CompletableFuture<Void> done() {
    return completedFuture(null);
  }
}
