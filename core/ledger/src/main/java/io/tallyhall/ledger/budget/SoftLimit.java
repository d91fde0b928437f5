package io.tallyhall.ledger.budget;

import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.Rules;

/**
 * Denies only what {@link SoftHolds} does, so no holder needs any of its budget, which stays at
 * home. Holders count all work as overage, and the budget repays as much of it as it can. Home
 * gathers it only to learn that usage.
 */
final class SoftLimit implements LimitKind {
  static final LimitKind KIND = new SoftLimit();

  @Override
  public boolean isSoft() {
    return true;
  }

  @Override
  public boolean needsTheTimeOfAnEnd(LimitSpec spec) {
    return !spec.isPooled();
  }

  @Override
  public long billed(long work) {
    return work;
  }

  @Override
  public long need(Use use, long held, long asked) {
    return 0;
  }

  @Override
  public boolean isCovered(long held, long work) {
    return work == 0;
  }

  @Override
  public long shortfall(Use use, long need, long free, long room) {
    return 0;
  }

  @Override
  public void count(Allotment share, Use use, long held, long asked, long overage) {
    if (use.holds()) {
      share.countUnpaid(0, asked, use == Use.HOLD ? 1 : 0);
    } else {
      share.countUnpaid(asked, -held, use == Use.END_HOLD ? -1 : 0);
    }
  }

  @Override
  public void payClaim(Allotment pool, Use use, long held, long asked, long overage) {
    pool.noteElsewhere(SoftUsage.of(use, held, asked));
  }

  @Override
  public void countClaim(Allotment share, Use use, long held, long asked, long overage) {
    count(share, use, held, asked, overage);
    share.noteElsewhere(SoftUsage.of(use, held, asked).negated());
  }

  @Override
  public Standing read(long cap, BudgetCounters sum, long repaid) {
    return standing(cap, sum.used() + sum.overage(), sum.held());
  }

  static Standing standing(long cap, long work, long held) {
    long used = Math.min(cap, bounded(work));
    return new Standing(cap, used, bounded(held), bounded(work - used));
  }

  /** Before cluster format 8 nothing bounded such a sum, so it may have wrapped around. */
  private static long bounded(long sum) {
    return sum < 0 ? Rules.MAX_AMOUNT : Math.min(sum, Rules.MAX_AMOUNT);
  }
}
