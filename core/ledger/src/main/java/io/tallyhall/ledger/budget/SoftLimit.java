package io.tallyhall.ledger.budget;

import io.tallyhall.api.Rules;

/**
 * Denies nothing, so no holder needs any of its budget, which stays at home. Holders count all work
 * as overage, and the budget repays as much of it as it can.
 */
final class SoftLimit implements LimitKind {
  static final LimitKind KIND = new SoftLimit();

  @Override
  public boolean isSoft() {
    return true;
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

  /** Nothing bounds the holds, so their sum may even have wrapped around. */
  @Override
  public Standing read(long cap, BudgetCounters sum, long repaid) {
    long work = sum.used() + sum.overage();
    long used = Math.min(cap, work);
    long held = sum.held() < 0 ? Rules.MAX_AMOUNT : Math.min(sum.held(), Rules.MAX_AMOUNT);
    return new Standing(cap, used, held, work - used);
  }
}
