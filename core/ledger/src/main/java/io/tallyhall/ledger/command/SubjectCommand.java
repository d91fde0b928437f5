package io.tallyhall.ledger.command;

import io.tallyhall.api.Position;
import io.tallyhall.api.SetOverride;

/** A command about a subject's row or a key's binding. From cluster format 6. */
public sealed interface SubjectCommand extends Command.OfSubjects {
  /** The command is turned down if a split has taken this away. */
  Position position();

  /**
   * Stores a {@link KeyRecord.Bound} at a key's own position.
   *
   * @param untilMs if this is still to come, the binding is pinned until then
   */
  record Bind(Position position, long offset, long untilMs) implements SubjectCommand {}

  /** Makes a record of a pinned binding, if its time has come. */
  record Unpin(Position position) implements SubjectCommand {}

  /** The same before its time, since its key has ended. From cluster format 7. */
  record UnpinEnded(Position position) implements SubjectCommand {}

  /** Brings a row up to date with its limits and the time, and drops it if nothing is left. */
  record Tidy(Position position) implements SubjectCommand {}

  /** That alert of a party was taken, or is given up. From cluster format 8. */
  record ForgetAlert(Position position) implements SubjectCommand {}

  /** Sets or ends an override of the limit with that id, from the period that starts then. */
  record Resize(Position position, SetOverride request, int limit, long periodStartMs)
      implements SubjectCommand {}
}
