package io.tallyhall.ledger.rules;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.PlanLimit;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.ResizeRule;
import io.tallyhall.ledger.budget.WalletKeeper;
import io.tallyhall.ledger.budget.WalletOpener;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitBounds;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Pauses;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.state.LedgerState;
import org.jspecify.annotations.Nullable;

/** Puts and deletes limits at home. Its callers have checked that the workspace can take that. */
public record LimitEditor(LedgerState ledger, Account account, ResizeRule rule) {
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
        account.limitSet().afterPut(put, ChangeRule.of(ledger.usesFormat7()), ledger.timeMs());
    LimitSet before = account.limitSet();
    Limit live = before.live(put.name());
    if (live != null && live.id() != limit.id()) {
      delete(put.name());
    }
    if (ledger.usesFormat7()) {
      AlertRules.keepListsOfEndedPeriods(account, limit, ledger.timeMs());
    } else {
      limit = LimitBounds.withRoomInFormat6(account.limitSet(), limit, current, ledger.timeMs());
    }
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
    if (ledger.usesFormat7()) {
      AlertRules.watchFrom(account, limit, ledger.timeMs());
    }
    return limit;
  }

  private boolean wentInAnEarlierPeriod(Limit limit) {
    return ledger.usesFormat7()
        && limit.wentBefore(account.preview(limit.id(), ledger.timeMs()).period());
  }

  /** Returns the keeper of the limit's wallet if it has one, which has yet to set its caps. */
  private @Nullable WalletKeeper resize(Limit limit, Period current) {
    long nowMs = ledger.timeMs();
    WalletKeeper keeper = WalletKeeper.of(account, limit, ledger.entryTimeMs());
    if (keeper == null && (!ledger.usesFormat7() || limit.spec().extras().rollover() == 0)) {
      account.caps().resize(limit, current, rule, ChangeRule.of(ledger.usesFormat7()), nowMs);
      if (ledger.usesFormat7()
          && limit.spec().takesGrants()
          && account.peek(limit.id(), nowMs).pool().falls()) {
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
    Budget from = account.budgetAt(old.id(), nowMs);
    Budget to = account.budgetAt(successor.id(), nowMs);
    if (!ledger.usesFormat7()) {
      account.caps().takeOver(from, to);
    } else if (account.peek(from).period().hasBoundsOf(account.peek(to).period())) {
      AlertRules.carryOver(account, from, to);
    }
  }

  private void noteJoin(LimitSet before, Limit old, Limit put, Period current) {
    if (before.hasCountersOf(put, current)
        && ledger.usesFormat7()
        && account.hasPeriod(old.id(), ledger.timeMs())) {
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
    account.caps().stopRollover(deleted, ledger.timeMs());
    WalletKeeper keeper = WalletKeeper.of(account, deleted, ledger.entryTimeMs());
    if (keeper != null) {
      keeper.stopRollover();
    }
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
