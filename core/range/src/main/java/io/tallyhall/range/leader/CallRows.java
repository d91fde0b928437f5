package io.tallyhall.range.leader;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.command.Command;
import org.jspecify.annotations.Nullable;

/**
 * Ends the calls that wait for the log as rows of a {@link StepBatch}. A plain charge, reserve,
 * commit or release has no {@link LogStep} of its own, unless something unusual befalls it.
 */
public interface CallRows {
  /** Loads what answering that key will read. */
  long touch(long keyLow);

  /**
   * Its command has come out {@code AS_ASKED}.
   *
   * @param settled a commit's or release's answer, as it was submitted
   * @param ttlMs 0 unless it is a reserve
   */
  void answer(RangeAttempt attempt, long keyLow, @Nullable Answer settled, long ttlMs);

  /** For every other end. */
  LogStep stepOf(RangeAttempt attempt, Command command);
}
