package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;

/** First answers to allowed calls. An entry's charges share one, as do its like reserves. */
final class AllowedAnswers {
  private Answer.Allowed charged = new Answer.Allowed(0, null, false);
  private Answer.Allowed held = charged;
  private long heldForMs;

  /** For a charge, or with a {@code ttlMs} a reserve. */
  Answer at(long decidedAtMs, long ttlMs) {
    if (ttlMs == 0) {
      if (charged.decidedAtMs() != decidedAtMs) {
        charged = new Answer.Allowed(decidedAtMs, null, false);
      }
      return charged;
    }
    if (held.decidedAtMs() != decidedAtMs || heldForMs != ttlMs) {
      var hold = new Answer.HoldView(HoldState.OPEN, decidedAtMs + ttlMs);
      held = new Answer.Allowed(decidedAtMs, hold, false);
      heldForMs = ttlMs;
    }
    return held;
  }
}
