package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.plan.Period;
import io.tallyhall.range.leader.ProposalPipeline;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs a workspace's census rounds, one at a time, and answers the calls that wait for them. */
final class CensusTaker {
  private static final long ASK_AGAIN_NANOS = 40_000_000;
  private static final long GIVE_UP_NANOS = 1_000_000_000;
  private static final int MAX_READERS = 50_000;

  private final ProposalPipeline pipeline;
  private final KnownHolders holders;
  private final BudgetAllocator allocator;

  /** Budgets that holders have claims on, which the next census must count. */
  private final Set<Budget> claimed = new LinkedHashSet<>();

  private final List<CensusWaiter> waiting = new ArrayList<>();
  private final List<CensusWaiter> beingCounted = new ArrayList<>();
  private @Nullable CensusRound round;
  private long nextCensusId;
  private long askedAtNanos;

  CensusTaker(ProposalPipeline pipeline, KnownHolders holders, BudgetAllocator allocator) {
    this.pipeline = pipeline;
    this.holders = holders;
    this.allocator = allocator;
    // Consecutive from a random start: ordered under this leader, and distinct from any other's.
    nextCensusId = pipeline.node().random().nextLong(1, 1L << 62);
  }

  /** False if too many wait already, and the reader has been refused. */
  boolean enqueue(CensusWaiter reader) {
    if (waiting.size() >= MAX_READERS) {
      reader.giveUp();
      return false;
    }
    return waiting.add(reader);
  }

  boolean isUnderWay() {
    return round != null;
  }

  /** The round under way, if all its answers are in. */
  @Nullable CensusRound completeRound() {
    return round != null && round.isComplete() ? round : null;
  }

  boolean shouldBegin(Account account) {
    return round == null
        && (!waiting.isEmpty()
            || allocator.hasUnpaidClaims()
            || account.settledVersion() < account.plan().version());
  }

  void noteClaims(EscrowMessage.Report report) {
    report.claims().forEach(claim -> claim.needs().forEach(need -> claimed.add(need.budget())));
  }

  /** False if the report is no answer to an incomplete round. */
  boolean accept(Account account, EscrowMessage.Report report) {
    CensusRound current = round;
    if (current == null || report.census() != current.id || current.isComplete()) {
      return false;
    }
    current.accept(report);
    Position next = CensusRound.successor(report);
    if (next != null && current.ask(next)) {
      question(account, current, next);
    }
    return true;
  }

  /** Repeats the question to silent holders if that is due, and ends a round that is too old. */
  boolean askAgain(Account account) {
    long now = pipeline.node().nanos();
    CensusRound current = round;
    if (current == null || current.isComplete() || now - askedAtNanos < ASK_AGAIN_NANOS) {
      return false;
    }
    askedAtNanos = now;
    current.silent().forEach(holder -> question(account, current, holder));
    if (now - current.startedAtNanos > GIVE_UP_NANOS) {
      allocator.forgetClaims();
      endRound();
    }
    return true;
  }

  /** Ends a complete round with its sum, and begins the next if anyone needs one. */
  void advance(Account account, @Nullable CensusRound complete, Census sum) {
    if (complete != null) {
      holders.publish(sum, complete.tickets);
      long timeMs = Math.max(sum.latestMs(), pipeline.ledger().timeMs());
      beingCounted.removeIf(reader -> reader.tryAnswer(account, sum, timeMs));
      endRound();
    }
    if (shouldBegin(account)) {
      beginRound(account);
    }
  }

  void giveUpOnLateReaders() {
    long now = pipeline.node().nanos();
    removeWhere(reader -> now - reader.sinceNanos > GIVE_UP_NANOS, CensusWaiter::giveUp);
  }

  void evictReaders() {
    removeWhere(_ -> true, CensusWaiter::evict);
  }

  static Set<Budget> liveBudgets(Account account, long timeMs) {
    return account.plan().live().stream()
        .filter(limit -> account.hasPeriod(limit.id(), timeMs))
        .map(limit -> account.budgetAt(limit.id(), timeMs))
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  private void beginRound(Account account) {
    long nowMs = pipeline.nowMs();
    Set<Budget> budgets = new LinkedHashSet<>();
    claimed.forEach(budget -> budgets.addAll(storedAs(account, budget)));
    claimed.clear();
    budgets.addAll(liveBudgets(account, nowMs));
    waiting.removeIf(reader -> !reader.openPeriods(account));
    waiting.forEach(reader -> budgets.addAll(reader.budgets(account, nowMs)));
    beingCounted.addAll(waiting);
    waiting.clear();
    allocator.scarce().retainAll(budgets);
    Set<Budget> recalled = new LinkedHashSet<>(allocator.scarce());
    if (account.settledVersion() < account.plan().version()) {
      recalled.addAll(account.budgetsBeingCut());
      budgets.addAll(recalled);
    }
    askedAtNanos = pipeline.node().nanos();
    CensusRound begun =
        new CensusRound(
            nextCensusId++,
            account,
            askedAtNanos,
            List.copyOf(budgets),
            recalled,
            holders.tickets());
    round = begun;
    for (Position holder : holders.positions()) {
      begun.ask(holder);
      question(account, begun, holder);
    }
  }

  /**
   * Under version 1 a holder worked out its own periods, so it may claim one that home lacks. That
   * would be counted with a cap of 0. It is told of home's periods around it, and takes those.
   */
  private List<Budget> storedAs(Account account, Budget budget) {
    if (account.has(budget)) {
      return List.of(budget);
    }
    int limit = budget.limit();
    Period around = pipeline.periods().find(account, limit, budget.periodStartMs());
    List<Budget> stored = new ArrayList<>();
    if (around != null) {
      for (long timeMs : List.of(around.startMs(), around.endMs())) {
        pipeline.periods().open(account, limit, timeMs);
        if (account.hasPeriod(limit, timeMs)) {
          stored.add(account.budgetAt(limit, timeMs));
        }
      }
    }
    return stored;
  }

  private void endRound() {
    waiting.addAll(beingCounted);
    beingCounted.clear();
    round = null;
  }

  private void question(Account account, CensusRound current, Position holder) {
    holders.sendNotice(account, holder, current.id, current.budgets, current.recalled);
  }

  private void removeWhere(Predicate<CensusWaiter> chosen, Consumer<CensusWaiter> action) {
    for (List<CensusWaiter> readers : List.of(beingCounted, waiting)) {
      List<CensusWaiter> leaving = new ArrayList<>();
      readers.removeIf(reader -> chosen.test(reader) && leaving.add(reader));
      leaving.forEach(action);
    }
  }
}
