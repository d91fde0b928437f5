package io.tallyhall.ledger.rules;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.PlanLimit;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Alerts;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.ResizeRule;
import io.tallyhall.ledger.budget.WalletKeeper;
import io.tallyhall.ledger.budget.WalletOpener;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Pauses;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.state.LedgerState;
import org.jspecify.annotations.Nullable;

/** Puts and deletes limits at home. Its callers have checked that the workspace can take that. */
public class LimitEditor {
  protected final LedgerState ledger;
  protected final Account account;
  protected final ResizeRule rule;

  protected LimitEditor(LedgerState ledger, Account account, ResizeRule rule) {
    this.ledger = ledger;
    this.account = account;
    this.rule = rule;
  }

  public Account account() {
    return account;
  }

  public ResizeRule rule() {
    return rule;
  }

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
   *
   * @param latestAlike the limit whose current period it goes on from. Home must know that usage.
   */
  public Limit put(PlanLimit put, Period current, @Nullable Limit latestAlike) {
    Limit predecessor =
        latestAlike == null || wentInAnEarlierPeriod(latestAlike) ? null : latestAlike;
    Limit limit =
        account.limitSet().afterPut(put, Rulebook.of(ledger).changeRule(), ledger.timeMs());
    LimitSet before = account.limitSet();
    Limit live = before.live(put.name());
    if (live != null && live.id() != limit.id()) {
      delete(put.name());
    }
    limit = prepare(limit, current);
    WalletKeeper keeper = resize(stamped(limit), current);
    if (!limit.spec().isPooled()) {
      // If it has handed this period's counters on, they come back.
      continueCounters(limit, limit);
    }
    if (predecessor != null) {
      succeed(predecessor, limit);
      noteJoin(before, predecessor, limit, current);
    }
    if (keeper != null) {
      keeper.put(limit, predecessor, ledger.timeMs());
    }
    watchForAlerts(limit);
    return limit;
  }

  /** Returns the limit as it is to be put. */
  protected Limit prepare(Limit limit, Period current) {
    if (ledger.usesFormat9()) {
      AlertRules.keepToldThresholds(account, limit);
    }
    AlertRules.keepListsOfEndedPeriods(ledger, account, limit);
    if (ledger.usesFormat9()) {
      AlertRules.watchHiddenRow(account, limit, ledger.timeMs());
    }
    if (ledger.usesFormat8()) {
      UncountedRaises.beforePutting(ledger, account, limit);
    }
    return limit;
  }

  protected void watchForAlerts(Limit put) {
    AlertRules.watchFrom(ledger, account, put);
    if (ledger.usesFormat8() && !ledger.usesFormat9() && account.hasAlerts()) {
      Alerts.followLateChange(account, put.id(), ledger.timeMs(), ledger.entryTimeMs());
    }
  }

  protected boolean wentInAnEarlierPeriod(Limit limit) {
    return limit.wentBefore(account.preview(limit.id(), ledger.timeMs()).period());
  }

  /** Returns the keeper of the limit's wallet if it has one, which has yet to set its caps. */
  protected @Nullable WalletKeeper resize(Limit limit, Period current) {
    long nowMs = ledger.timeMs();
    WalletKeeper keeper = WalletKeeper.of(account, limit, ledger.entryTimeMs());
    if (keeper == null && limit.spec().extras().rollover() == 0) {
      account.caps().resize(limit, current, rule, Rulebook.of(ledger).changeRule(), nowMs);
      if (limit.spec().takesGrants() && account.peek(limit.id(), nowMs).pool().falls()) {
        // A refund must tell the work that fitted before this cut from the overage after it.
        new WalletOpener(account, nowMs, ledger.entryTimeMs()).open(limit);
      }
      return null;
    }
    account.define(limit);
    if (keeper == null) {
      keeper = new WalletOpener(account, nowMs, ledger.entryTimeMs()).first(limit);
    }
    account.open(limit.id(), current, nowMs, nowMs);
    return keeper;
  }

  private void succeed(Limit old, Limit successor) {
    long nowMs = ledger.timeMs();
    if (!account.hasPeriod(old.id(), nowMs)) {
      return;
    } else if (!successor.spec().isPooled()) {
      continueCounters(old, successor);
      return;
    }
    succeed(account.budgetAt(old.id(), nowMs), account.budgetAt(successor.id(), nowMs));
  }

  /** Their wallet lets the two share a size, so only the alerts are left to carry over. */
  protected void succeed(Budget from, Budget to) {
    if (account.peek(from).period().hasBoundsOf(account.peek(to).period())) {
      AlertRules.carryOver(ledger, account, from, to);
    }
  }

  protected void noteJoin(LimitSet before, Limit old, Limit put, Period current) {
    if (before.hasCountersOf(put, current) && account.hasPeriod(old.id(), ledger.timeMs())) {

      account
          .limitSet()
          .joining(before, counterOf(put), counterOf(old), ledger.timeMs())
          .ifPresent(account::define);
    }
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

  public Limit delete(String name) {
    Limit live = requireNonNull(account.limitSet().live(name));
    Limit deleted = live.changed(live.size(), false);
    account.define(stamped(deleted));
    Rulebook.of(ledger).oldCredit().stopRollover(account, deleted, ledger.timeMs());
    WalletKeeper keeper = WalletKeeper.of(account, deleted, ledger.entryTimeMs());
    if (keeper != null) {
      keeper.stopRollover();
    }
    return deleted;
  }

  /** With the time, if it is being deleted or put again. */
  private Limit stamped(Limit limit) {
    Limit before = account.limitSet().find(limit.name(), limit.spec());
    return before != null && before.live() != limit.live() ? switched(limit) : limit;
  }

  protected Limit switched(Limit limit) {
    return limit.switchedAt(ledger.timeMs(), Pauses.MOST_KEPT);
  }
}
