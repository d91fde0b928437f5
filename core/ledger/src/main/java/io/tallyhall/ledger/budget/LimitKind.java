package io.tallyhall.ledger.budget;

import io.tallyhall.api.LimitSpec;

/**
 * The rules of one kind of limit: what a request needs of it, whether that fits, how it is counted
 * and how the totals read. Apply, claims, checks, reads and restores all ask here. Whatever the
 * kind, a need that is no more than what is free fits.
 */
public interface LimitKind {
  /** From {@link #shortfall}: an admission is known not to fit. */
  long DENIED = -1;

  /** From {@link #shortfall}: too little is free here, but there may be more elsewhere. */
  long UNKNOWN = -2;

  /** For the budget that the workspace's ranges share. */
  static LimitKind of(LimitSpec spec) {
    return spec.isPooled() ? ofOneCounter(spec) : UnpooledLimit.KIND;
  }

  /** For the counter of the workspace, of a subject or of a member. */
  static LimitKind ofOneCounter(LimitSpec spec) {
    if (spec.sliding()) {
      return new SlidingLimit(spec.windowMs());
    } else if (spec.soft()) {
      return SoftLimit.KIND;
    }
    return spec.isConcurrent() ? ConcurrentLimit.KIND : HardLimit.KIND;
  }

  /** For how long work counts beside the budget; 0 if the limit has no window. */
  default long windowMs() {
    return 0;
  }

  /** Whether holds and work take no budget. Home then knows of them only while it is gathered. */
  default boolean isSoft() {
    return false;
  }

  /** Whether a hold's work counts differently according to when the hold ended. */
  default boolean needsTheTimeOfAnEnd(LimitSpec spec) {
    return windowMs() > 0;
  }

  /** Whether its budget is always gathered. */
  default boolean staysAtHome() {
    return windowMs() > 0;
  }

  /** What a granted request takes from what is free; negative for what it gives back. */
  default long paid(Use use, long held, long asked, long overage) {
    return need(use, held, asked) - overage;
  }

  /** Whether a hold of that size surely has the budget for that much work. */
  default boolean isCovered(long held, long work) {
    return need(Use.END_HOLD, held, work) <= 0;
  }

  /** At home, for a claim that it grants. */
  default void payClaim(Allotment pool, Use use, long held, long asked, long overage) {
    pool.payClaim(paid(use, held, asked, overage));
  }

  /** Enters such a claim in its holder's counters. */
  default void countClaim(Allotment share, Use use, long held, long asked, long overage) {
    long paid = paid(use, held, asked, overage);
    share.payClaim(-Math.max(paid, 0));
    count(share, use, held, asked, overage);
    share.payClaim(Math.max(-paid, 0));
  }

  /** How much of that work counts on such a limit. */
  long billed(long work);

  /**
   * What must be paid from the budget; negative for what it gets back.
   *
   * @param held by the hold that ends, or else 0
   */
  long need(Use use, long held, long asked);

  /**
   * How much of the need is overage, or else {@link #DENIED} or {@link #UNKNOWN}.
   *
   * @param room the most that can fit in the whole workspace
   */
  long shortfall(Use use, long need, long free, long room);

  /** Enters it in one holder's counters. The need, less the overage, must be free there. */
  void count(Allotment share, Use use, long held, long asked, long overage);

  /**
   * @param sum over all holders
   * @param repaid how much overage freed budget may have covered
   */
  Standing read(long cap, BudgetCounters sum, long repaid);
}
