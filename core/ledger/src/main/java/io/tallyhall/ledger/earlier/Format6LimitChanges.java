package io.tallyhall.ledger.earlier;

import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.Request;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.limits.FilledPut;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.rules.LimitChanges;
import io.tallyhall.ledger.state.LedgerState;
import org.jspecify.annotations.Nullable;

/** Before cluster format 7, a caller's PUT had other bounds, and took nothing over. */
final class Format6LimitChanges extends LimitChanges {
  private static final int FORMAT_5_LIMITS_EVER = 512;

  Format6LimitChanges(LedgerState ledger, Account account, Command.Change change) {
    super(ledger, account, change);
  }

  @Override
  protected @Nullable String refusalToGrow(LimitSet limitSet, boolean addsAName, boolean isNew) {
    String refusal = super.refusalToGrow(limitSet, addsAName, isNew);
    boolean isFull = !ledger.usesFormat6() && limitSet.limits().size() == FORMAT_5_LIMITS_EVER;
    return refusal == null && isNew && isFull
        ? "a workspace may have "
            + FORMAT_5_LIMITS_EVER
            + " different limits, deleted ones included"
        : refusal;
  }

  @Override
  protected @Nullable String refusalByBounds(LimitSet limitSet, PlanLimit put, Period period) {
    return null;
  }

  @Override
  protected @Nullable Limit predecessorOf(FilledPut put) {
    return null;
  }

  /** The message is stored with the change's key, so it must stay as it was. */
  @Override
  protected String conflictWith(Limit live, Request.PutLimit put) {
    return "a PUT changes only the size, rollover and alert_at; to change the meter, period, every, sliding, soft, per, time_zone or anchor, add \"replace\": true";
  }
}
