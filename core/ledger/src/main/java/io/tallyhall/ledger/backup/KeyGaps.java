package io.tallyhall.ledger.backup;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.LostKeys;
import java.util.List;

/**
 * Where a key that the backup lacks may have been billed all the same.
 *
 * @param forgottenThroughMs keys that ended by then may have expired; 0 if none has
 */
record KeyGaps(long forgottenThroughMs, List<LostKeys> lost) {
  long lostThroughMsAt(Position position) {
    return LostKeys.throughMsAt(lost, position);
  }
}
