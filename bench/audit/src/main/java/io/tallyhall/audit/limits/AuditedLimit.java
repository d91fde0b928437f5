package io.tallyhall.audit.limits;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Party;
import java.util.List;
import java.util.function.LongFunction;

/**
 * A name with one spec, and what was done to it.
 *
 * @param index its place among its workspace's limits, the same in every process
 * @param party whose counter it is; none if the limit is pooled
 * @param isFollowed if not, it stands for all other parties' counters, of which nothing is judged
 */
record AuditedLimit(
    int index,
    String name,
    LimitSpec spec,
    LongFunction<AuditedPeriod> periods,
    SentChanges changes,
    List<SentChange> grants,
    Party party,
    boolean isFollowed) {

  AuditedPeriod periodAt(long epochMs) {
    return periods.apply(epochMs);
  }

  boolean hasBoundaryAt(long epochMs) {
    return periodAt(epochMs).startMs() == epochMs || periodAt(epochMs - 1).endMs() == epochMs;
  }

  /** A lifetime's start may be given as any instant. */
  boolean startsPeriodAt(long epochMs) {
    return periodAt(epochMs).isLifetime() || periodAt(epochMs).startMs() == epochMs;
  }
}
