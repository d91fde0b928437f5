package io.tallyhall.ledger.command;

import io.tallyhall.api.HoldState;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Use;
import io.tallyhall.ledger.claims.Ask;
import io.tallyhall.ledger.limits.Cost;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Hold} that ending it needs. It is far cheaper to read than the whole, with
 * its key, owner and periods.
 */
public record HoldTerms(
    Position position,
    int rank,
    Cost cost,
    int[] limits,
    long decidedAtMs,
    long expiresAtMs,
    @Nullable Progress progress,
    @Nullable Details details,
    @Nullable Renewals renewals) {
  /** Tells it from its workspace's other holds. It is never 0, and is part of the disk format. */
  public long id() {
    return idAt(position);
  }

  public static long idAt(Position position) {
    return position.keyLow() | 1;
  }

  /** What its reserve asked for. */
  public Cost reserved() {
    return progress == null ? cost : progress.reserved();
  }

  /** What its expiry would bill. */
  public @Nullable Cost totals() {
    return progress == null ? null : progress.totals();
  }

  /** No total falls. */
  public Cost totalsWith(Cost asked) {
    return progress == null ? asked : asked.atLeast(progress.totals());
  }

  /** Once a hold has a report, any commit is a final report. */
  public boolean isReportedBy(Command.Commit.Form form) {
    return progress != null || form == Command.Commit.Form.FINAL_REPORT;
  }

  /** Its record, if all of that commit fits. */
  public KeyRecord.Committed committed(Cost asked, Command.Commit.Form form) {
    Cost work = totalsWith(asked);
    return new KeyRecord.Committed(
        decidedAtMs, expiresAtMs, reserved(), work, Fit.of(work), isReportedBy(form) ? cost : null);
  }

  /** A hold is settled on the limits and in the periods that admitted it. */
  public Ask askToEnd(@Nullable Cost work) {
    return new Ask(Use.END_HOLD, limits, decidedAtMs, cost, work, expiresAtMs, id());
  }

  public Ask askToGrow(Cost size) {
    return new Ask(Use.GROW, limits, decidedAtMs, null, size.beyond(cost), Long.MAX_VALUE, id());
  }

  public KeyRecord.Unused unused(HoldState state) {
    return new KeyRecord.Unused(decidedAtMs, expiresAtMs, reserved(), state);
  }
}
