package io.tallyhall.ledger.backup;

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
    var life = new PurgedLife(createdMs - Purge.SHORTEST_MS - Purge.SLACK_MS, false, false);
    for (Purge purge : Purge.allOf(imaged, imageMs, log)) {
      life =
          switch (purge.outcome(workMs)) {
            case ENDED -> new PurgedLife(purge.endsFromMs() - Purge.SLACK_MS, true, false);
            case UNKNOWN -> new PurgedLife(life.endedByMs, life.hasTheImage, true);
            case NOT_ENDED -> life;
          };
    }
    return life;
  }

  boolean has(LoggedChange change) {
    return switch (change) {
      case ChangeLine line -> line.isDated() && line.timeMs() < endedByMs;
      case LoggedChange.Timed line -> line.timeMs() < endedByMs;
      case LoggedChange.OfOverride line -> line.timeMs() < endedByMs;
      default -> false;
    };
  }

  /** A line that the backup should know, and does not, may only have a wrong date. */
  boolean has(WorkLine line, boolean isInTheBackup) {
    return line.timeMs() < endedByMs && (hasTheImage || isInTheBackup);
  }
}
