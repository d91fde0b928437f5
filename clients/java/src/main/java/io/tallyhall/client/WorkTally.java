package io.tallyhall.client;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Rules;
import java.util.concurrent.CompletableFuture;

/** A scope's totals, which never fall. */
final class WorkTally {
  final CompletableFuture<Void> ended = new CompletableFuture<>();
  private final Amounts reserved;
  private Amounts totals;
  private boolean counts;
  private boolean failed;

  WorkTally(Amounts reserved) {
    this.reserved = reserved;
    this.totals = reserved.map((meter, held) -> 0);
  }

  synchronized void use(String used, long amount) {
    if (ended.isDone()) {
      throw new IllegalStateException("the reservation is already settled");
    } else if (!reserved.has(used)) {
      throw new InvalidRequestException(used + " was not reserved");
    }
    Rules.checkAmount("amount", amount);
    totals = totals.map((meter, total) -> meter.equals(used) ? total + amount : total);
    counts = true;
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
