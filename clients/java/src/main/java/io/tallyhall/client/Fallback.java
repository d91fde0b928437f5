package io.tallyhall.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Request.Decide;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** One scope's use of the spool: whether it runs unchecked, and which of its totals are safe. */
final class Fallback {
  /** The spool takes over a final report that has had no answer for this long. */
  static final long BILL_MS = 1_000;

  /** Totals go to the spool if the cluster has not confirmed them so soon after they were sent. */
  private static final long GUARD_MS = 200;

  final long waitMs;
  volatile boolean unchecked;
  volatile boolean hasTakenOver;
  volatile boolean wasRefusedInDoubt;
  private volatile boolean keepsEstimates;
  private final Spool spool;
  private final Decide reserve;
  private Amounts safe = Amounts.NONE;
  private Amounts spooled = Amounts.NONE;

  Fallback(Spool spool, Decide reserve, long waitMs) {
    this.spool = spool;
    this.reserve = reserve;
    this.waitMs = waitMs;
  }

  void startUncheckedIfAllowed() {
    unchecked = !wasRefusedInDoubt && take(reserve.amounts());
  }

  boolean take(Amounts more) {
    return !spool.denials.isClosed(reserve) && spool.allowance.take(reserve.key(), more);
  }

  void countAgainstCap(Amounts work) {
    spool.allowance.raiseTo(reserve.key(), work);
  }

  /** For the JVM's exit. */
  void takeEstimates() {
    keepsEstimates = spool.isFolder();
  }

  Amounts totalsOf(WorkTally tally) {
    return tally.forSpool(keepsEstimates);
  }

  /**
   * A file with estimates must fall with them before the JVM can halt, and stay too young for
   * another process to settle.
   */
  synchronized CompletableFuture<?> renewEstimates(WorkTally tally) {
    return keepsEstimates && !spooled.isEmpty() ? keep(totalsOf(tally)) : completedFuture(null);
  }

  Future<?> guard(ClientThread thread, WorkTally tally, Amounts sent) {
    return thread.after(GUARD_MS, () -> keepUnlessSafe(sent, totalsOf(tally)));
  }

  synchronized void keepUnlessSafe(Amounts sent, Amounts totals) {
    if (!sent.beyond(safe).isZero() && !totals.beyond(spooled).isZero()) {
      var unused = keep(totals);
    }
  }

  /** Gives false if the spool did not take it. */
  synchronized CompletableFuture<Boolean> keep(Amounts totals) {
    spooled = totals;
    return spool.keep(
        new KeptBill(reserve, totals, unchecked, /* running= */ true), keepsEstimates);
  }

  /** A final bill that releases the hold first. Gives false if the spool did not take it. */
  synchronized CompletableFuture<Boolean> keepTakeBack(Amounts totals) {
    spooled = totals;
    var kept = new KeptBill(reserve, totals, /* unchecked= */ true, /* running= */ false);
    return spool.keep(kept, keepsEstimates);
  }

  /** The work has ended or been abandoned, and needs no room that it has not used. */
  void giveBackRoom(Amounts totals) {
    spool.allowance.lowerTo(reserve.key(), totals);
  }

  synchronized void heard(Decision decision) {
    if (decision.answer() instanceof Answer.Reported reported) {
      madeSafe(reported.amounts());
    } else if (decision.holdWasReleased()) {
      safe = Amounts.NONE;
    }
  }

  /** After the last bill, estimates in the spool that were above it are void. */
  synchronized void billed(Amounts totals, boolean isLast) {
    madeSafe(isLast ? totals.atLeast(spooled) : totals);
    spool.allowance.giveBack(reserve.key());
  }

  synchronized CompletableFuture<Void> takeOver(Amounts totals, boolean releases, Decide bill) {
    safe = totals;
    spooled = Amounts.NONE;
    hasTakenOver = true;
    if (unchecked) {
      spool.allowance.resize(reserve.key(), safe);
    }
    KeptBill kept = new KeptBill(reserve, safe, unchecked || releases, /* running= */ false);
    return spool.takeOver(kept, new Bill(bill, reserve), keepsEstimates);
  }

  private void madeSafe(Amounts totals) {
    safe = totals.map((meter, total) -> Math.max(total, safe.get(meter)));
    if (!spooled.isEmpty() && spooled.beyond(safe).isZero()) {
      spooled = Amounts.NONE;
      spool.drop(reserve.key());
    }
  }
}
