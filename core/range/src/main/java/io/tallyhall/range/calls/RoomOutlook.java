package io.tallyhall.range.calls;

import io.tallyhall.api.Answer;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.PlanLimit;
import io.tallyhall.api.RoomAhead;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.WalletKeeper;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Moment;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.limits.Transition;
import io.tallyhall.ledger.wallet.IdleWallet;
import io.tallyhall.ledger.wallet.Terms;
import io.tallyhall.ledger.wallet.Usage;
import io.tallyhall.ledger.wallet.Wallet;
import io.tallyhall.range.leader.PeriodOpener;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds a workspace's room in time to come. It gives the coming events to copies of the wallets, so
 * it has no rule of its own for any amount.
 */
final class RoomOutlook {
  /** Of one limit. A caller who would wait for more is told to ask again after these. */
  private static final int MOST_EVENTS = 32;

  /** Likewise, if the ends of its holds and its events would visit more of its wallet. */
  private static final long MOST_VISITS = 100_000;

  private final Account account;
  private final PeriodOpener calendar;
  private final long changeMs;
  private final Transition change;
  private final List<RoomAhead> ahead = new ArrayList<>();

  RoomOutlook(Account account, PeriodOpener calendar) {
    this.account = account;
    this.calendar = calendar;
    LimitSet limitSet = account.limitSet();
    boolean waits = limitSet.settings().scheduled() != null;
    changeMs = waits ? limitSet.settings().dueAtMs() : Answer.NEVER;
    change =
        Transition.ofDue(ChangeRule.FORMAT_7, limitSet, new Moment(waits ? changeMs : 0, 0, true));
  }

  /** {@code rows} are the present ones of the whole workspace's limits. */
  Answer.Outlook from(List<LimitUsage> rows) {
    List<PlanLimit> puts = new ArrayList<>(change.puts());
    for (LimitUsage row : rows) {
      Limit live = account.limitSet().live(row.name());
      PlanLimit put =
          puts.stream().filter(it -> it.name().equals(row.name())).findAny().orElse(null);
      Wallet own = live == null ? null : account.wallets().openFor(live);
      if (own != null && Math.min(own.dueAtMs(), changeMs) == Answer.NEVER) {
        // Nothing is to come, so its wallet need not be copied.
        continue;
      }
      if (live != null && own != null && isTooLarge(own)) {
        giveUp(live, Math.min(own.dueAtMs(), changeMs));
        puts.remove(put);
      } else if (live != null && live.spec().takesGrants() && (put != null || own != null)) {
        Wallet wallet = walletOf(live, row);
        boolean ends = put != null || change.deletes().contains(row.name());
        if (passTime(wallet, live, ends ? changeMs : Answer.NEVER) && put != null) {
          putAndPassTime(
              limitOf(put).inheritsCreditOf(live) ? wallet : walletOf(limitOf(put)), put);
        }
        puts.remove(put);
      }
    }
    puts.forEach(put -> putAndPassTime(walletOf(limitOf(put)), put));
    change.deletes().forEach(name -> ahead.add(RoomAhead.unbounded(name, "", changeMs)));
    List<String> narrowed = rows.stream().map(LimitUsage::name).filter(this::isNarrowed).toList();
    boolean willBeSuspended = change.settings().isSuspended();
    return account.limitSet().settings().isSuspended()
        ? new Answer.Outlook(
            rows, ahead, narrowed, willBeSuspended ? Answer.NEVER : changeMs, Answer.NEVER)
        : new Answer.Outlook(rows, ahead, narrowed, 0, willBeSuspended ? changeMs : Answer.NEVER);
  }

  private static boolean isTooLarge(Wallet wallet) {
    return (1 + wallet.outlook().closedSpansWithHolds()) * wallet.outlook().weight() > MOST_VISITS;
  }

  private boolean isNarrowed(String name) {
    Limit live = account.limitSet().live(name);
    Wallet wallet = live == null ? null : account.wallets().openFor(live);
    return wallet != null && wallet.outlook().hasHoldsInOtherPeriods();
  }

  private Wallet walletOf(Limit live, LimitUsage row) {
    Wallet own = account.wallets().openFor(live);
    if (own != null) {
      return IdleWallet.copyOf(own, row.used() + row.overage());
    }
    Wallet wallet = new Wallet();
    Terms terms =
        WalletKeeper.termsOf(live, new Period(row.periodStartMs(), row.periodEndMs()), live.size());
    wallet.enter(terms, null, wallet.leastNextSpan());
    long work = Math.max(0, live.size() - row.room() - row.held());
    wallet.count(terms.key(), Long.MAX_VALUE, new Usage(work, 0, 0), wallet.leastNextSpan());
    return wallet;
  }

  /**
   * For a limit that the change puts, for which credit may be waiting. Null if that is too large.
   */
  private @Nullable Wallet walletOf(Limit next) {
    Wallet own = account.wallets().openFor(next);
    if (own == null) {
      return new Wallet();
    }
    return isTooLarge(own) ? null : IdleWallet.copyOf(own, 0);
  }

  private Limit limitOf(PlanLimit put) {
    return account.limitSet().afterPut(put, ChangeRule.FORMAT_7, changeMs);
  }

  private void putAndPassTime(@Nullable Wallet wallet, PlanLimit put) {
    Limit limit = limitOf(put);
    if (wallet == null) {
      giveUp(limit, changeMs);
      return;
    }
    applyEventsThrough(wallet, changeMs);
    CounterKey shared = change.continuedBy(put) == null ? null : wallet.outlook().current();
    if (limit.spec().takesGrants() && enter(wallet, limit, changeMs, shared)) {
      passTime(wallet, limit, Answer.NEVER);
    } else {
      giveUp(limit, changeMs);
    }
  }

  /** Notes the room after each event before that instant. False if it could not get that far. */
  private boolean passTime(Wallet wallet, Limit limit, long beforeMs) {
    boolean periodsAreAlike = false;
    long mostEvents = Math.min(MOST_EVENTS, MOST_VISITS / Math.max(1, wallet.outlook().weight()));
    for (int events = 0; ; events++) {
      long atMs = periodsAreAlike ? wallet.outlook().creditEndsAtMs() : wallet.dueAtMs();
      if (atMs >= beforeMs) {
        return true;
      }
      applyEventsThrough(wallet, atMs);
      periodsAreAlike |=
          wallet.outlook().current() == null
              && (limit.size() == 0
                  || !wallet.outlook().rollsOverBelow(limit.spec().extras().rollover()));
      if (events == mostEvents || !enter(wallet, limit, atMs, null)) {
        giveUp(limit, atMs);
        return false;
      }
    }
  }

  private static void applyEventsThrough(Wallet wallet, long timeMs) {
    while (wallet.dueAtMs() <= timeMs) {
      wallet.applyNextDue(wallet.spanNumber() + 1);
    }
  }

  /** False if the limit's zone is unknown here. */
  private boolean enter(Wallet wallet, Limit limit, long atMs, @Nullable CounterKey predecessor) {
    Period period = calendar.find(account, limit.terms(), atMs);
    if (period == null) {
      return false;
    }
    Terms terms = WalletKeeper.termsOf(limit, period, limit.size());
    wallet.enter(terms, predecessor, wallet.spanNumber() + 1);
    ahead.add(
        terms.soft()
            ? RoomAhead.unbounded(limit.name(), limit.spec().meter(), atMs)
            : new RoomAhead(limit.name(), limit.spec().meter(), atMs, wallet.room(terms.key())));
    return true;
  }

  private void giveUp(Limit limit, long fromMs) {
    ahead.add(RoomAhead.unbounded(limit.name(), limit.spec().meter(), fromMs));
  }
}
