package io.tallyhall.ledger.budget;

import io.tallyhall.api.Rules;

/** Admits nothing beyond its budget. Work that passes it all the same is overage. */
class HardLimit implements LimitKind {
  static final LimitKind KIND = new HardLimit();

  @Override
  public long billed(long work) {
    return work;
  }

  @Override
  public long need(Use use, long held, long asked) {
    return (use.holds() ? asked : billed(asked)) - held;
  }

  @Override
  public long shortfall(Use use, long need, long free, long room) {
    if (use.isAdmission() && room < need) {
      return DENIED;
    } else if (need <= free) {
      return 0;
    }
    return room > free ? UNKNOWN : need - free;
  }

  @Override
  public void count(Allotment share, Use use, long held, long asked, long overage) {
    if (use == Use.HOLD) {
      share.hold(asked);
    } else if (use == Use.GROW) {
      share.grow(asked);
    } else {
      share.charge(Math.max(0, billed(asked) - held - overage));
      if (overage > 0) {
        share.addOverage(overage);
      }
      if (use == Use.END_HOLD) {
        share.settle(held, billed(asked));
      }
    }
  }

  /**
   * Each term of {@code used} only rises, so it never falls, whenever they were read. A sum over
   * several instants can count a released hold beside its successor.
   */
  @Override
  public Standing read(long cap, BudgetCounters sum, long repaid) {
    long covered = Math.min(repaid, sum.overage());
    long used = sum.used() + covered;
    long overage = Math.min(sum.overage() - covered, Rules.MAX_AMOUNT);
    return new Standing(cap, used, Math.min(sum.held(), cap - used), overage);
  }
}
