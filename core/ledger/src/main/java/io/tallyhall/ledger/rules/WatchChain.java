package io.tallyhall.ledger.rules;

import static java.util.stream.Collectors.toCollection;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AlertWatch;
import io.tallyhall.ledger.budget.Alerts;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.budget.Uncensused.ArmedBalance;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.state.LedgerState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Hands a limit's watch on from each period to the next, so that one which lies within an outage is
 * told as final too. From cluster format 7.
 */
public final class WatchChain {
  private final List<AlertWatch> watches;
  private final Set<Budget> waiting = new HashSet<>();

  WatchChain(LedgerState ledger, Account home, List<AlertWatch> known, long nowMs) {
    watches = new ArrayList<>(known);
    var ended =
        new PriorityQueue<AlertWatch>(Comparator.comparingLong(it -> it.budget().periodStartMs()));
    known.stream()
        .filter(it -> it.lookAtMs() <= nowMs && endOf(home, it) <= nowMs)
        .forEach(ended::add);
    Set<Budget> watched =
        known.stream().map(AlertWatch::budget).collect(toCollection(HashSet::new));
    Set<Integer> limitsWithAGap = new HashSet<>();
    while (!ended.isEmpty()) {
      AlertWatch watch = ended.remove();
      Limit limit = home.limitSet().limit(watch.budget().limit());
      if (limitsWithAGap.contains(limit.id()) || lacksItsNextPeriod(ledger, home, watch, nowMs)) {
        // A later period that was told already would be watched again when the chain reached it.
        limitsWithAGap.add(limit.id());
        waiting.add(watch.budget());
        continue;
      }
      Period next = goesOn(ledger, home, watch) ? nextPeriod(home, watch, nowMs) : null;
      if (next != null && next.endMs() <= nowMs) {
        Budget budget = new Budget(limit.id(), next.startMs());
        if (watched.add(budget)) {
          AlertWatch missed =
              AlertWatch.of(budget, next.endMs(), home.peek(budget).pool().cap())
                  .keeping(watch.percentagesOf(limit));
          missed = ledger.usesFormat9() ? withItsBalance(home, limit, missed) : missed;
          watches.add(missed);
          ended.add(missed);
        }
      }
    }
  }

  /**
   * From cluster format 9, ahead of a change or a wallet's step. Those must find the periods of an
   * outage watched, since they hide the terms and the balance that each one had.
   */
  static void watchMissedPeriods(LedgerState ledger, Account account) {
    List<AlertWatch> known =
        account.alerts().watches().stream()
            .filter(it -> account.limitSet().limit(it.budget().limit()).tellsItsBalance())
            .filter(it -> account.has(it.budget()))
            .toList();
    List<AlertWatch> all = new WatchChain(ledger, account, known, ledger.timeMs()).watches();
    if (all.size() > known.size()) {
      replace(ledger, account, all.subList(known.size(), all.size()));
    }
  }

  /** After a waiting change, the periods that have passed since its instant have their terms. */
  static void armPeriodsAfter(long changedAtMs, LedgerState ledger, Account home) {
    List<AlertWatch> later =
        home.alerts().watches().stream()
            .filter(it -> home.has(it.budget()) && changedAtMs <= it.budget().periodStartMs())
            .filter(it -> endOf(home, it) <= ledger.entryTimeMs())
            .map(it -> withItsBalance(home, home.limitSet().limit(it.budget().limit()), it))
            .toList();
    if (!later.isEmpty()) {
      replace(ledger, home, later);
    }
  }

  private static void replace(LedgerState ledger, Account account, List<AlertWatch> watches) {
    Account home = ledger.accounts().edit(account);
    home.setAlerts(home.alerts().plus(new Alerts(watches, List.of())));
  }

  /**
   * No look met that period while it ran. Beside credit, only its wallet's step knows the balance.
   */
  private static AlertWatch withItsBalance(Account home, Limit limit, AlertWatch missed) {
    Allotment pool = home.peek(missed.budget());
    long below = limit.spec().extras().lowBalance();
    long size = pool.pool().size();
    if (size == 0
        || size >= below
        || !limit.wasLiveIn(pool.period())
        || limit.spec().extras().rollover() > 0
        || home.wallets().openFor(limit) != null
        || home.changeDueAtMs() <= pool.period().startMs()) {
      return missed;
    }
    var armed = new ArmedBalance(new LowBalance(home, limit, pool).id(), below, false);
    return missed.with(missed.history().uncensused().withBalance(armed));
  }

  /** With one for each period that has ended unwatched. */
  List<AlertWatch> watches() {
    return watches;
  }

  /** Whether its period must not be told as final until home's leader has opened later ones. */
  boolean holdsBack(AlertWatch watch) {
    return waiting.contains(watch.budget());
  }

  public static boolean lacksItsNextPeriod(
      LedgerState ledger, Account home, AlertWatch watch, long nowMs) {
    return watch.lookAtMs() <= nowMs
        && endOf(home, watch) <= nowMs
        && goesOn(ledger, home, watch)
        && nextPeriod(home, watch, nowMs) == null;
  }

  /** From when the limit has had its next period. */
  public static long resumesAtMs(Account home, AlertWatch watch) {
    return home.limitSet().limit(watch.budget().limit()).mayBeLiveFrom(endOf(home, watch));
  }

  private static boolean goesOn(LedgerState ledger, Account home, AlertWatch watch) {
    Limit limit = home.limitSet().limit(watch.budget().limit());
    // A waiting change may have deleted it later in the same outage.
    boolean outlivedIt =
        ledger.usesFormat9()
            && limit.liveUntilMs() != Answer.NEVER
            && endOf(home, watch) < limit.liveUntilMs();
    return (limit.live() || outlivedIt)
        && !watch.history().wasHidden()
        && !watch.percentagesOf(limit).isEmpty();
  }

  /** Null until that is stored. It passes over periods that can no longer be read. */
  private static @Nullable Period nextPeriod(Account home, AlertWatch watch, long nowMs) {
    long endMs = endOf(home, watch);
    List<Period> later =
        home.periods(watch.budget().limit()).periods().stream()
            .filter(period -> endMs <= period.startMs() && period.startMs() <= nowMs)
            .toList();
    return later.size() >= Periods.READABLE
            || (!later.isEmpty() && later.getFirst().startMs() <= resumesAtMs(home, watch))
        ? later.getFirst()
        : null;
  }

  private static long endOf(Account home, AlertWatch watch) {
    return home.peek(watch.budget()).period().endMs();
  }
}
