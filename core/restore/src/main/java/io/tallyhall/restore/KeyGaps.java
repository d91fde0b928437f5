package io.tallyhall.restore;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.command.LostKeys;
import java.util.List;
import java.util.NavigableMap;

/**
 * Where a key that the backup lacks may have been billed all the same.
 *
 * @param forgottenThroughMs keys that ended by then may have expired; 0 if none has
 * @param imageTimes by the first position of each part; 0 for one that is lost
 * @param restoredAtMs when the backup's own cluster was first open after a restore; 0 if it had
 *     none
 */
record KeyGaps(
    long forgottenThroughMs,
    List<LostKeys> lost,
    NavigableMap<Position, Long> imageTimes,
    long restoredAtMs) {
  long imageTimeMsAt(Position position) {
    return requireNonNull(imageTimes.floorEntry(position)).getValue();
  }

  /** 0 where the image is lost, since nothing is left there of what that restore made or undid. */
  long restoredAtMsAt(Position position) {
    return imageTimeMsAt(position) == 0 ? 0 : restoredAtMs;
  }

  /** The latest time of a key of that workspace that may be counted and missing; 0 if none. */
  long missingThroughMsOf(String workspace) {
    Bounds whole = Bounds.ofWorkspace(Position.home(workspace));
    return lost.stream()
        .filter(it -> it.bounds().overlaps(whole))
        .mapToLong(LostKeys::throughMs)
        .reduce(forgottenThroughMs, Math::max);
  }

  /** The latest time of a key there that may be counted and missing; the least long if none. */
  long missingThroughMsAt(Position position) {
    long forgottenMs = Math.min(forgottenThroughMs, imageTimeMsAt(position));
    return Math.max(
        forgottenMs > 0 ? forgottenMs : Long.MIN_VALUE, LostKeys.throughMsAt(lost, position));
  }
}
