package io.tallyhall.client;

import static io.tallyhall.client.ClientThread.nowMs;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Runs beside a scope's work: it reports the totals, keeps the hold open, and says when to bill. It
 * rests whenever nothing is owed, so that abandoned work can be collected.
 */
@SuppressWarnings("FutureReturnValueIgnored") // The scope waits only for its bills.
final class HoldKeeper {
  private static final long FIRST_LOOK_MS = 1_000;
  private static final long LOOK_MS = 900;

  final Decide reserve;
  final boolean ownerGiven;
  final WorkTally tally;
  final ScopeLog log;
  final WorkBiller biller;
  final CompletableFuture<Decision> reserved = new CompletableFuture<>();
  private final TallyhallClient client;
  private final HoldOpener opener;
  private final CompletableFuture<Void> opened = new CompletableFuture<>();

  /** One at a time. The caller never sees these futures, and so cannot cancel them. */
  private CompletableFuture<Void> bills = opened;

  private @Nullable Future<?> nextLook;
  private Amounts reported;
  private long extendAtMs = Long.MAX_VALUE;
  private long abandonedAtMs = Long.MIN_VALUE;
  private boolean resting;

  HoldKeeper(TallyhallClient client, Decide reserve, boolean ownerGiven, boolean withUsage) {
    this.ownerGiven = ownerGiven;
    this.client = client;
    this.reserve = reserve;
    tally = new WorkTally(reserve.amounts());
    opener = new HoldOpener(client, reserve, tally);
    log = new ScopeLog(reserve);
    biller = new WorkBiller(client, reserve, tally, log, withUsage);
    reported = tally.totals();
  }

  void open(boolean pursues) {
    long sentMs = nowMs();
    client
        .reserveForHold(reserve)
        .thenCompose(decision -> opener.confirm(decision, sentMs, ownerGiven, 0))
        .thenCompose(decision -> begin(decision, sentMs))
        .thenCompose(
            decision -> {
              reserved.complete(decision);
              boolean inDoubt = pursues && decision.status() == Status.UNKNOWN;
              long untilMs = nowMs() + (inDoubt ? reserve.ttlMs() : 0);
              return WorkBiller.pursue(client, reserve.asFinishOnly(), decision, untilMs);
            })
        .thenAccept(decision -> biller.leaveHoldIf(!decision.holdIsOpen()))
        .thenRun(() -> opened.complete(null));
  }

  void use(String meter, long amount) {
    synchronized (this) {
      tally.use(meter, amount);
      stillWorking(0);
      wakeIfOwing();
    }
    if (amount > 0 && client.scopes.billsEachUse) {
      client.scopes.bill(List.of(this));
    }
  }

  /** Work that has counted is abandoned once it is silent for longer than any of these times. */
  synchronized void stillWorking(long forMs) {
    long patienceMs = Math.max(forMs, Math.max(reserve.ttlMs(), client.minIdleMs));
    abandonedAtMs = Math.max(abandonedAtMs, nowMs() + patienceMs);
  }

  /** Ends when there is a settlement, which is {@code unknown} after one timeout. */
  synchronized CompletableFuture<?> end(boolean succeeded) {
    tally.end(succeeded);
    return CompletableFuture.anyOf(billNow(), biller.stalled);
  }

  /** Ends when the totals so far are billed or logged. The work may go on. */
  synchronized CompletableFuture<Void> billNow() {
    if (biller.onlyLogs) {
      biller.logOwed("an earlier bill had no answer");
      return completedFuture(null);
    }
    wakeIfOwing();
    bills = bills.thenCompose(earlier -> beginBill()).thenRun(this::restUnlessOwing);
    return bills;
  }

  /** The read of usage may take a third of the time to live, and must not delay an extension. */
  private synchronized CompletableFuture<Decision> begin(Decision decision, long sentMs) {
    log.answered(reserve, decision);
    if (decision.holdIsOpen()) {
      extendAtMs = sentMs + reserve.ttlMs() / 3;
      lookBy(nowMs() + FIRST_LOOK_MS);
    }
    return biller.addUsage(decision, decision.holdIsOpen() ? reserve.ttlMs() / 3 : Long.MAX_VALUE);
  }

  private synchronized void look() {
    long nowMs = nowMs();
    Amounts totals = tally.totals();
    boolean changed = !totals.equals(reported) && !biller.records();
    if (nextLook == null) {
      return;
    } else if (tally.counts() && nowMs >= abandonedAtMs) {
      billNow();
    } else if (changed || nowMs >= extendAtMs) {
      Decide call = opener.keepOpen(changed ? totals : null);
      WorkBiller.onCappedMeters(call, client::decideForHold)
          .thenAccept(decision -> heard(call, totals, decision, nowMs));
    } else {
      lookBy(nowMs + LOOK_MS);
    }
  }

  private synchronized void heard(Decide call, Amounts totals, Decision decision, long sentMs) {
    if (nextLook != null) {
      reported = decision.isUndecided() ? reported : totals;
      boolean mayBeOpen = decision.isUndecided() || decision.holdIsOpen();
      extendAtMs = mayBeOpen ? sentMs + reserve.ttlMs() / 3 : Long.MAX_VALUE;
      log.answered(call, decision);
      lookBy(sentMs + LOOK_MS);
    }
  }

  private void lookBy(long atMs) {
    stopLooking();
    nextLook = client.thread.after(Math.min(atMs, extendAtMs) - nowMs(), this::look);
  }

  private void stopLooking() {
    if (nextLook != null) {
      nextLook.cancel(false);
      nextLook = null;
    }
  }

  private synchronized CompletableFuture<Void> beginBill() {
    stopLooking();
    extendAtMs = Long.MAX_VALUE;
    return biller.bill();
  }

  private void wakeIfOwing() {
    if (resting && biller.owes()) {
      resting = false;
      client.scopes.add(this, false);
      lookBy(nowMs() + LOOK_MS);
    }
  }

  private synchronized void restUnlessOwing() {
    resting = !biller.owes();
    if (resting) {
      client.scopes.remove(this);
    } else {
      lookBy(nowMs() + LOOK_MS);
    }
  }
}
