package io.tallyhall.ledger.budget;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Window;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.wallet.Restatement;
import io.tallyhall.ledger.wallet.Statement;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds the one unsplit account that a restore makes of all a workspace's holders. */
public final class WholeAccount {
  private final Account account;
  private final Map<WalletSchedule, Restatement> restatements = new LinkedHashMap<>();

  /**
   * It has no periods as yet.
   *
   * @param home the image whose wallets and alerts it takes, unless that is lost
   */
  public WholeAccount(String workspace, LimitSet limits, @Nullable Account home) {
    Position first = Position.home(workspace);
    account = new Account(workspace, first, HolderName.of(first, 0), false);

    if (home != null) {
      account.schedules = home.schedules.copy();
      account.setAlerts(home.alerts());
    }
    for (WalletSchedule schedule : account.schedules.all) {
      if (schedule.isOpen()) {
        restatements.put(schedule, new Restatement(schedule.wallet));
      } else {
        // Whatever was waiting for it opens it again.
        schedule.rest();
      }
    }
    account.adopt(limits.hasWallets() ? limits.withoutWallets() : limits);
    account.settleIfAlone();
  }

  public void keep(AdoptionLags lags) {
    account.lags = lags;
  }

  /** Null unless a wallet sets that period's cap. */
  public @Nullable Restatement walletOf(int limit, Period period) {
    WalletSchedule schedule = account.wallets().scheduleOf(account.limitSet().limit(limit));
    return schedule != null
            && schedule.wallet.outlook().periods().contains(new CounterKey(limit, period.endMs()))
        ? restatements.get(schedule)
        : null;
  }

  /**
   * For a period of a wallet, the pool's cap must be what the counters take, and is then set anew.
   */
  public void add(int limit, Period period, Pool pool, BudgetCounters counters) {
    boolean soft = account.kind(limit).isSoft();
    // A soft budget counts all work as overage, and then repays what fits.
    long repaid = soft ? counters.used() : 0;
    var own =
        new Allotment(
            period,
            pool.with(pool.cap(), 0),
            new BudgetCounters(
                counters.free() + repaid,
                counters.used() - repaid,
                counters.held(),
                counters.openHolds(),
                counters.overage() + repaid,
                counters.refunded()));
    oweOwnOverage(own, soft);
    own.setPool(pool);
    account.periods(limit).keep(own);
    if (walletOf(limit, period) != null) {
      own.tally().counted = own.talliedUsage();
    }
  }

  public Account finish(long nowMs) {
    restatements.forEach(
        (schedule, restatement) -> {
          restatement.finish();
          schedule.noteKeyAt(Math.min(nowMs, schedule.wallet.dueAtMs() - 1));
          var keeper = new WalletKeeper(account, schedule, nowMs);
          for (Statement statement : schedule.wallet.statements()) {
            if (!account.kind(statement.period().limit()).isSoft()) {
              keeper.poolOf(statement.period()).takeWork(statement);
            }
          }
          keeper.publish();
        });
    return account;
  }

  /** Bills work in a period that the sole holder's wallet has left, and so admits no key to. */
  public static void addLateWork(Account home, int limit, long timeMs, long amount, long nowMs) {
    WalletKeeper keeper =
        requireNonNull(WalletKeeper.of(home, home.limitSet().limit(limit), nowMs));
    keeper.countOpenSpan();
    Allotment pool = home.touch(limit, timeMs);
    pool.addOverage(amount);
    oweOwnOverage(pool, home.kind(limit).isSoft());
    var restatement = new Restatement(keeper.schedule.wallet);
    restatement.addWork(Wallets.keyOf(limit, pool), pool.work() - pool.tally().counted.work());
    pool.tally().counted = pool.talliedUsage();
    restatement.finish();
    keeper.publish();
  }

  private static void oweOwnOverage(Allotment pool, boolean soft) {
    if (soft) {
      pool.raiseDebtTo(pool.counters().overage());
    } else {
      pool.owe(Math.max(0, pool.counters().overage() - pool.debt()));
    }
  }

  /** Whether that period's wallet has left it, and keeps it only for its holds and debts. */
  public static boolean isClosed(Allotment pool) {
    return pool.peekTally().stage == Tally.Stage.CLOSED;
  }

  public static void setWindow(Account whole, int limit, long timeMs, Window window) {
    Allotment own = whole.touch(limit, timeMs);
    own.setPool(own.pool().with(window));
  }

  /** Gives a range's blank account its share of a whole one, as if splits had made that range. */
  public static void install(Account whole, Account blank, long nowMs) {
    Account holder =
        blank.shared
            ? AccountShares.withPeriodsOfSubjects(
                AccountShares.divide(
                    whole, blank.holder(), new Bounds(blank.first(), Position.MAX), 0, nowMs),
                whole,
                nowMs)
            : whole;
    Account share = blank.isHome() ? whole : holder;
    blank.adopt(share.limitSet);
    blank.periodsByLimit = share.periodsByLimit;
    blank.schedules = share.schedules;
    blank.lags = share.lags;
    blank.setAlerts(share.alerts());
    blank.rememberOnly(share.changes().all());
    blank.settle(share.roomVersion());
  }
}
