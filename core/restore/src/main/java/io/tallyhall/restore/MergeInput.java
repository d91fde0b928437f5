package io.tallyhall.restore;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.ledger.command.LostKeys;
import io.tallyhall.ledger.limits.Period;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a restore knows beside the images.
 *
 * @param lostKeys those of the files that could not be read
 * @param forgottenThroughMs keys that ended by then may have expired; 0 if none has
 * @param timeMs no image, change or line of work is later
 * @param clockErrorMs how far the clock of the log of changes may be from the cluster's
 * @param otherZoneRules the editions of the old nodes' zone rules that differ from the calendar's
 * @param nowMs when the restore runs. It only names periods, so that a repeat loads the same items.
 * @param slacksMs by the place of each line whose time is rough, how much later it may be
 */
public record MergeInput(
    WorkLog work,
    List<LoggedChange> changes,
    List<LostKeys> lostKeys,
    long forgottenThroughMs,
    long timeMs,
    Calendar calendar,
    long clockErrorMs,
    List<String> otherZoneRules,
    long nowMs,
    Map<String, Long> slacksMs) {
  /** No time is rougher than a minute. */
  static final long MOST_SLACK_MS = 60_000;

  /** Merging runs in the command line and never in apply, so it may use that machine's zones. */
  public interface Calendar {
    /** Fits a period into the gap between the stored ones. Null if the zone is unknown. */
    @Nullable Period periodWithin(LimitSpec spec, Period gap, long timeMs);
  }

  boolean hasLogs() {
    return !work.isEmpty() || !changes.isEmpty();
  }

  public MergeInput with(List<LoggedChange> others) {
    return new MergeInput(
        work,
        others,
        lostKeys,
        forgottenThroughMs,
        timeMs,
        calendar,
        clockErrorMs,
        otherZoneRules,
        nowMs,
        slacksMs);
  }

  MergeInput withoutLogs() {
    return new MergeInput(
        new WorkLog(List.of(), key -> key),
        List.of(),
        lostKeys,
        forgottenThroughMs,
        timeMs,
        calendar,
        clockErrorMs,
        otherZoneRules,
        nowMs,
        Map.of());
  }
}
