package io.tallyhall.ledger.backup;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.ledger.LostKeys;
import io.tallyhall.ledger.limits.Period;
import java.util.List;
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
    long nowMs) {
  /** Merging runs in the command line and never in apply, so it may use that machine's zones. */
  public interface Calendar {
    /** Fits a period into the gap between the stored ones. Null if the zone is unknown. */
    @Nullable Period periodWithin(LimitSpec spec, Period gap, long timeMs);
  }
}
