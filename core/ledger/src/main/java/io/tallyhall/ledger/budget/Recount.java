package io.tallyhall.ledger.budget;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.PaidBy;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Count.Holding;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.wallet.Restatement;
import io.tallyhall.ledger.wallet.Statement;
import io.tallyhall.ledger.wallet.Usage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Works out all that home knows of a split workspace from its holders' own usage and holds. That
 * follows a possible loss, after which no running total of transfers, claims or tallies holds.
 * Where nothing was lost, no figure that a caller can read changes.
 */
public final class Recount {
  /** What one of home's budgets has elsewhere, and all its holds. */
  private static final class Sums {
    BudgetCounters ofOthers = BudgetCounters.ZERO;
    final List<Holding> holdings = new ArrayList<>();
  }

  private final Account home;
  private final Count count;
  private final long nowMs;
  private final Map<Budget, Sums> sums = new HashMap<>();

  /** Gives home the limits and periods that it lacks, and the room of the refunds that survive. */
  private Recount(Account home, Count count, long nowMs) {
    this.home = home;
    this.count = count;
    this.nowMs = nowMs;
    takeLostLimits();
    count.totals().forEach(total -> home.open(total.limit(), total.period(), nowMs));
    for (Count.Total total : count.totals()) {
      sumsAt(total.limit(), total.period().middleMs())
          .ifPresent(it -> it.ofOthers = it.ofOthers.plus(total.counters()));
    }
    for (Holding holding : count.holdings()) {
      sumsAt(holding.limit(), holding.throughMs()).ifPresent(it -> it.holdings.add(holding));
    }
    for (Budget budget : budgetsOf(home)) {
      if (restatementOf(budget) == null) {
        Allotment pool = touch(home, budget);
        pool.giveBackOnly(pool.counters().plus(sumsOf(budget).ofOthers).refunded().room());
      }
    }
  }

  /** The instants that part holds which a wallet must tell apart, in order. */
  public static List<Long> cuts(Account home) {
    return home.schedules.stream()
        .filter(WalletSchedule::isOpen)
        .flatMap(schedule -> new Restatement(schedule.wallet).edgesOfHoldingSpans())
        .distinct()
        .sorted()
        .toList();
  }

  /** How much must end of which holds before {@link #rebuild}. This changes nothing. */
  public static List<Holding> excess(Account home, Count count, long nowMs) {
    return new Recount(home.ownedBy(new Object()), count, nowMs).excess();
  }

  /** Every holder must have been {@link #restart restarted}, and there must be no excess. */
  public static void rebuild(Account home, Count count, long nowMs) {
    new Recount(home, count, nowMs).rebuild();
  }

  /**
   * Leaves a holder with no budget, and all its periods gathered. A split leaves the counters of
   * holds behind, so they are taken from the holds themselves.
   */
  public static void restart(Account holder, List<Holding> holdings) {
    Map<Budget, Usage> held = new HashMap<>();
    for (Holding holding : holdings) {
      if (holder.hasPeriod(holding.limit(), holding.throughMs())) {
        held.merge(
            holder.budgetAt(holding.limit(), holding.throughMs()),
            new Usage(0, holding.amount(), holding.holds()),
            Usage::plus);
      }
    }
    for (Budget budget : budgetsOf(holder)) {
      Allotment share = touch(holder, budget);
      Usage own = held.getOrDefault(budget, Usage.NONE).plus(Usage.ofWork(share.work()));
      share.restart(own.held(), own.holds());
      share.setTold(Usage.NONE.minus(own), isTallied(holder, budget));
    }
  }

  /** For a hold that is ended because nothing covers it. Home will say how much of it fits. */
  public static void bill(Account holder, int limit, long timeMs, long work) {
    if (holder.hasPeriod(limit, timeMs)) {
      holder.touch(limit, timeMs).addOverage(holder.kind(limit).billed(work));
    }
  }

  /** Only home's own definitions hold, but the holders' usage and records need those ids. */
  private void takeLostLimits() {
    LimitSet own = home.limitSet();
    List<Limit> limits = new ArrayList<>(own.limits());
    count.limitsBeyondHomes().forEach(lost -> limits.add(lost.lostAt(nowMs)));
    if (count.limitSetVersion() > 0) {
      home.adopt(own.with(limits, own.settings(), count.limitSetVersion() + 1));
    }
  }

  private List<Holding> excess() {
    List<Holding> excess = new ArrayList<>();
    for (Budget budget : budgetsOf(home)) {
      Restatement wallet = restatementOf(budget);
      boolean isFinal = home.peek(budget).pool().adjustments().paidBy() != null;
      Map<Optional<Restatement.Closed>, Holding> bySpan = new LinkedHashMap<>();
      for (Holding holding : sumsOf(budget).holdings) {
        bySpan.merge(
            Optional.ofNullable(wallet)
                .map(it -> it.closedSpanOf(keyOf(budget), holding.throughMs())),
            holding,
            Holding::plus);
      }
      bySpan.forEach(
          (closed, holding) ->
              excess.add(
                  closed
                      .map(span -> holding.beyond(span.held(), span.holds()))
                      .orElseGet(
                          () ->
                              isFinal
                                  ? holding
                                  : holding.beyond(roomForHolds(budget), Long.MAX_VALUE))));
    }
    excess.removeIf(holding -> holding.amount() == 0 && holding.holds() == 0);
    return excess;
  }

  /** What has been read as used comes before any hold. */
  private long roomForHolds(Budget budget) {
    if (home.kind(budget.limit()).isSoft()) {
      return Rules.MAX_AMOUNT;
    }
    Allotment pool = home.peek(budget);
    BudgetCounters all = pool.counters().plus(sumsOf(budget).ofOthers);
    long used = all.used() + Math.min(pool.repaid(), all.overage());
    Restatement wallet = restatementOf(budget);
    return wallet == null
        ? Math.max(0, pool.pool().cap() - used)
        : wallet.roomForHolds(keyOf(budget), used);
  }

  private void rebuild() {
    for (Budget budget : budgetsOf(home)) {
      Allotment pool = touch(home, budget);
      BudgetCounters others = sumsOf(budget).ofOthers;
      pool.restart(pool.counters().held(), pool.counters().openHolds());
      pool.setTold(
          new Usage(others.used() + others.overage(), others.held(), others.openHolds()),
          isTallied(home, budget));
      pool.boundKnownWork();
      pool.noteCountIsComplete();
      if (restatementOf(budget) == null) {
        pool.recount(others);
        restatePayers(budget);
      }
    }
    noteLatestKeys();
    WalletKeeper.all(home, nowMs).forEach(this::restate);
    home.absorbed = home.absorbed.ofAtLeast(count.merges());
    home.settleIfAlone();
  }

  /** A final period's wallet has forgotten it, so the credit that lost work took stays spent. */
  private void restatePayers(Budget budget) {
    Allotment pool = touch(home, budget);
    Adjustments adjustments = pool.pool().adjustments();
    PaidBy was = adjustments.paidBy();
    if (was != null) {
      long used =
          UsageRows.standing(home, budget, pool.counters().plus(sumsOf(budget).ofOthers)).used();
      long paid =
          Math.clamp(
              was.size() + was.grants() + was.credit(),
              Math.max(0, used - adjustments.refunded()),
              used);
      long credit = Math.clamp(paid - was.size() - was.grants(), 0, was.credit());
      long grants = Math.clamp(paid - was.size(), 0, was.grants());
      var payers =
          new PaidBy(paid - grants - credit, grants, credit, was.creditExpired(), was.creditLeft());
      pool.setPool(pool.pool().with(adjustments.withPayers(payers)));
    }
  }

  /** A key's time tells its span, so no span may begin before the last of them. */
  private void noteLatestKeys() {
    for (WalletSchedule schedule : home.schedules.all) {
      schedule.noteKeyAt(Math.min(count.latestMs(), schedule.wallet.dueAtMs() - 1));
    }
    count.holdings().forEach(it -> WalletKeeper.noteKey(home, it.limit(), it.throughMs()));
  }

  private void restate(WalletKeeper keeper) {
    var restatement = new Restatement(keeper.schedule.wallet);
    for (CounterKey period : keeper.schedule.wallet.outlook().periods()) {
      Allotment pool = keeper.poolOf(period);
      Sums all = sumsOf(new Budget(period.limit(), pool.period().startMs()));
      BudgetCounters counters = pool.counters().plus(all.ofOthers);
      restatement.restate(
          period,
          counters.used() + counters.overage(),
          counters.refunded().room(),
          all.holdings.stream()
              .map(it -> new Restatement.Held(it.throughMs(), it.amount(), it.holds()))
              .toList());
    }
    restatement.finish();
    for (Statement statement : keeper.schedule.wallet.statements()) {
      Allotment pool = keeper.poolOf(statement.period());
      pool.recount(
          sumsOf(new Budget(statement.period().limit(), pool.period().startMs())).ofOthers,
          statement);
    }
    keeper.publish();
  }

  /** Null unless a wallet sets that budget's cap. */
  private @Nullable Restatement restatementOf(Budget budget) {
    return home.peek(budget).peekTally().stage == Tally.Stage.ABSENT
        ? null
        : new Restatement(
            requireNonNull(home.wallets().openFor(home.limitSet().limit(budget.limit()))));
  }

  private CounterKey keyOf(Budget budget) {
    return Wallets.keyOf(budget.limit(), home.peek(budget));
  }

  private Sums sumsOf(Budget budget) {
    return sums.computeIfAbsent(budget, _ -> new Sums());
  }

  /** Empty for a period that is too old to be kept. */
  private Optional<Sums> sumsAt(int limit, long timeMs) {
    return home.hasPeriod(limit, timeMs)
        ? Optional.of(sumsOf(home.budgetAt(limit, timeMs)))
        : Optional.empty();
  }

  private static boolean isTallied(Account account, Budget budget) {
    return account.limitSet().limit(budget.limit()).spec().takesGrants();
  }

  private static Allotment touch(Account account, Budget budget) {
    return account.touch(budget.limit(), budget.periodStartMs());
  }

  private static List<Budget> budgetsOf(Account account) {
    List<Budget> budgets = new ArrayList<>();
    for (Limit limit : account.limitSet().limits()) {
      for (Period period : account.periods(limit.id()).periods()) {
        budgets.add(new Budget(limit.id(), period.startMs()));
      }
    }
    return budgets;
  }

  /** Packs the periods that are over, since a recount has touched them all. */
  public static void pack(Account account, long nowMs) {
    account.limitSet().limits().forEach(limit -> account.tidy(limit.id(), nowMs));
  }
}
