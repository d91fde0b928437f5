package io.tallyhall.range.leader;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Proof;
import io.tallyhall.ledger.state.Holds;
import io.tallyhall.ledger.state.LedgerState;
import java.util.Collection;

/** Tells a leader whether holds that should have ended still count against a workspace's budget. */
public final class OverdueHolds {
  private final LedgerState ledger;
  private final RangeTime time;

  /** A command submitted now comes after the end of every hold that expires by then. */
  private long sweptThroughMs;

  private long soonestExpiryInFlightMs = Long.MAX_VALUE;

  OverdueHolds(LedgerState ledger, RangeTime time) {
    this.ledger = ledger;
    this.time = time;
  }

  /** Whether a hold of that workspace is overdue in the state as applied so far. */
  public boolean areApplied(Position position) {
    return ledger.holds().hasOverdue(position, ledger.timeMs());
  }

  /** Whether a command submitted now could meet a hold of that workspace that is overdue now. */
  public boolean mayBeMet(Position position) {
    long nowMs = time.nowMs();
    if (nowMs - Holds.GRACE_MS <= sweptThroughMs && sweptThroughMs <= nowMs) {
      return false;
    }
    return soonestExpiryInFlightMs <= nowMs - Holds.GRACE_MS
        || ledger.holds().hasOverdue(position, nowMs);
  }

  /** The end of every applied hold that is due now has been submitted, and cannot fail. */
  public void noteSwept() {
    sweptThroughMs = Math.min(time.nowMs(), soonestExpiryInFlightMs - 1);
  }

  /** The proof for a command that no census has judged. */
  public Proof initialProof(Position position) {
    return mayBeMet(position) ? Proof.WITHHELD : Proof.NONE;
  }

  void noteProposed(StepBatch batch) {
    soonestExpiryInFlightMs = Math.min(soonestExpiryInFlightMs, batch.soonestExpiryMs());
  }

  /** After an entry was applied, with those that are left. */
  void noteInFlight(Collection<StepBatch> batches) {
    soonestExpiryInFlightMs = Long.MAX_VALUE;
    for (StepBatch batch : batches) {
      noteProposed(batch);
    }
  }
}
