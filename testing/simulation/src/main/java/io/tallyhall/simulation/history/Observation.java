package io.tallyhall.simulation.history;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.HoldState;
import io.tallyhall.api.Status;
import org.jspecify.annotations.Nullable;

/**
 * What one answer reveals about its key; null where it says nothing.
 *
 * @param committed what a commit or a record charged
 */
record Observation(
    @Nullable Status decision,
    @Nullable Long decidedAtMs,
    @Nullable HoldState hold,
    @Nullable Long expiresAtMs,
    @Nullable Amounts committed) {
  private static final Observation NOTHING = new Observation(null, null, null, null, null);

  static Observation of(@Nullable Answer answer) {
    return switch (answer) {
      case Answer.Allowed a -> decided(Status.ALLOWED, a.decidedAtMs(), a.hold(), null);
      case Answer.Denied d -> decided(Status.DENIED, d.decidedAtMs(), null, null);
      case Answer.Found f -> decided(f.decision(), f.decidedAtMs(), f.hold(), f.committed());
      case Answer.Committed c ->
          new Observation(Status.ALLOWED, c.decidedAtMs(), HoldState.COMMITTED, null, c.amounts());
      case Answer.Extended e ->
          new Observation(Status.ALLOWED, null, HoldState.OPEN, e.expiresAtMs(), null);
      case Answer.Conflict c when c.hold() != null ->
          new Observation(Status.ALLOWED, null, c.hold(), null, null);
      case Answer.Closed c when c.status() == Status.EXPIRED ->
          new Observation(Status.ALLOWED, null, HoldState.EXPIRED, null, null);
      case Answer.Closed c when c.status() == Status.VOIDED ->
          new Observation(Status.VOIDED, null, null, null, null);
      case null, default -> NOTHING;
    };
  }

  private static Observation decided(
      Status decision, long atMs, Answer.@Nullable HoldView hold, @Nullable Amounts committed) {
    return hold == null
        ? new Observation(
            decision, atMs, null, null, Amounts.NONE.equals(committed) ? null : committed)
        : new Observation(
            decision,
            atMs,
            hold.state(),
            hold.expiresAtMs(),
            hold.state() == HoldState.COMMITTED ? committed : null);
  }
}
