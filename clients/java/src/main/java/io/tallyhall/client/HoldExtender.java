package io.tallyhall.client;

import static io.tallyhall.client.Delays.after;
import static io.tallyhall.client.Delays.nowMs;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/** Keeps one hold open, by extending it after each third of its time to live. */
final class HoldExtender {
  /** If these are all slow, the time to live is shorter than a round trip. */
  private static final int MAX_CONFIRMATIONS = 3;

  private final TallyhallClient client;
  private final Request.Decide reserve;
  private final AtomicLong expiresAtMs = new AtomicLong();
  private volatile CompletableFuture<Void> timer = new CompletableFuture<>();
  private volatile boolean stopped;

  HoldExtender(TallyhallClient client, Request.Decide reserve) {
    this.client = client;
    this.reserve = reserve;
  }

  long expiresAtMs() {
    return expiresAtMs.get();
  }

  /** From the answer to the reserve, or to any extension. */
  void noteExpiry(Decision decision) {
    if (decision.answer() instanceof Answer.Extended extended) {
      expiresAtMs.accumulateAndGet(extended.expiresAtMs(), Math::max);
    } else if (decision.answer() instanceof Answer.Allowed allowed && allowed.hold() != null) {
      expiresAtMs.accumulateAndGet(allowed.hold().expiresAtMs(), Math::max);
    }
  }

  /** The hold may have expired while its answer was on the way. */
  CompletableFuture<Decision> confirm(Decision decision, long sentMs) {
    return confirm(decision, sentMs, MAX_CONFIRMATIONS);
  }

  private CompletableFuture<Decision> confirm(Decision decision, long sentMs, int tries) {
    long nowMs = nowMs();
    if (!HoldKeeper.isOpen(decision) || tries == 0 || nowMs - sentMs < reserve.ttlMs() * 2 / 3) {
      return completedFuture(decision);
    }
    Answer.Allowed allowed = (Answer.Allowed) decision.answer();
    Answer.HoldView expired =
        new Answer.HoldView(HoldState.EXPIRED, requireNonNull(allowed.hold()).expiresAtMs());
    Answer tooLate = new Answer.Allowed(allowed.decidedAtMs(), expired, allowed.replayed());
    return sendExtension()
        .thenCompose(
            extension ->
                switch (extension.status()) {
                  case EXTENDED -> confirm(decision, nowMs, tries - 1);
                  case EXPIRED -> completedFuture(new Decision(decision.key(), tooLate, null));
                  default -> completedFuture(extension);
                });
  }

  /** A hold that was resumed may be about to expire, so it is extended at once. */
  void start(Answer.Allowed reserved, long sentMs) {
    extendAt(reserved.replayed() ? sentMs : sentMs + reserve.ttlMs() / 3);
  }

  void stop() {
    stopped = true;
    timer.cancel(false);
  }

  private void extendAt(long dueMs) {
    if (!stopped) {
      timer = after(dueMs - nowMs());
      var unused = timer.thenRun(this::extend);
    }
  }

  private void extend() {
    long sentMs = nowMs();
    var unused =
        sendExtension()
            .thenAccept(
                decision -> {
                  if (decision.status() == Status.EXTENDED
                      || decision.answer() instanceof Answer.Retry) {
                    extendAt(sentMs + reserve.ttlMs() / 3);
                  }
                });
  }

  private CompletableFuture<Decision> sendExtension() {
    return client
        .decideForHold(
            Request.Decide.extend(reserve.workspace(), reserve.key(), reserve.ttlMs()), false)
        .thenApply(
            decision -> {
              noteExpiry(decision);
              return decision;
            });
  }
}
