package io.tallyhall.client;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Rules;
import java.util.concurrent.CompletableFuture;

/** A scope's totals, which never fall. */
final class WorkTally {
  final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final Amounts reserved;
  private final ScopeTerms terms;
  private Amounts totals;
  private Amounts estimates = Amounts.NONE;
  private boolean counts;
  private boolean failed;

  WorkTally(Amounts reserved, ScopeTerms terms) {
    this.terms = terms;
    this.reserved = reserved;
    this.totals = reserved.map((meter, held) -> 0);
  }

  synchronized void use(String used, long amount) {
    check(used);
    Rules.checkAmount("amount", amount);
    raiseTo(totals.map((meter, total) -> meter.equals(used) ? total + amount : total));
  }

  /** Exact totals replace estimates, and lower no exact total. */
  synchronized void set(Amounts exact) {
    check(exact);
    raiseTo(totals.map((meter, total) -> Math.max(total, exact.get(meter))));
    estimates = estimates.map((meter, estimate) -> exact.has(meter) ? 0 : estimate);
  }

  synchronized void estimate(Amounts rough) {
    check(rough);
    Amounts all = totals.map((meter, n) -> (rough.has(meter) ? rough : estimates).get(meter));
    var unused = terms.withMoney(totals.atLeast(all));
    estimates = all;
    counts = true;
  }

  synchronized Amounts estimated() {
    return estimates.isEmpty() ? totals : terms.withMoney(totals.atLeast(estimates));
  }

  /** For a bill, after which exact totals can only add. */
  synchronized void adoptEstimates() {
    totals = estimated();
    estimates = Amounts.NONE;
  }

  private void raiseTo(Amounts raised) {
    if (!estimates.isEmpty()) {
      // A cost that is too large must be refused now, and not at the bill.
      var unused = terms.withMoney(raised.atLeast(estimates));
    }
    totals = terms.withMoney(raised);
    counts = true;
  }

  private void check(Amounts counted) {
    checkNotEnded();
    for (int i = 0; i < counted.size(); i++) {
      check(counted.meter(i));
    }
  }

  private void check(String meter) {
    checkNotEnded();
    if (!reserved.has(meter)) {
      throw new InvalidRequestException(meter + " was not reserved");
    } else if (terms.prices != null && terms.prices.meter().equals(meter)) {
      throw new InvalidRequestException(meter + " follows from the prices");
    }
  }

  void checkNotEnded() {
    if (ended.isDone()) {
      throw new IllegalStateException("the reservation is already settled");
    }
  }

  /** Only the first call counts. */
  synchronized void end(boolean succeeded) {
    if (ended.complete(null) && !counts) {
      failed = !succeeded;
      totals = succeeded ? reserved : totals;
    }
  }

  synchronized boolean failedWithoutWork() {
    return failed;
  }

  synchronized boolean counts() {
    return counts;
  }

  synchronized Amounts totals() {
    return totals;
  }
}
