package io.tallyhall.range.escrow;

import io.tallyhall.ledger.Command;
import io.tallyhall.range.leader.ProposalPipeline;

/**
 * A request that waits for budget, or for proof that there is none. It keeps its place on a retry.
 */
public abstract class ParkedRequest {
  final long sinceNanos;
  final long sinceMs;
  final long deadlineNanos;
  Command.Spending command;
  long serial;

  /** The first census that began after this request arrived. */
  Census first = Census.NONE;

  protected ParkedRequest(ProposalPipeline pipeline, Command.Spending command, long deadlineNanos) {
    this.deadlineNanos = deadlineNanos;
    this.sinceNanos = pipeline.node().nanos();
    this.sinceMs = pipeline.nowMs();
    this.command = command;
  }

  protected abstract void retry(Command.Spending provenCommand);

  /** Nothing came in time. */
  protected abstract void giveUp();

  /** The position has another owner now. */
  protected abstract void evict();
}
