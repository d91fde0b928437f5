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

  /** Goes on from the work of the hold's earlier worker. */
  synchronized void resume(Amounts reported) {
    totals = reported;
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
      totals = totals.map((meter, total) -> failed ? total : Math.max(total, reserved.get(meter)));
    }
  }

  synchronized boolean failedWithoutWork() {
    return failed && totals.isZero();
  }

  synchronized boolean counts() {
    return counts;
  }

  synchronized Amounts totals() {
    return totals;
  }
}
