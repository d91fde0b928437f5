package io.tallyhall.ledger;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.PlanLimit;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.ResizeRule;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitBounds;
import io.tallyhall.ledger.limits.Pauses;
import io.tallyhall.ledger.limits.Period;
import org.jspecify.annotations.Nullable;

/** Puts and deletes limits at home. Its callers have checked that the workspace can take that. */
record LimitEditor(Ledger ledger, Account account, ResizeRule rule) {
  /** The stored period, or else the leader's. Null if the entry's time is not in that. */
  static @Nullable Period currentPeriod(
      Account account, PlanLimit put, @Nullable Period leaders, long nowMs) {
    Limit same = account.limitSet().find(put.name(), put.spec());
    Period period =
        same != null && account.hasPeriod(same.id(), nowMs)
            ? account.peek(same.id(), nowMs).period()
            : leaders;
    return period != null && period.contains(nowMs) ? period : null;
  }

  /**
   * Replaces any other limit of its name. Holders adopt whole limit sets, so none is without both.
   */
  Limit put(PlanLimit put, Period current) {
    Limit limit =
        account.limitSet().afterPut(put, ChangeRule.of(ledger.usesFormat7()), ledger.timeMs());
    Limit live = account.limitSet().live(put.name());
    if (live != null && live.id() != limit.id()) {
      delete(put.name());
    }
    if (ledger.usesFormat7()) {
      AlertRules.keepListsOfEndedPeriods(account, limit, ledger.timeMs());
    } else {
      limit = LimitBounds.withRoomInFormat6(account.limitSet(), limit, current, ledger.timeMs());
    }
    account.caps().resize(stamped(limit), current, rule, ledger.timeMs());
    if (!limit.spec().isPooled()) {
      // If it has handed this period's counters on, they come back.
      continueCounters(limit, limit);
    }
    return limit;
  }

  /**
   * Has a limit that was just put go on from the other's current period, whose usage home knows.
   */
  void succeed(Limit old, Limit successor) {
    long nowMs = ledger.timeMs();
    if (!account.hasPeriod(old.id(), nowMs)) {
      return;
    } else if (!successor.spec().isPooled()) {
      continueCounters(old, successor);
      return;
    }
    Budget from = account.budgetAt(old.id(), nowMs);
    Budget to = account.budgetAt(successor.id(), nowMs);
    boolean samePeriod =
        ledger.usesFormat7() && account.peek(from).period().hasBoundsOf(account.peek(to).period());
    if (samePeriod) {
      AlertRules.carryOver(account, from, to);
    }
    account.caps().takeOver(from, to, ChangeRule.of(ledger.usesFormat7()), samePeriod);
  }

  private void continueCounters(Limit old, Limit successor) {
    account
        .limitSet()
        .handingOn(counterOf(old), counterOf(successor), ledger.timeMs())
        .forEach(account::define);
  }

  private CounterKey counterOf(Limit limit) {
    return new CounterKey(limit.id(), account.peek(limit.id(), ledger.timeMs()).period().endMs());
  }

  Limit delete(String name) {
    Limit live = requireNonNull(account.limitSet().live(name));
    Limit deleted = live.changed(live.size(), false);
    account.define(stamped(deleted));
    account.caps().stopRollover(deleted, ledger.timeMs());
    return deleted;
  }

  /** With the time, if it is being deleted or put again. */
  private Limit stamped(Limit limit) {
    Limit before = account.limitSet().find(limit.name(), limit.spec());
    boolean switched = ledger.isUpgraded() && before != null && before.live() != limit.live();
    int mostPauses = ledger.usesFormat7() ? Pauses.MOST_KEPT : Pauses.MAX_SPANS;
    return switched ? limit.switchedAt(ledger.timeMs(), mostPauses) : limit;
  }
}
