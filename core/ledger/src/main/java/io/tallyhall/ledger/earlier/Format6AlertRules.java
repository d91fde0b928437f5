package io.tallyhall.ledger.earlier;

import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AlertWatch;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.rules.AlertRules;
import io.tallyhall.ledger.state.LedgerState;
import java.util.List;

/**
 * In cluster format 6, each period of a live limit was judged alone, by the limit's latest list.
 */
final class Format6AlertRules extends AlertRules {
  Format6AlertRules(LedgerState ledger, Account home, long nowMs) {
    super(ledger, home, nowMs);
  }

  @Override
  protected int stillTold(AlertWatch watch, Limit limit, int percent) {
    return reached(limit, watch, percent);
  }

  @Override
  protected boolean tellsOfAnEmptyRow(Limit limit, Budget budget) {
    return false;
  }

  @Override
  protected List<Limit> limitsToWatch() {
    return home.limitSet().live();
  }

  @Override
  protected AlertWatch pastItsEnd(AlertWatch watch, Limit limit) {
    return watch;
  }

  @Override
  protected long chainedAsOfMs() {
    return Long.MIN_VALUE;
  }

  @Override
  protected boolean numbersDenialsApart() {
    return false;
  }
}
