package io.tallyhall.range.leader;

import io.tallyhall.ledger.Outcome;

/** Waits for a command, or for a mere place in the log. Exactly one of its ends is called. */
public interface LogStep {
  void applied(Outcome outcome);

  /** The term ended first. A command that was {@code proposed} may yet be applied elsewhere. */
  default void abandoned(boolean proposed) {}

  /** The log took too long, and this step is dropped unproposed. */
  default void shed() {}

  /** When nobody waits any more. Only a step that has a deadline may be shed. */
  default long deadlineNanos() {
    return Long.MAX_VALUE;
  }
}
