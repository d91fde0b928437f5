package io.tallyhall.range.escrow;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.claims.DenialGrounds;
import io.tallyhall.ledger.state.Holds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A census under way. It is complete only when its answers tile the workspace exactly. */
final class CensusRound {
  final long id;
  final long limitSetVersion;
  final long startedAtNanos;
  final long startedAtMs;
  final List<Budget> budgets;

  /** Whether home was upgraded when it began, and so is every holder that answers. */
  final boolean countsDebts;

  private final Map<Position, EscrowMessage.Report> answers = new HashMap<>();
  private final List<EscrowMessage.Report> tiling = new ArrayList<>();
  private final Set<Position> asked = new TreeSet<>();
  private @Nullable Position uncovered;

  CensusRound(
      long id,
      Account account,
      long nowNanos,
      long nowMs,
      List<Budget> budgets,
      boolean countsDebts) {
    this.id = id;
    this.limitSetVersion = account.limitSet().version();
    this.startedAtNanos = nowNanos;
    this.startedAtMs = nowMs;
    this.budgets = budgets;
    this.countsDebts = countsDebts;
    this.uncovered = account.first();
  }

  /** True the first time for each holder. */
  boolean ask(Position holder) {
    return asked.add(holder);
  }

  List<Position> silent() {
    return asked.stream().filter(holder -> !answers.containsKey(holder)).toList();
  }

  /** A child that answers is skipped if its parent answered before the split, for both of them. */
  void accept(EscrowMessage.Report answer) {
    answers.putIfAbsent(answer.holder().first(), answer);
    while (uncovered != null) {
      EscrowMessage.Report next = answers.get(uncovered);
      if (next == null) {
        return;
      }
      tiling.add(next);
      uncovered = successor(next.bounds());
    }
  }

  /** The holder that follows the one with those bounds, or null at the end of the workspace. */
  static @Nullable Position successor(Bounds bounds) {
    return bounds.last().compareTo(bounds.first().lastOfWorkspace()) < 0
        ? bounds.last().next()
        : null;
  }

  List<EscrowMessage.Report> tiling() {
    return tiling;
  }

  boolean isComplete() {
    return uncovered == null;
  }

  /** The budgets for which every answer is of the odd round that home is still in. */
  List<DenialGrounds.Gathering> gathered(Account account) {
    Set<Budget> behind = new HashSet<>();
    for (EscrowMessage.Report answer : tiling) {
      answer.statuses().stream()
          .filter(status -> status.round() != account.peek(status.budget()).round())
          .forEach(status -> behind.add(status.budget()));
    }
    List<DenialGrounds.Gathering> gathered = new ArrayList<>();
    for (Budget budget : budgets) {
      Allotment pool = account.peek(budget);
      if (pool.isGathered() && !behind.contains(budget)) {
        gathered.add(new DenialGrounds.Gathering(budget, pool.round()));
      }
    }
    return gathered;
  }

  long noExpiryBeforeMs() {
    return tiling.stream().mapToLong(EscrowMessage.Report::noExpiryBeforeMs).min().orElseThrow();
  }

  /** Whether it counts a hold that was already overdue at that time. */
  boolean countsOverdueAt(long timeMs) {
    return withOverdueAt(timeMs).findAny().isPresent();
  }

  Stream<EscrowMessage.Report> withOverdueAt(long timeMs) {
    return tiling.stream()
        .filter(
            answer ->
                answer.expiries().soonestMs()
                    <= Math.min(timeMs, answer.timeMs()) - Holds.GRACE_MS);
  }

  /**
   * Whether it shows that every holder obeys a new limit set, and has returned what its cuts want.
   */
  boolean settles(Account account) {
    return limitSetVersion > account.settledVersion()
        && gathered(account).stream()
            .map(DenialGrounds.Gathering::budget)
            .toList()
            .containsAll(account.caps().beingCut());
  }

  /** The caps are home's as they stand now, so no usage that was counted can exceed them. */
  Census sum(Account account) {
    Map<Budget, BudgetCounters> sums = new HashMap<>();
    long earliestMs = Long.MAX_VALUE;
    long latestMs = 0;
    for (EscrowMessage.Report answer : tiling) {
      answer
          .statuses()
          .forEach(status -> sums.merge(status.budget(), status.counters(), BudgetCounters::plus));
      earliestMs = Math.min(earliestMs, answer.timeMs());
      latestMs = Math.max(latestMs, answer.timeMs());
    }
    // No holder is asked about a period that home has forgotten since the round began.
    List<Census.Total> totals =
        budgets.stream()
            .filter(sums::containsKey)
            .map(budget -> total(account, budget, requireNonNull(sums.get(budget))))
            .toList();
    long firstEndMs =
        tiling.stream().mapToLong(answer -> answer.expiries().soonestMs()).min().orElseThrow();
    return new Census(earliestMs, latestMs, Math.min(earliestMs, firstEndMs - 1), totals);
  }

  /**
   * A claim's denial is counted at home, which may have answered before it judged the claim, while
   * the claim's holder answered after.
   */
  boolean hasEveryDenialOfHome(Account account, Budget budget) {
    return tiling.getFirst().statuses().stream()
        .filter(status -> status.budget().equals(budget))
        .allMatch(status -> status.counters().denials().equals(account.peek(budget).denials()));
  }

  private Census.Total total(Account account, Budget budget, BudgetCounters sum) {
    Allotment pool = account.peek(budget);
    long overage = Math.min(sum.overage(), Rules.MAX_AMOUNT);
    boolean awaitsRepayment =
        countsDebts
            && account.has(budget)
            && !account.kind(budget.limit()).isSoft()
            && overage > pool.repaid()
            && (overage > pool.debt() || !isWhollyAtHome(account, budget));
    return Census.Total.of(account, budget, sum, awaitsRepayment);
  }

  /** Whether every holder has returned what it had, and home has credited that. */
  boolean isWhollyAtHome(Account account, Budget budget) {
    Allotment pool = account.peek(budget);
    for (EscrowMessage.Report answer : tiling) {
      for (EscrowMessage.BudgetStatus status : answer.statuses()) {
        if (status.budget().equals(budget)
            && (status.round() != pool.round()
                || pool.link(answer.holder()).lacks(status.link().given()))) {
          return false;
        }
      }
    }
    return pool.isGathered();
  }
}
