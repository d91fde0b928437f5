package io.tallyhall.client;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Rules;
import java.util.concurrent.CompletableFuture;

/** What a scope's work has used, and how much of that a bill, a report or the spool may carry. */
final class WorkTally {
  final CompletableFuture<Void> ended = new CompletableFuture<>();

  /** Whether the hold must be released first, since its reports are above the bill. */
  volatile boolean takesBack;

  /** How often estimates have gone into a bill. */
  private int adoptions;

  private final Amounts reserved;
  private final ScopeTerms terms;
  private Amounts exact;
  private Amounts adopted = Amounts.NONE;
  private Amounts sent = Amounts.NONE;

  /** The caller's estimates are totals. Those of models' calls come on top. */
  private Amounts estimates = Amounts.NONE;

  private Amounts ofCalls = Amounts.NONE;
  private Amounts leastOfCalls = Amounts.NONE;
  private boolean hasEstimated;
  private boolean isPledged;
  private boolean holdHasEnded;
  private boolean counts;
  private boolean failed;

  WorkTally(Amounts reserved, ScopeTerms terms) {
    this.terms = terms;
    this.reserved = reserved;
    this.exact = reserved.map((meter, held) -> 0);
  }

  synchronized void use(String used, long amount) {
    check(used);
    Rules.checkAmount("amount", amount);
    setExact(exact.map((meter, total) -> meter.equals(used) ? total + amount : total), ofCalls);
  }

  /** Exact totals replace estimates, and lower no exact total. */
  synchronized void set(Amounts totals) {
    check(totals);
    Amounts rest = without(ofCalls, totals);
    setExact(exact.map((meter, total) -> Math.max(total, totals.get(meter))), rest);
    estimates = without(estimates, totals);
    leastOfCalls = without(leastOfCalls, totals);
  }

  synchronized void estimate(Amounts rough) {
    check(rough);
    Amounts all = exact.map((meter, n) -> (rough.has(meter) ? rough : estimates).get(meter));
    var unused = with(exact.atLeast(all), ofCalls);
    estimates = all;
    counts = hasEstimated = true;
  }

  synchronized void revise(CallShare old, CallShare next) {
    check(next.counted());
    check(next.estimated());
    setExact(
        replacing(exact, old.counted(), next.counted()),
        replacing(ofCalls, old.estimated(), next.estimated()));
    leastOfCalls = replacing(leastOfCalls, old.least(), next.least());
    hasEstimated = true;
  }

  synchronized Amounts exact() {
    return exact;
  }

  /** What a bill carries: the exact totals, and no less than an earlier bill did. */
  synchronized Amounts totals() {
    return adopted.isEmpty() ? exact : exact.atLeast(adopted);
  }

  synchronized Amounts estimated() {
    return hasEstimated ? with(exact.atLeast(estimates), ofCalls) : totals();
  }

  synchronized boolean awaitsUsage() {
    return hasEstimated && !estimated().equals(totals());
  }

  /** For a bill, which nothing can lower. So estimates wait until no usage can come. */
  synchronized Amounts adopt(boolean estimatesToo) {
    adopted = estimatesToo ? estimated() : totals();
    adoptions += estimatesToo ? 1 : 0;
    return adopted;
  }

  synchronized int adoptions() {
    return adoptions;
  }

  /** Whether it has or expects estimates, and an open hold on which a usage could replace them. */
  synchronized boolean mayGetUsage() {
    return (hasEstimated || (counts && ModelCall.isYetToCome(exact))) && canTakeBack();
  }

  /** The JVM may halt unannounced, or a usage may come. From now on the hold gets estimates. */
  synchronized void pledge() {
    isPledged = mayGetUsage();
  }

  /** A function's bills can never be taken back, so only a folder gets estimates. */
  synchronized Amounts forSpool(boolean takesEstimates) {
    return isPledged && takesEstimates ? estimated() : totals();
  }

  /** A running report bills nothing while its hold is open, so it may carry more. */
  synchronized Amounts forReport() {
    if (!mayGetUsage()) {
      return totals();
    }
    return isPledged ? estimated() : with(exact, leastOfCalls);
  }

  synchronized Amounts reporting(Amounts totals) {
    sent = hasEstimated ? sent.atLeast(totals) : totals;
    return totals;
  }

  synchronized void heard(Decision report) {
    holdHasEnded |= !report.isUndecided() && !report.holdIsOpen();
  }

  private boolean canTakeBack() {
    return adopted.isEmpty() && !holdHasEnded;
  }

  private Amounts with(Amounts totals, Amounts more) {
    return terms.withMoney(replacing(totals, Amounts.NONE, more)).atLeast(adopted);
  }

  private void setExact(Amounts totals, Amounts estimatesOfCalls) {
    if (hasEstimated || !estimatesOfCalls.isEmpty()) {
      // A cost that is too large must be refused now, and not at the bill.
      var unused = with(totals.atLeast(estimates), estimatesOfCalls);
    }
    exact = terms.withMoney(totals);
    ofCalls = estimatesOfCalls;
    counts = true;
  }

  private Amounts replacing(Amounts sums, Amounts old, Amounts next) {
    return reserved.map((it, n) -> Math.max(0, sums.get(it) + next.get(it) - old.get(it)));
  }

  private static Amounts without(Amounts all, Amounts meters) {
    return all.map((meter, n) -> meters.has(meter) ? 0 : n);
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
  synchronized boolean end(boolean succeeded) {
    if (ended.isDone()) {
      return false;
    } else if (!counts) {
      failed = !succeeded;
      exact = succeeded ? reserved : exact;
    }
    boolean isOpen = canTakeBack();
    takesBack = !sent.beyond(adopt(true)).isZero() && isOpen;
    return ended.complete(null);
  }

  synchronized boolean failedWithoutWork() {
    return failed;
  }

  synchronized boolean counts() {
    return counts;
  }
}
