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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Bills a scope's totals by a final report, or by records if its hold is released or missing. */
final class WorkBiller {
  private static final long HOUR_MS = 3_600_000;
  private static final String RESENT = "it is resent for an hour or until the client closes: ";

  /** Done while a bill is being resent behind the scope's back. */
  volatile CompletableFuture<Void> stalled = new CompletableFuture<>();

  volatile @Nullable Decision settlement;
  volatile boolean onlyLogs;
  private final TallyhallClient client;
  private final Decide reserve;
  private final WorkTally tally;
  private final ScopeLog log;
  private final boolean withUsage;
  private Amounts taken = Amounts.NONE;
  private @Nullable Decide underWay;
  private volatile @Nullable String nextRecordKey;
  private long firstSentAtMs;

  WorkBiller(TallyhallClient client, Decide reserve, WorkTally tally, ScopeLog log, boolean usage) {
    this.client = client;
    this.reserve = reserve;
    this.tally = tally;
    this.log = log;
    this.withUsage = usage;
  }

  /** Leaves out each meter that has lost its limit. */
  static CompletableFuture<Decision> onCappedMeters(
      Decide call, Function<Decide, CompletableFuture<Decision>> send) {
    return send.apply(call)
        .thenCompose(
            decision -> {
              String meter = decision.answer() instanceof Answer.Refused no ? no.meter() : null;
              Map<String, Long> rest = call.amounts().toMap();
              // A report must name every meter, and a record only those with a limit.
              rest.computeIfPresent(meter, (name, total) -> call.op() == Op.REPORT ? 0L : null);
              return rest.isEmpty() || Amounts.of(rest).equals(call.amounts())
                  ? completedFuture(decision)
                  : onCappedMeters(call.withAmounts(Amounts.of(rest)), send);
            });
  }

  /** While {@code last} is undecided, asks again until that time or until the client closes. */
  static CompletableFuture<Decision> pursue(
      TallyhallClient client, Decide call, Decision last, long untilMs) {
    if (!last.isUndecided() || client.scopes.closing || nowMs() >= untilMs) {
      return completedFuture(last);
    }
    return client.decideAfterPause(call).thenCompose(next -> pursue(client, call, next, untilMs));
  }

  CompletableFuture<Decision> addUsage(Decision decision, long withinMs) {
    return withUsage ? client.addUsage(reserve, decision, withinMs) : completedFuture(decision);
  }

  boolean records() {
    return nextRecordKey != null;
  }

  synchronized boolean owes() {
    return !tally.totals().equals(taken);
  }

  synchronized void leaveHoldIf(boolean isNotOurs) {
    taken = isNotOurs ? tally.totals() : taken;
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
    underWay = bill;
    return send(bill, true)
        .thenCompose(
            last ->
                bill.isFinal() && last.holdIsGone() ? record(bill, last) : completedFuture(last))
        .thenCompose(decision -> addUsage(decision, Long.MAX_VALUE))
        .thenAccept(decision -> conclude(bill, decision));
  }

  /** From now on nothing is sent, since there is no time to wait for each further bill. */
  synchronized void logOwed(String cause) {
    onlyLogs = true;
    for (Decide bill = underWay; bill != null || owes(); bill = null) {
      client.scopes.giveUp(bill != null ? bill : take(), cause);
      settlement = Decision.unknown(reserve.key(), cause);
    }
    underWay = null;
  }

  private Decide nextBill() {
    Amounts totals = tally.totals();
    if (nextRecordKey != null) {
      return recordOf(nextRecordKey, totals.beyond(taken));
    }
    return tally.failedWithoutWork() && taken.isEmpty()
        ? Decide.release(reserve.workspace(), reserve.key())
        : Decide.finalReport(reserve.workspace(), reserve.key(), totals);
  }

  private Decide recordOf(String key, Amounts work) {
    return Decide.record(reserve.workspace(), key, work)
        .by(reserve.party())
        .labelled(reserve.labels());
  }

  private Decide take() {
    if (firstSentAtMs == 0) {
      // After a long suspension the key may be forgotten, and its reported work billed.
      long now = System.currentTimeMillis();
      firstSentAtMs = tally.counts() && now - log.expiresAtMs > HOUR_MS ? log.expiresAtMs : now;
    }
    synchronized (tally) {
      Decide bill = log.sent(nextBill().firstSentAt(firstSentAtMs));
      taken = tally.totals();
      nextRecordKey = records() ? TallyhallClient.newKey() : null;
      return bill;
    }
  }

  /** A restore may bring a missing hold back with its totals, so that record is not resent. */
  private synchronized CompletableFuture<Decision> record(Decide report, Decision refusal) {
    nextRecordKey = TallyhallClient.newKey();
    Decide record = recordOf(RecordKey.of(report.key()), report.amounts());
    return send(log.sentInstead(record.firstSentAt(firstSentAtMs)), !refusal.holdIsMissing());
  }

  private CompletableFuture<Decision> send(Decide bill, boolean resends) {
    return onCappedMeters(
            bill,
            call ->
                client
                    .decideForHold(call)
                    .thenCompose(d -> resends ? resend(call, d) : completedFuture(d)))
        .thenApply(decision -> log.answered(bill, decision));
  }

  private CompletableFuture<Decision> resend(Decide call, Decision first) {
    if (!(first.answer() instanceof Answer.Retry retry)) {
      return completedFuture(first);
    } else if (!client.scopes.closing) {
      client.scopes.log(System.Logger.Level.WARNING, "still resending ", call, retry);
      settlement = Decision.unknown(call.key(), RESENT + retry.message());
      stalled.complete(null);
    }
    // If the hold is then missing, the first try may be in a backup that is yet to be restored.
    Decision unknown = Decision.unknown(call.key(), retry.message());
    return pursue(client, call, first, nowMs() + HOUR_MS)
        .thenApply(last -> last.isUndecided() || last.holdIsMissing() ? unknown : last);
  }

  private synchronized void conclude(Decide bill, Decision decision) {
    underWay = null;
    settlement = decision;
    stalled = stalled.isDone() ? new CompletableFuture<>() : stalled;
    if (!(decision.answer() instanceof Answer.Committed done)) {
      client.scopes.giveUp(bill, decision.answer());
    } else if (!bill.amounts().beyond(done.billed()).isZero()) {
      Amounts rest = bill.amounts().beyond(done.billed());
      Decide record = recordOf(TallyhallClient.newKey(), rest);
      client.scopes.giveUp(records() ? record.firstSentAt(firstSentAtMs) : bill, "no_limit");
    }
    if (decision.isUndecided() && client.scopes.billsEachUse) {
      logOwed("an earlier bill had no answer");
    }
  }
}
