package io.tallyhall.ledger.limits;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Works out which former sizes a limit for each subject or member must remember.
 *
 * @param put the limit's next version, which is not in the set yet
 */
record Peaks(LimitSet limitSet, Limit put, Period current, long nowMs) {
  List<Peak> by(ChangeRule rule) {
    if (rule != ChangeRule.FORMAT_6 && !put.spec().keepsWork()) {
      // It has no overage to repay.
      return List.of();
    }
    Limit predecessor =
        rule != ChangeRule.FORMAT_6 ? rule.predecessorOf(put.terms(), limitSet) : null;
    List<Peak> ended = new ArrayList<>();
    if (put.id() < limitSet.limits().size()) {
      Limit own = limitSet.limit(put.id());
      ended.add(
          predecessor == null
              ? sizeOf(own, put.version(), nowMs)
              : sizeOf(own, own.version(), deletedAtMs(own)));
    }
    CounterKey away = limitSet.successors().after(new CounterKey(put.id(), current.endMs()));
    while (rule != ChangeRule.FORMAT_6 && away != null) {
      ended.addAll(inheritedFrom(limitSet.limit(away.limit())));
      away = limitSet.successors().after(away);
    }
    // Holds take none of a soft size, so even a smaller one may have repaid more than a hard one.
    ended.removeIf(peak -> peak.size() <= put.size() && !peak.hadOtherSoftness());
    List<Peak> kept = requireNonNull(put.sizes()).peaks();
    for (Peak peak : ended.stream().sorted(Comparator.comparingLong(Peak::cutIn)).toList()) {
      kept = peak.after(kept, current.startMs());
    }
    return kept;
  }

  /** A counter that nobody visited has stayed here, and has missed all of that limit's sizes. */
  private List<Peak> inheritedFrom(Limit successor) {
    List<Peak> peaks = new ArrayList<>();
    for (Peak it : requireNonNull(successor.sizes()).peaks()) {
      if (it.periodEndMs() > nowMs) {
        peaks.add(it.asSeenIn(current.endMs(), put.differsInSoftnessFrom(successor)));
      }
    }
    peaks.add(sizeOf(successor, successor.live() ? put.version() : successor.version(), nowMs));
    return peaks;
  }

  private static long deletedAtMs(Limit limit) {
    return limit.pauses().isOngoing() ? limit.pauses().spans().getLast().startMs() : 0;
  }

  private Peak sizeOf(Limit limit, long cutIn, long cutAtMs) {
    Sizes sizes = requireNonNull(limit.sizes());
    return new Peak(
        sizes.size(),
        current.endMs(),
        cutIn,
        sizes.lineage().firstVersion(),
        cutAtMs,
        put.differsInSoftnessFrom(limit));
  }
}
