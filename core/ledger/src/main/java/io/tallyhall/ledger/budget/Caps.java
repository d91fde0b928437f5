package io.tallyhall.ledger.budget;

import io.tallyhall.api.PlanLimit;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All that raises or cuts the caps of a workspace's periods, at its home. */
public record Caps(Account account) {

  /** Gives the limit's size to its {@code current} period, and to any that is funded ahead. */
  public void resize(Limit limit, Period current, ResizeRule rule, ChangeRule format, long nowMs) {
    raiseRoom(
        account.limitSet().resizedIn(limit, current, format, nowMs),
        current,
        nowMs,
        pool -> {
          pool.resume(Rollover.of(limit.spec()));
          pool.resize(limit.size(), rule, account.roomVersion());
        });
  }

  /** The current period must be stored. */
  public void grant(Limit limit, String key, long amount, long nowMs) {
    Period current = account.peek(limit.id(), nowMs).period();
    raiseRoom(
        limit,
        current,
        nowMs,
        pool -> {
          if (pool.period().equals(current)) {
            pool.grant(key, amount);
          }
        });
  }

  /** The period that holds {@code timeMs} must be stored. */
  public void giveBack(Limit limit, long room, long timeMs) {
    Allotment current = account.touch(limit.id(), timeMs);
    raiseRoom(
        limit,
        current.period(),
        timeMs,
        pool -> {
          if (pool.equals(current)) {
            pool.giveBack(room);
          }
        });
  }

  /**
   * Besides {@link #adjust}, the one step in which a cap may rise. It ends every proof, so its
   * caller may be answered once {@link Account#settledVersion} has reached the new version.
   *
   * @param change for each of the limit's pools that has not ended
   */
  private void raiseRoom(Limit limit, Period current, long nowMs, Consumer<Allotment> change) {
    account.adopt(account.limitSet().with(limit));
    account.open(limit.id(), current, nowMs, nowMs);
    account.periods(limit.id()).unpackAfter(nowMs);
    for (Allotment pool : account.periods(limit.id()).unpacked()) {
      if (pool.period().endMs() > nowMs) {
        change.accept(pool);
        if (account.isShared() && pool.pool().falls()) {
          pool.gatherIfInArrears();
        }
      }
    }
    account.settleIfAlone();
  }

  /** Gives the budget that pool's grants and credit, if they differ. Its cap follows. */
  public void adjust(Budget budget, Pool changed) {
    Allotment pool = account.touch(budget.limit(), budget.periodStartMs());
    if (!pool.pool().equals(changed)) {
      pool.adjust(changed, account.roomVersion() + 1);
      if (account.isShared()) {
        pool.gatherIfInArrears();
      }
      announceCredit();
    }
  }

  void announceCredit() {
    account.adopt(account.limitSet().with(account.credits().ends()));
    account.settleIfAlone();
  }

  /** Notes what that much usage has spent of the budget's grants. No cap changes. */
  public void book(Budget budget, long used) {
    if (account.has(budget)) {
      account.touch(budget.limit(), budget.periodStartMs()).book(used);
    }
  }

  /**
   * What must be gathered before the PUT takes over that limit's usage. A limit that returns is
   * among them, since it must not take over its own.
   */
  public List<Budget> countedFor(PlanLimit put, @Nullable Limit continued, long nowMs) {
    if (!account.isShared() || continued == null || !continued.spec().isPooled()) {
      return List.of();
    }
    return Stream.concat(
            Stream.of(continued),
            Stream.ofNullable(account.limitSet().find(put.name(), put.spec()))
                .filter(same -> !same.live()))
        .filter(limit -> account.hasPeriod(limit.id(), nowMs))
        .map(limit -> account.budgetAt(limit.id(), nowMs))
        .toList();
  }

  /** The budgets of which holders may have something free that a cut wants. */
  public List<Budget> beingCut() {
    return where(allotment -> allotment.pool().isBeingCut());
  }

  /** Among those that are not packed. */
  List<Budget> where(Predicate<Allotment> wanted) {
    List<Budget> budgets = new ArrayList<>();
    for (Limit limit : account.limitSet().limits()) {
      for (Allotment allotment : account.periods(limit.id()).unpacked()) {
        if (wanted.test(allotment)) {
          budgets.add(new Budget(limit.id(), allotment.period().startMs()));
        }
      }
    }
    return budgets;
  }
}
