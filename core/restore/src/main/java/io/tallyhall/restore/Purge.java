package io.tallyhall.restore;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.api.WorkspaceChange;
import io.tallyhall.ledger.limits.Lifecycle;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * One purge of a workspace, and whether the logs show a new life after it. A PUT that comes in time
 * calls a purge off, and the usage must then stay.
 *
 * @param endsFromMs it cannot have ended before
 * @param isEndKnown whether it ended just then, unless it was called off
 * @param puts those that may have followed its beginning
 * @param hasUndatedPuts whether some may have come at any time
 */
record Purge(
    long beganMs, long endsFromMs, boolean isEndKnown, List<Put> puts, boolean hasUndatedPuts) {
  /** It takes the retention, which is at least a day, and an hour more. */
  static final long SHORTEST_MS = Rules.MAX_TTL_MS;

  static final long SLACK_MS = MissingChanges.WRONG_CLOCK_MS;

  enum Outcome {
    ENDED,
    /** It was called off, or no call has come since. */
    NOT_ENDED,
    UNKNOWN
  }

  /**
   * Either version is 0 if it is not known.
   *
   * @param before the version that the workspace or the limit had reached before the purge
   */
  record Put(long sentAtMs, long version, long before, boolean isOfTheWorkspace) {
    boolean beginsAgain() {
      return version > 0 && version <= before;
    }

    boolean goesOn() {
      return before > 0 && version == before + 1;
    }
  }

  /** The one that is under way in the image, and those that began later, in order. */
  static List<Purge> allOf(LimitSet imaged, long imageMs, List<LoggedChange> log) {
    List<LoggedChange.Timed> later =
        LoggedChange.only(LoggedChange.Timed.class, log)
            .filter(line -> followsTheImage(line, imaged, imageMs))
            .sorted(Comparator.comparingLong(LoggedChange.Timed::timeMs))
            .toList();
    boolean undated = !LoggedChange.only(ChangeLine.class, log).allMatch(ChangeLine::isDated);
    List<Purge> purges = new ArrayList<>();
    Lifecycle life = imaged.settings().life();
    if (life.isPurging()) {
      boolean isLastStage = life.stage() == Lifecycle.Stage.EXPIRING;
      long endsFromMs = life.nextStageAtMs() + (isLastStage ? 0 : SHORTEST_MS);
      List<Put> puts = putsAround(imageMs, imaged.settings().version(), imaged, later);
      purges.add(new Purge(imageMs, endsFromMs, isLastStage, puts, undated));
    }
    for (WorkspaceLine line : LoggedChange.only(WorkspaceLine.class, later).toList()) {
      boolean isNew =
          line.sentAtMs() + SHORTEST_MS - SLACK_MS > imageMs
              && (line.version() > imaged.settings().version() || !purges.isEmpty());
      if (isNew && line.request().action().equals(new WorkspaceChange.Delete(true))) {
        List<Put> puts = putsAround(line.sentAtMs(), line.version(), imaged, later);
        purges.add(new Purge(line.sentAtMs(), line.sentAtMs() + SHORTEST_MS, false, puts, undated));
      }
    }
    return purges;
  }

  private static boolean followsTheImage(LoggedChange.Timed line, LimitSet imaged, long imageMs) {
    boolean mayBeNewer =
        switch (line) {
          case ChangeLine it -> it.version() == 0 || it.version() > imaged.versionOf(it.name());
          case WorkspaceLine it -> it.version() > imaged.settings().version();
          default -> false;
        };
    return line.timeMs() > imageMs - (mayBeNewer ? SLACK_MS : 0);
  }

  /** {@code version} is the workspace's as the purge began. */
  private static List<Put> putsAround(
      long beganMs, long version, LimitSet imaged, List<LoggedChange.Timed> lines) {
    List<Put> puts = new ArrayList<>();
    Map<String, Long> reached = new HashMap<>();
    for (LoggedChange.Timed line : lines) {
      boolean isEarlier = line.timeMs() < beganMs - SLACK_MS;
      if (line instanceof ChangeLine it && it.request() instanceof Request.PutLimit) {
        if (isEarlier) {
          reached.put(it.name(), it.version());
        } else {
          long before = reached.getOrDefault(it.name(), imaged.versionOf(it.name()));
          puts.add(new Put(it.sentAtMs(), it.version(), before, false));
        }
      } else if (line instanceof WorkspaceLine it
          && it.request().action() instanceof WorkspaceChange.Put
          && !isEarlier
          && (it.version() > version || it.timeMs() > beganMs + SLACK_MS)) {
        puts.add(new Put(it.sentAtMs(), it.version(), version, true));
      }
    }
    return puts;
  }

  Outcome outcome(long[] workMs) {
    long firstWorkMs = firstOf(LongStream.of(workMs));
    long firstMs = firstCallMs(workMs);
    if (firstMs == Answer.NEVER
        || firstMs < endsFromMs - SLACK_MS
        || puts.stream().anyMatch(this::callsItOff)) {
      return Outcome.NOT_ENDED;
    } else if (puts.stream().anyMatch(put -> put.sentAtMs >= firstMs && put.beginsAgain())) {
      return Outcome.ENDED;
    } else if (puts.stream().anyMatch(Put::goesOn)) {
      return Outcome.NOT_ENDED;
    }
    // Work with no PUT before it had the default plan, which a deleted workspace does not get.
    if (!hasUndatedPuts && puts.stream().allMatch(put -> put.sentAtMs - SLACK_MS > firstWorkMs)) {
      return Outcome.ENDED;
    }
    boolean wasNeverCalledOff =
        !hasUndatedPuts && puts.stream().allMatch(put -> put.sentAtMs - SLACK_MS > endsFromMs);
    return isEndKnown && wasNeverCalledOff ? Outcome.ENDED : Outcome.UNKNOWN;
  }

  /** The workspace's next version, given before the purge can have ended. */
  private boolean callsItOff(Put put) {
    return put.isOfTheWorkspace && put.goesOn() && put.sentAtMs < endsFromMs - SLACK_MS;
  }

  long firstCallMs(long[] workMs) {
    return firstOf(
        LongStream.concat(LongStream.of(workMs), puts.stream().mapToLong(Put::sentAtMs)));
  }

  /** Of those that surely came after its beginning. */
  private long firstOf(LongStream timesMs) {
    return timesMs.filter(timeMs -> timeMs > beganMs + SLACK_MS).min().orElse(Answer.NEVER);
  }
}
