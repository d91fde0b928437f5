package io.tallyhall.ledger.subjects;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Per;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Transition;
import java.util.List;

/**
 * The encoded bytes that are reserved for the counters of each subject and member, whether or not
 * it has them yet. That covers every limit in full use. Amounts near the greatest, with overage and
 * refunds in every period, can take twice as much, which the heap's margin holds.
 */
public record RowSizes(int ofSubject, int ofMember) {
  public static final RowSizes NONE = new RowSizes(0, 0);

  /** Half of the longest counter without holds, which pay for their own part. */
  private static final int COUNTER_BYTES = 20;

  /** Half of the longest window. */
  private static final int WINDOW_BYTES = 312;

  /** Half of a row's head, which cannot grow, and so is margin for the counters. */
  private static final int MARGIN_BYTES = 24;

  /** For the live limits, or for those of the change that waits if they take more. */
  public static RowSizes of(LimitSet limitSet) {
    RowSizes now =
        limitSet.hasUnpooled() ? of(limitSet.live().stream().map(Limit::terms).toList()) : NONE;
    return limitSet.settings().scheduled() == null
        ? now
        : now.orMore(of(Transition.ofWaiting(limitSet, limitSet.settings()).limitsAfter()));
  }

  public static RowSizes of(List<PlanLimit> limits) {
    return new RowSizes(bytesPer(Per.SUBJECT, limits), bytesPer(Per.MEMBER, limits));
  }

  public RowSizes orMore(RowSizes other) {
    return new RowSizes(Math.max(ofSubject, other.ofSubject), Math.max(ofMember, other.ofMember));
  }

  public int of(Per level) {
    return level == Per.SUBJECT ? ofSubject : ofMember;
  }

  public long bytesOf(long subjects, long members) {
    return subjects * ofSubject + members * ofMember;
  }

  private static int bytesPer(Per level, List<PlanLimit> limits) {
    int bytes = 0;
    for (PlanLimit limit : limits) {
      bytes += limit.spec().per() == level ? bytesOf(limit.spec()) : 0;
    }
    return Math.max(0, bytes - MARGIN_BYTES);
  }

  /** A row keeps the current period and the last. */
  private static int bytesOf(LimitSpec spec) {
    if (spec.windowMs() > 0) {
      return COUNTER_BYTES + WINDOW_BYTES;
    }
    return spec.isEndless() ? COUNTER_BYTES : 2 * COUNTER_BYTES;
  }
}
