package io.tallyhall.client;

import static io.tallyhall.client.ClientThread.nowMs;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.RecordKey;
import io.tallyhall.api.Request.Decide;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Bills a scope's totals by a final report, or by records if its hold is released or missing. */
final class WorkBiller {
  private static final long HOUR_MS = 3_600_000;
  private static final long PAUSE_MS = 1_000;
  private static final String RESENT = "it is resent for an hour or until the client closes: ";

  /** Done while a bill is being resent behind the scope's back. */
  volatile CompletableFuture<Void> stalled = new CompletableFuture<>();

  volatile @Nullable Decision settlement;
  volatile boolean onlyLogs;
  final KeyKnowledge key;

  private final HoldCalls calls;
  private final TallyhallClient client;
  private final Decide reserve;
  private final WorkTally tally;
  private final ScopeLog log;
  private final boolean withUsage;
  private final @Nullable Fallback fallback;
  private Amounts taken = Amounts.NONE;
  private @Nullable Decide underWay;
  private volatile @Nullable String nextRecordKey;
  private long firstSentAtMs;

  WorkBiller(
      HoldCalls calls,
      Decide reserve,
      WorkTally tally,
      ScopeLog log,
      boolean usage,
      @Nullable Fallback fallback) {
    this.fallback = fallback;
    key = new KeyKnowledge(calls.client().clock);
    this.calls = calls;
    this.client = calls.client();
    this.reserve = reserve;
    this.tally = tally;
    this.log = log;
    this.withUsage = usage;
  }

  /** Leaves out each meter that has lost its limit, if another has work. */
  static CompletableFuture<Decision> onCappedMeters(
      Decide call, Function<Decide, CompletableFuture<Decision>> send) {
    return send.apply(call)
        .thenCompose(
            decision -> {
              String meter = decision.answer() instanceof Answer.Refused no ? no.meter() : null;
              Map<String, Long> rest = call.amounts().toMap();
              // A report must name every meter, and a record only those with a limit.
              rest.computeIfPresent(meter, (name, total) -> call.op() == Op.REPORT ? 0L : null);
              return Amounts.of(rest).isZero() || Amounts.of(rest).equals(call.amounts())
                  ? completedFuture(decision)
                  : onCappedMeters(call.withAmounts(Amounts.of(rest)), send);
            });
  }

  /** Asks until it is decided, that time has come, or a try has failed since closing began. */
  static CompletableFuture<Decision> pursue(
      TallyhallClient client, Supplier<CompletableFuture<Decision>> ask, long untilMs) {
    return client
        .thread
        .after(PAUSE_MS)
        .thenCompose(
            passed -> {
              boolean isLast = client.scopes.closing || nowMs() >= untilMs;
              return ask.get()
                  .thenCompose(
                      next ->
                          next.isUndecided() && !isLast
                              ? pursue(client, ask, untilMs)
                              : completedFuture(next));
            });
  }

  CompletableFuture<Decision> addUsage(Decision decision, long withinMs) {
    return withUsage ? client.addUsage(reserve, decision, withinMs) : completedFuture(decision);
  }

  /** Whether new work needs a bill, since a running report could not keep it safe. */
  boolean billsAtOnce() {
    return records() || (tally.counts() && key.isOld());
  }

  private boolean records() {
    return nextRecordKey != null;
  }

  synchronized boolean owes() {
    return !tally.totals().equals(taken);
  }

  synchronized void leaveHoldIf(boolean isNotOurs) {
    taken = isNotOurs ? tally.totals() : taken;
  }

  /** Only a bill after the end gives back the whole share of the cap. */
  synchronized void billAgain() {
    taken = Amounts.NONE;
  }

  /** What would bill these totals, for work that goes on. */
  synchronized Bill billFor(Amounts totals) {
    return new Bill(
        dated(
            fallback != null && fallback.unchecked
                ? Bill.record(reserve, RecordKey.of(reserve.key()), totals)
                : Decide.finalReport(reserve.workspace(), reserve.key(), totals)),
        reserve);
  }

  /** Work that ends behind a bill that is being resent, since a process can end unannounced. */
  synchronized void logIfWaiting() {
    if (stalled.isDone() && owes()) {
      logResending(dated(nextBill()), "an earlier bill had no answer");
    }
  }

  synchronized List<String> logLines() {
    if (owes() && !tally.totals().isZero()) {
      log.sent(nextBill());
    }
    return log.lines();
  }

  synchronized CompletableFuture<Void> bill() {
    if (!owes()) {
      return completedFuture(null);
    }
    Decide bill = take();
    Amounts totals = taken;
    underWay = bill;
    if (tally.takesBack) {
      log.lowerTo(totals);
    }
    return tally.takesBack && client.scopes.mayHalt
        ? keepTakeBack(bill).thenCompose(kept -> bill(bill, totals))
        : bill(bill, totals);
  }

  /** The JVM may halt between the release and the record, when nothing else has the work. */
  private CompletableFuture<Void> keepTakeBack(Decide bill) {
    return (fallback == null ? completedFuture(false) : fallback.keepTakeBack(bill.amounts()))
        .thenCompose(
            isKept -> {
              if (!isKept) {
                client.scopes.warnOfHalt(new Bill(bill, reserve), "a usage below its estimate");
              }
              // What follows must not run on the spool's thread.
              return client.thread.after(0);
            });
  }

  private CompletableFuture<Void> bill(Decide bill, Amounts totals) {
    if (fallback != null && (fallback.unchecked || bill.op() != Op.RECORD)) {
      return billOrSpool(fallback, bill, totals);
    }
    return send(bill, true)
        .thenCompose(
            last ->
                bill.isFinal() && last.holdIsGone() ? record(bill, last) : completedFuture(last))
        .thenCompose(decision -> addUsage(decision, Long.MAX_VALUE))
        .thenAccept(decision -> conclude(bill, decision));
  }

  private CompletableFuture<Void> billOrSpool(Fallback spool, Decide bill, Amounts totals) {
    // At an exit, an outage must not cost a wait for each `use`.
    if (spool.unchecked || (spool.hasTakenOver && client.scopes.billsEachUse)) {
      return leaveTo(spool, bill);
    }
    Future<?> guard = spool.guard(client.thread, tally, totals);
    boolean takesBack = tally.takesBack;
    return onCappedMeters(
            bill, call -> decide(call, it -> calls.decideWithin(it, Fallback.BILL_MS)))
        .thenCompose(
            decision -> {
              guard.cancel(false);
              if (takesBack && decision.holdWasReleased()) {
                // The spool of a client that has closed would keep it, on a healthy cluster too.
                Decide record = log.sentInstead(new Bill(bill, reserve).asRecord());
                return billOrSpool(spool, record, totals);
              } else if (!decision.isSettled()) {
                return leaveTo(spool, bill);
              }
              spool.billed(totals, tally.ended.isDone() && totals.equals(tally.totals()));
              return addUsage(log.answered(bill, decision), Long.MAX_VALUE)
                  .thenAccept(it -> conclude(bill, it));
            });
  }

  private synchronized CompletableFuture<Void> leaveTo(Fallback spool, Decide bill) {
    underWay = null;
    settlement = Decision.unknown(bill.key(), "the spool has the bill, and will settle it");
    // The spool's newest file must not be replaced by one with less, so it gets the newest totals.
    // What follows must not run on the spool's thread.
    return spool
        .takeOver(tally.adopt(false), bill.op() == Op.RELEASE || tally.takesBack, bill)
        .thenCompose(kept -> client.thread.after(0));
  }

  /** From now on nothing is sent, since there is no time to wait for each further bill. */
  synchronized void logOwed(String cause) {
    onlyLogs = true;
    for (Decide bill = underWay; bill != null || owes(); bill = null) {
      giveUp(bill != null ? bill : take(), cause);
      settlement = Decision.unknown(reserve.key(), cause);
    }
    underWay = null;
  }

  private Decide nextBill() {
    Amounts totals = tally.totals();
    if (fallback != null && fallback.unchecked && !totals.isZero()) {
      return Bill.record(reserve, RecordKey.of(reserve.key()), totals);
    }
    Amounts onOldKey = !records() && billsAtOnce() ? key.share(totals, taken) : null;
    if (onOldKey != null && !totals.beyond(onOldKey).isZero()) {
      taken = onOldKey;
      nextRecordKey = TallyhallClient.newKey();
    }
    if (nextRecordKey != null) {
      return Bill.record(reserve, nextRecordKey, totals.beyond(taken));
    }
    return (tally.failedWithoutWork() && taken.isEmpty())
            || (fallback != null && fallback.unchecked)
        ? Decide.release(reserve.workspace(), reserve.key())
        : Decide.finalReport(reserve.workspace(), reserve.key(), totals);
  }

  private Decide dated(Decide bill) {
    long now = client.clock.wallMs();
    if (bill.op() == Op.RECORD) {
      return bill.firstSentAt(now);
    } else if (firstSentAtMs == 0) {
      // After a long suspension the key may be forgotten, and its reported work billed.
      firstSentAtMs = tally.counts() && now - log.expiresAtMs > HOUR_MS ? log.expiresAtMs : now;
    }
    return bill.firstSentAt(firstSentAtMs);
  }

  private Decide take() {
    synchronized (tally) {
      Decide bill = log.sent(dated(nextBill()));
      taken = tally.adopt(false);
      nextRecordKey = records() ? TallyhallClient.newKey() : null;
      return bill;
    }
  }

  /** A restore may bring a missing hold back with its totals, so that record is not resent. */
  private synchronized CompletableFuture<Decision> record(Decide report, Decision refusal) {
    nextRecordKey = TallyhallClient.newKey();
    return send(log.sentInstead(new Bill(report, reserve).asRecord()), !refusal.holdIsMissing());
  }

  /** The log does not hear of a release that takes reports back: the hold may yet be billed. */
  private CompletableFuture<Decision> decide(
      Decide bill, Function<Decide, CompletableFuture<Decision>> send) {
    if (!tally.takesBack) {
      return send.apply(bill);
    }
    return send.apply(Decide.release(reserve.workspace(), reserve.key()))
        .thenCompose(
            released -> {
              tally.takesBack = released.isUndecided();
              return released.isUndecided() ? completedFuture(released) : send.apply(bill);
            });
  }

  private CompletableFuture<Decision> send(Decide bill, boolean resends) {
    return onCappedMeters(
            bill,
            call ->
                decide(call, calls::decide)
                    .thenCompose(d -> resends ? resend(call, d) : completedFuture(d)))
        .thenApply(decision -> log.answered(bill, decision));
  }

  private CompletableFuture<Decision> resend(Decide call, Decision first) {
    if (!(first.answer() instanceof Answer.Retry retry)) {
      return completedFuture(first);
    }
    Decision unknown = Decision.unknown(call.key(), retry.message());
    if (client.scopes.closing) {
      return completedFuture(unknown);
    }
    logResending(call, retry);
    settlement = Decision.unknown(call.key(), RESENT + retry.message());
    stalled.complete(null);
    if (tally.ended.isDone()) {
      logIfWaiting();
    }
    // If the hold is then missing, the first try may be in a backup that is yet to be restored.
    return pursue(client, () -> decide(call, calls::decide), nowMs() + HOUR_MS)
        .thenApply(last -> last.isUndecided() || last.holdIsMissing() ? unknown : last);
  }

  private void logResending(Decide bill, Object cause) {
    client.scopes.log(
        System.Logger.Level.WARNING, "still resending ", new Bill(bill, reserve), cause);
  }

  private void giveUp(Decide bill, Object cause) {
    client.scopes.giveUp(new Bill(bill, reserve), cause);
  }

  private synchronized void conclude(Decide bill, Decision decision) {
    underWay = null;
    settlement = decision;
    stalled = stalled.isDone() ? new CompletableFuture<>() : stalled;
    if (!(decision.answer() instanceof Answer.Committed done)) {
      giveUp(bill, decision.answer());
    } else if (!bill.amounts().beyond(done.billed()).isZero()) {
      Amounts rest = bill.amounts().beyond(done.billed());
      Decide record = Bill.record(reserve, TallyhallClient.newKey(), rest);
      boolean isRecorded = records() || bill.op() == Op.RECORD;
      giveUp(isRecorded ? record.firstSentAt(bill.firstSentAtMs()) : bill, "no_limit");
    }
    if (decision.isUndecided() && client.scopes.billsEachUse) {
      logOwed("an earlier bill had no answer");
    }
  }
}
