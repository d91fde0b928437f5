package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells whether the overdue holds that a census counts are waiting for home. If so, home must not
 * wait for them in turn.
 */
final class PutOffEnds {
  /** By holder, since when the oldest end that home has put off has waited. */
  private final Map<Position, Long> sinceMs = new HashMap<>();

  private boolean allWait;

  void note(Position holder, long waitingSinceMs) {
    sinceMs.merge(holder, waitingSinceMs, Math::min);
  }

  /** Only the holds that were overdue at that time matter. */
  void censusEnded(CensusRound round, long timeMs) {
    List<EscrowMessage.Report> overdue = round.withOverdueAt(timeMs).toList();
    sinceMs.keySet().retainAll(overdue.stream().map(answer -> answer.holder().first()).toList());
    allWait = !overdue.isEmpty() && overdue.stream().allMatch(this::hasTriedItsOldest);
  }

  /** As of the last census. */
  boolean areAllThatIsOverdue() {
    return allWait;
  }

  private boolean hasTriedItsOldest(EscrowMessage.Report answer) {
    return sinceMs.getOrDefault(answer.holder().first(), Long.MAX_VALUE)
        <= answer.expiries().soonestMs();
  }
}
