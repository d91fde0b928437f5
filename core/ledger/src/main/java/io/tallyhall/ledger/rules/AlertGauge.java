package io.tallyhall.ledger.rules;

import io.tallyhall.api.LimitExtras;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AlertWatch;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.state.LedgerState;

/** How much of a watched period's limit some work takes, with refunded work left out of both. */
final class AlertGauge {
  private static final int[] DENIAL_STAGES = {99, 90, 50};

  private AlertGauge() {}

  /** {@code work} is the period's {@code used + overage}. */
  static int percent(LedgerState ledger, Account home, AlertWatch watch, long work) {
    return percentOf(watch.cap(), ledger, home, watch, work);
  }

  /** The same, of an earlier limit of that period. */
  static int percentOf(long limit, LedgerState ledger, Account home, AlertWatch watch, long work) {
    int percent =
        percentOf(limit, watch, work, ledger.usesFormat8() ? refundedRoom(home, watch) : 0);
    // A deleted limit gets no room from the refunds of those that it had replaced.
    return ledger.usesFormat9()
            && watch.history().takenOver() > 0
            && !home.limitSet().limit(watch.budget().limit()).live()
        ? Math.min(
            percent,
            percentOf(
                limit, watch, work, home.peek(watch.budget()).pool().adjustments().refunded()))
        : percent;
  }

  private static int percentOf(long limit, AlertWatch watch, long work, long refunded) {
    // A census may be from before the work that a refund has just taken back.
    long standing = Math.max(0, work + watch.history().takenOver() - refunded);
    long cap = limit - refunded;
    if (cap <= 0) {
      return standing == 0 ? 0 : LimitExtras.HIGHEST_PERCENT;
    }
    return (int) Math.min(standing * 100 / cap, LimitExtras.HIGHEST_PERCENT);
  }

  /**
   * A request may be denied only because it is large. So a denial is told again once the work has
   * reached a later stage, which is named by the percentage at which it begins.
   */
  static int denialStage(int percent) {
    for (int stage : DENIAL_STAGES) {
      if (percent >= stage) {
        return stage;
      }
    }
    return 0;
  }

  /** What refunds have added to the period's limit, and to those that it has taken over. */
  private static long refundedRoom(Account home, AlertWatch watch) {
    Allotment pool = home.peek(watch.budget());
    long takenOver = watch.history().takenOver();
    long ofReplaced = 0;
    if (takenOver > 0) {
      Limit own = home.limitSet().limit(watch.budget().limit());
      for (Limit other : home.limitSet().akinTo(own)) {
        Allotment old = home.periods(other.id()).find(pool.period().startMs());
        if (other.id() != own.id()
            && other.spec().sharesItsSizeWith(own.spec())
            && old != null
            && old.period().hasBoundsOf(pool.period())) {
          ofReplaced = Math.min(takenOver, ofReplaced + old.pool().adjustments().refunded());
        }
      }
    }
    return pool.pool().adjustments().refunded() + ofReplaced;
  }
}
