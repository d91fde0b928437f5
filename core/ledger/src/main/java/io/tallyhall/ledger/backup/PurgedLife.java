package io.tallyhall.ledger.backup;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.ledger.limits.Lifecycle;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Tells which of a workspace's lines are from before a purge ended. Its versions and meters begin
 * again after that, so those lines, and an image from before, say nothing of the present customer.
 *
 * @param endedByMs the lines from before this instant are of a purged life
 * @param hasTheImage whether the image is of that life too
 */
record PurgedLife(long endedByMs, boolean hasTheImage) {
  /** It takes the retention, which is at least a day, and an hour more. */
  private static final long SHORTEST_PURGE_MS = Rules.MAX_TTL_MS;

  private static final long SLACK_MS = MissingChanges.WRONG_CLOCK_MS;

  /**
   * @param endsFromMs it cannot have ended before
   * @param isEndKnown whether it ended just then, unless the workspace was put again
   * @param version that of the workspace's settings
   */
  private record Purge(long beganMs, long endsFromMs, boolean isEndKnown, long version) {}

  /**
   * @param imaged empty if the image lacks the workspace
   * @param imageMs 0 if the image is lost
   */
  static PurgedLife of(LimitSet imaged, long imageMs, List<LoggedChange> log, List<WorkLine> work) {
    List<LoggedChange.Timed> puts =
        LoggedChange.only(LoggedChange.Timed.class, log)
            .filter(line -> isAPut(line) && followsTheImage(line, imaged, imageMs))
            .sorted(Comparator.comparingLong(LoggedChange.Timed::timeMs))
            .toList();
    long beganAgainMs =
        purges(imaged, imageMs, log).stream()
            .mapToLong(purge -> firstCallAfter(purge, puts, imaged, log, work))
            .filter(timeMs -> timeMs != Answer.NEVER)
            .max()
            .orElse(0);
    // Otherwise only a purge can have left it with no limit for so long after a line.
    return beganAgainMs > 0
        ? new PurgedLife(beganAgainMs - SLACK_MS, true)
        : new PurgedLife(
            Math.min(imageMs, createdAtMs(imaged)) - SHORTEST_PURGE_MS - SLACK_MS, false);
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

  /** The one that is under way in the image, and those that began later. */
  private static List<Purge> purges(LimitSet imaged, long imageMs, List<LoggedChange> log) {
    List<Purge> purges = new ArrayList<>();
    Lifecycle life = imaged.settings().life();
    if (life.isPurging()) {
      boolean isLastStage = life.stage() == Lifecycle.Stage.EXPIRING;
      long endsFromMs = life.nextStageAtMs() + (isLastStage ? 0 : SHORTEST_PURGE_MS);
      purges.add(
          new Purge(imageMs - SLACK_MS, endsFromMs, isLastStage, imaged.settings().version()));
    }
    LoggedChange.only(WorkspaceLine.class, log)
        .filter(line -> line.request().action().equals(new WorkspaceChange.Delete(true)))
        .filter(line -> followsTheImage(line, imaged, imageMs))
        .map(it -> new Purge(it.timeMs(), it.timeMs() + SHORTEST_PURGE_MS, false, it.version()))
        .forEach(purges::add);
    return purges;
  }

  private static boolean followsTheImage(LoggedChange.Timed line, LimitSet imaged, long imageMs) {
    long imagedVersion =
        line instanceof ChangeLine one ? imaged.versionOf(one.name()) : imaged.settings().version();
    boolean isNewer = versionOf(line) == 0 || versionOf(line) > imagedVersion;
    return line.timeMs() > imageMs + (isNewer ? -SLACK_MS : 0);
  }

  /** The first call of a new life. There is none if a call came in time to end the purge. */
  private static long firstCallAfter(
      Purge purge,
      List<LoggedChange.Timed> puts,
      LimitSet imaged,
      List<LoggedChange> log,
      List<WorkLine> work) {
    LoggedChange.Timed put =
        puts.stream().filter(line -> line.timeMs() >= purge.beganMs).findFirst().orElse(null);
    long workMs =
        work.stream()
            .mapToLong(WorkLine::timeMs)
            .filter(timeMs -> timeMs > purge.beganMs + SLACK_MS)
            .min()
            .orElse(Answer.NEVER);
    long firstMs = put == null ? workMs : Math.min(put.timeMs(), workMs);
    // Work with no PUT before it had the default plan, which a deleted workspace does not get.
    boolean isNew =
        (put != null && put.timeMs() - SLACK_MS <= workMs)
            ? beginsAgain(put, purge, imaged, log)
            : LoggedChange.only(ChangeLine.class, log).allMatch(ChangeLine::isDated);
    return isNew && firstMs >= purge.endsFromMs - SLACK_MS ? firstMs : Answer.NEVER;
  }

  private static boolean isAPut(LoggedChange line) {
    return (line instanceof WorkspaceLine whole
            && whole.request().action() instanceof WorkspaceChange.Put)
        || (line instanceof ChangeLine one && one.request() instanceof Request.PutLimit);
  }

  private static long versionOf(LoggedChange.Timed line) {
    return line instanceof ChangeLine one ? one.version() : ((WorkspaceLine) line).version();
  }

  private static boolean beginsAgain(
      LoggedChange.Timed put, Purge purge, LimitSet imaged, List<LoggedChange> log) {
    long before =
        put instanceof ChangeLine one
            ? LoggedChange.only(ChangeLine.class, log)
                .filter(it -> it.name().equals(one.name()) && it.timeMs() < purge.beganMs)
                .filter(it -> imaged.version() == 0 || it.timeMs() > createdAtMs(imaged))
                .mapToLong(ChangeLine::version)
                .reduce(imaged.versionOf(one.name()), Math::max)
            : purge.version;
    long version = versionOf(put);
    boolean goesOn = before > 0 && version == before + 1;
    return (version > 0 && version <= before)
        || (purge.isEndKnown && put.timeMs() >= purge.endsFromMs && !goesOn);
  }

  /** The greatest long if it has had no limit. */
  private static long createdAtMs(LimitSet imaged) {
    return imaged.remembered().stream().mapToLong(Limit::createdAtMs).min().orElse(Answer.NEVER);
  }
}
