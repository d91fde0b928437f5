package io.tallyhall.range.leader;

import io.tallyhall.ledger.command.Outcome;

/**
 * Waits for a command or a read's place in the log. Exactly one of applied, abandoned and shed is
 * called.
 */
public interface LogStep {
  void applied(Outcome outcome);

  /** The term ended first. A command that was {@code proposed} may yet be applied elsewhere. */
  default void abandoned(boolean proposed) {}

  /** The log took too long, and this step is dropped unproposed. */
  default void shed() {}

  /** When the caller stops waiting. Only a step that has a deadline may be shed. */
  default long deadlineNanos() {
    return Long.MAX_VALUE;
  }
}
