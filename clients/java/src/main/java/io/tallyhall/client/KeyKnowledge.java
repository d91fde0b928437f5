package io.tallyhall.client;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import org.jspecify.annotations.Nullable;

/** What a scope knows of its key's bill, so that it can leave a key that may be forgotten. */
final class KeyKnowledge {
  /** The cluster may forget a key a day after its hold ends, and a bill is resent for an hour. */
  static final long KEY_MS = 23 * 3_600_000L;

  private final ScopeClock clock;
  private Amounts sent = Amounts.NONE;
  private Amounts stored = Amounts.NONE;
  private long seenOpenAtMs;

  KeyKnowledge(ScopeClock clock) {
    this.clock = clock;
    seenOpenAtMs = clock.wallMs();
  }

  synchronized void sent(Amounts totals) {
    sent = totals;
  }

  /** The machine may have been suspended since the call left, with the answer unread. */
  synchronized void heard(Decision decision, long askedAtWallMs) {
    if (decision.holdIsOpen()) {
      seenOpenAtMs = Math.max(seenOpenAtMs, askedAtWallMs);
    }
    if (decision.answer() instanceof Answer.Reported reported) {
      stored = reported.amounts();
    } else if (decision.holdWasReleased()) {
      stored = Amounts.NONE;
    }
  }

  synchronized boolean isOld() {
    return clock.wallMs() - seenOpenAtMs > KEY_MS;
  }

  /** The part of the totals that this key accounts for, or null while a report is in doubt. */
  synchronized @Nullable Amounts share(Amounts totals, Amounts billed) {
    Amounts known = totals.map((meter, total) -> Math.max(stored.get(meter), billed.get(meter)));
    return sent.beyond(known).isZero() ? known : null;
  }
}
