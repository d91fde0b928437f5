package io.tallyhall.ledger.earlier;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Adjustments;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.ResizeRule;
import io.tallyhall.ledger.budget.WalletKeeper;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitBounds;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Pauses;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.rules.LimitEditor;
import io.tallyhall.ledger.state.LedgerState;
import org.jspecify.annotations.Nullable;

/** Before cluster format 7, a PUT opened no wallet, and left alerts to the next review. */
final class Format6LimitEditor extends LimitEditor {
  Format6LimitEditor(LedgerState ledger, Account account, ResizeRule rule) {
    super(ledger, account, rule);
  }

  @Override
  protected Limit prepare(Limit limit, Period current) {
    return LimitBounds.withRoomInFormat6(account.limitSet(), limit, current, ledger.timeMs());
  }

  @Override
  protected void watchForAlerts(Limit put) {}

  @Override
  protected boolean wentInAnEarlierPeriod(Limit limit) {
    return false;
  }

  @Override
  protected @Nullable WalletKeeper resize(Limit limit, Period current) {
    if (WalletKeeper.of(account, limit, ledger.entryTimeMs()) != null) {
      return super.resize(limit, current);
    }
    account.caps().resize(limit, current, rule, ChangeRule.FORMAT_6, ledger.timeMs());
    return null;
  }

  /**
   * Takes what is used and held of the old limit off its successor's current period. What the old
   * one had taken over from that same period is counted there already. Home must know the usage of
   * both.
   */
  @Override
  protected void succeed(Budget old, Budget successor) {
    Allotment from = account.peek(old);
    Allotment to = account.peek(successor);
    long takenOver =
        Adjustments.takenOver(
            from.takenOfSize(),
            from.pool().adjustments().takenOver(),
            to.takenOfSize(),
            to.pool().adjustments().takenOver());
    account.caps().adjust(successor, to.pool().with(to.pool().adjustments().takingOver(takenOver)));
  }

  @Override
  protected void noteJoin(LimitSet before, Limit old, Limit put, Period current) {}

  /** Before cluster format 3, a limit did not note when it came and went. */
  @Override
  protected Limit switched(Limit limit) {
    return ledger.isUpgraded() ? limit.switchedAt(ledger.timeMs(), Pauses.MAX_SPANS) : limit;
  }
}
