package io.tallyhall.restore;

import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.ledger.command.RestoreItem;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.List;

/**
 * Tells which of a workspace's lines are from before a purge ended. Its versions and meters begin
 * again after that, so those lines, and an image from before, say nothing of the present customer.
 *
 * @param endedByMs the lines from before this instant are of a purged life
 * @param hasTheImage whether the image is of that life too
 * @param isInDoubt whether a later purge may have ended, and nothing shows it
 */
record PurgedLife(long endedByMs, boolean hasTheImage, boolean isInDoubt) {
  /**
   * @param imaged empty if the image lacks the workspace
   * @param imageMs 0 if the image is lost
   * @param workMs the times of its bills and releases
   */
  static PurgedLife of(LimitSet imaged, long imageMs, List<LoggedChange> log, long[] workMs) {
    long createdMs =
        imaged.remembered().stream().mapToLong(Limit::createdAtMs).reduce(imageMs, Math::min);
    // Only a purge can have left it with no limit for so long after a line.
    long endedByMs = createdMs - Purge.SHORTEST_MS - Purge.SLACK_MS;
    // A version goes back only after a purge, whose line is then missing.
    boolean isInDoubt =
        LoggedChange.only(WorkspaceLine.class, log)
            .anyMatch(
                it ->
                    it.version() < imaged.settings().version()
                        && it.sentAtMs() > imageMs + Purge.SHORTEST_MS);
    for (Purge purge : Purge.allOf(imaged, imageMs, log)) {
      Purge.Outcome outcome = purge.outcome(workMs);
      if (outcome == Purge.Outcome.ENDED) {
        return endedBy(purge, log, workMs);
      }
      isInDoubt |= outcome == Purge.Outcome.UNKNOWN;
    }
    return new PurgedLife(endedByMs, false, isInDoubt);
  }

  /** Or by a later purge, which is judged by the new life's lines alone. */
  private static PurgedLife endedBy(Purge purge, List<LoggedChange> log, long[] workMs) {
    long firstCallMs = purge.firstCallMs(workMs);
    // A deletion may be sent again for as long as the purge runs.
    long endedByMs =
        LoggedChange.only(WorkspaceLine.class, log)
            .filter(line -> line.request().action() instanceof WorkspaceChange.Delete)
            .mapToLong(line -> line.timeMs() + 1)
            .filter(timeMs -> timeMs <= firstCallMs)
            .reduce(purge.endsFromMs() - Purge.SLACK_MS, Math::max);
    var ended = new PurgedLife(endedByMs, true, false);
    List<LoggedChange> rest = log.stream().filter(line -> !ended.has(line)).toList();
    PurgedLife later = of(LimitSet.EMPTY, endedByMs, rest, workMs);
    return later.hasTheImage ? later : new PurgedLife(endedByMs, true, later.isInDoubt);
  }

  boolean has(LoggedChange change) {
    return switch (change) {
      case ChangeLine line -> line.isDated() && line.timeMs() < endedByMs;
      case LoggedChange.Timed line -> line.timeMs() < endedByMs;
      case LoggedChange.OfOverride line -> line.timeMs() < endedByMs;
      default -> false;
    };
  }

  boolean has(RestoreItem.OfRecord stored) {
    return stored.record().decidedAtMs() < endedByMs;
  }

  /** A line that the backup should know, and does not, may only have a wrong date. */
  boolean has(WorkLine line, boolean isInTheBackup) {
    return line.timeMs() < endedByMs && (hasTheImage || isInTheBackup);
  }
}
