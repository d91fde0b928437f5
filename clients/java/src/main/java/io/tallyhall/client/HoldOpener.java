package io.tallyhall.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Request.Decide;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Finds out whether a scope has an open hold. */
record HoldOpener(HoldCalls calls, Decide reserve) {
  /** If these are all slow, the time to live is shorter than a round trip. */
  private static final int MAX_CONFIRMATIONS = 3;

  /** A hold may have expired while its answer was on the way. */
  CompletableFuture<Decision> confirm(Decision decision, long sentMs, int tries) {
    long nowMs = calls.client().clock.nowMs();
    boolean slow = nowMs - sentMs >= reserve.ttlMs() * 2 / 3 && tries < MAX_CONFIRMATIONS;
    if (!decision.holdIsOpen() || !slow) {
      return completedFuture(decision);
    }
    return calls
        .decide(keepOpen(null))
        .thenCompose(
            check -> {
              if (check.answer() instanceof Answer.Retry retry) {
                // `busy` would say that nothing is held.
                return completedFuture(Decision.unknown(reserve.key(), retry.message()));
              }
              return check.holdIsOpen()
                  ? confirm(decision, nowMs, tries + 1)
                  : completedFuture(check);
            });
  }

  Decide keepOpen(@Nullable Amounts totals) {
    return totals == null
        ? Decide.extend(reserve.workspace(), reserve.key(), reserve.ttlMs())
        : Decide.report(reserve.workspace(), reserve.key(), totals, reserve.ttlMs());
  }
}
