package io.tallyhall.ledger.rules;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.command.KeyRecord;
import io.tallyhall.ledger.limits.Lifecycle;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.List;

/**
 * Tells whether a record has ended with a purge of its workspace. Records expire by the file, so
 * the store may still have it, and its numbers would then name the next life's meters and limits.
 *
 * <p>A purge leaves no trace of a workspace, but it takes over a day in which there is no limit. So
 * what was decided over a day before the first limit is of an earlier life, and nothing else is.
 */
public final class RecordLife {
  /** An hour less than the shortest purge, and far more than two ranges' times can differ. */
  private static final long BETWEEN_LIVES_MS = Rules.MAX_TTL_MS;

  private RecordLife() {}

  /**
   * If so, every reader must take the record for absent.
   *
   * @param remembersSinceMs the start of the retention
   */
  public static boolean hasEnded(KeyRecord record, LimitSet limitSet, long remembersSinceMs) {
    if (needsALimit(record)) {
      return hasEnded(record, limitSet);
    }
    // A call can get this answer while there is no limit, even late in a purge. It must stay true.
    return precedesTheLife(record, limitSet)
        && record.decidedAtMs() <= remembersSinceMs - Lifecycle.MARGIN_MS;
  }

  /** The same for a record that only a workspace with a limit can have made, such as a bill. */
  public static boolean hasEnded(KeyRecord record, LimitSet limitSet) {
    return precedesTheLife(record, limitSet)
        || !(record instanceof KeyRecord.LimitChange || RestoreSteps.isReadable(record, limitSet));
  }

  private static boolean precedesTheLife(KeyRecord record, LimitSet limitSet) {
    List<Limit> limits = limitSet.remembered();
    return limits.isEmpty()
        || keyDecidedAtMs(record) < limits.getFirst().createdAtMs() - BETWEEN_LIVES_MS;
  }

  /** A refund or a late report may come during the purge, and is of its key's life all the same. */
  private static long keyDecidedAtMs(KeyRecord record) {
    return switch (record) {
      case KeyRecord.Refund refund -> refund.keyDecidedAtMs();
      case KeyRecord.Addition added -> added.link().holdDecidedAtMs();
      default -> record.decidedAtMs();
    };
  }

  private static boolean needsALimit(KeyRecord record) {
    return switch (record) {
      case KeyRecord.Voided _, KeyRecord.Bound _ -> false;
      case KeyRecord.LimitChange made ->
          made.change().answer() instanceof Answer.Limit
              || made.change().answer() instanceof Answer.Granted;
      default -> true;
    };
  }
}
