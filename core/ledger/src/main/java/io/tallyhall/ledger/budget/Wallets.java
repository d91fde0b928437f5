package io.tallyhall.ledger.budget;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PaidBy;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.limits.WalletMark;
import io.tallyhall.ledger.wallet.Balance;
import io.tallyhall.ledger.wallet.Outlook;
import io.tallyhall.ledger.wallet.Wallet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a workspace's wallets, which only its home has. From cluster format 7, a limit's name and
 * meter get one with their first grant, rollover or successor. It sets the caps of their budgets.
 */
public record Wallets(Account account) {
  private static final long LIMIT_WEIGHT = 8;

  /** For reading only. Those that rest are among them. */
  public List<Wallet> of(String name) {
    return schedulesOf(name).stream().map(schedule -> schedule.wallet).toList();
  }

  /** The one that knows that grant. */
  public Optional<Wallet> having(String name, String key) {
    return of(name).stream().filter(wallet -> wallet.findGrant(key).isPresent()).findAny();
  }

  public boolean knowsGrant(Limit limit, String key) {
    WalletSchedule schedule = scheduleOf(limit);
    return schedule != null && schedule.wallet.findGrant(key).isPresent();
  }

  /** Whether that name has credit or rolls over, or still knows the key of some credit. */
  public boolean haveCredit(String name) {
    return of(name).stream().anyMatch(wallet -> wallet.outlook().knowsCredit());
  }

  /** For reading only. Null unless it sets that limit's caps. */
  public @Nullable Wallet openFor(Limit limit) {
    WalletSchedule schedule = scheduleOf(limit);
    return schedule != null && schedule.isOpen() ? schedule.wallet : null;
  }

  /** When credit or a period next ends in any of them. Every holder can tell. */
  public long dueAtMs() {
    long soonestMs = Answer.NEVER;
    for (WalletMark mark : account.limitSet().wallets()) {
      soonestMs = Math.min(soonestMs, mark.dueAtMs());
    }
    return soonestMs;
  }

  public long dueAtMs(String name) {
    long soonestMs = Answer.NEVER;
    for (WalletMark mark : account.limitSet().wallets()) {
      if (limit(mark.limit()).name().equals(name)) {
        soonestMs = Math.min(soonestMs, mark.dueAtMs());
      }
    }
    return soonestMs;
  }

  /** About how many things one change visits, since it measures the whole account. */
  public long weight() {
    return weight(Outlook::weight);
  }

  /** The same for the call of a key, from cluster format 9. */
  public long callWeight() {
    return weight(Outlook::callWeight);
  }

  private long weight(ToLongFunction<Outlook> ofOne) {
    long weight =
        LIMIT_WEIGHT * (account.limitSet().limits().size() + account.alerts().watches().size());
    for (WalletSchedule schedule : account.schedules.all) {
      weight += ofOne.applyAsLong(schedule.wallet.outlook());
    }
    return weight;
  }

  /** Without what ended grants keep for their holds. */
  public long capForWork(Allotment pool) {
    return pool.pool().cap() - pool.peekTally().keptForHolds;
  }

  /** The credit that the current period will get if other periods' holds bill nothing. */
  public long pledgedToOtherPeriods(Limit limit) {
    Wallet wallet = openFor(limit);
    return wallet == null ? 0 : wallet.outlook().pledgedToOtherPeriods();
  }

  /** Its key, or empty if there has been none. */
  public String latestGrant(Limit limit) {
    WalletSchedule schedule = scheduleOf(limit);
    return schedule == null ? "" : schedule.wallet.outlook().latestGrant();
  }

  public boolean lackReceipts() {
    return account.schedules.stream().anyMatch(schedule -> !schedule.wallet.keepsReceipts());
  }

  /** From cluster format 8. The account must be ready to be changed. */
  public void beginReceipts() {
    account.schedules.stream()
        .filter(schedule -> !schedule.wallet.keepsReceipts())
        .forEach(schedule -> schedule.wallet.beginReceipts(schedule.reachedMs));
  }

  public boolean predateFormat9() {
    return account.schedules.stream().anyMatch(schedule -> !schedule.wallet.usesFormat9());
  }

  /** The account must be ready to be changed. */
  public void beginFormat9() {
    account.schedules.stream().forEach(schedule -> schedule.wallet.beginFormat9());
  }

  public boolean areWorthFolding() {
    return account.schedules.stream()
        .anyMatch(schedule -> schedule.isOpen() && schedule.wallet.outlook().isWorthFolding());
  }

  /** Whether one is waiting to be opened. */
  public boolean areOpening() {
    return account.schedules.stream().anyMatch(WalletSchedule::isCounting);
  }

  /** Whether that period's figures can still change through its wallet. */
  public boolean keepsOpen(int limit, Allotment pool) {
    return pool.peekTally().stage != Tally.Stage.ABSENT || isAhead(limit, pool);
  }

  /** Whether an event that is due by then has yet to reach that period's figures. */
  public boolean isBehind(int limit, Allotment pool, long timeMs) {
    WalletMark mark = account.limitSet().walletOf(limit);
    return mark != null && mark.dueAtMs() <= timeMs && keepsOpen(limit, pool);
  }

  /** Whether more than its cap may come to fit there, though no caller has changed the limit. */
  public boolean mayAddTo(int limit, Allotment pool) {
    return keepsOpen(limit, pool)
        && (isAhead(limit, pool)
            || pool.peekTally().stage == Tally.Stage.CLOSED
            || wallet(limit).outlook().hasHoldsInOtherPeriods());
  }

  /** What can be paid for on that route. */
  public long free(WalletRoute route, Use use, int limit, Allotment own) {
    Tally.Stage stage = own.peekTally().stage;
    if (route == WalletRoute.WITHIN_SIZE && stage != Tally.Stage.ABSENT) {
      return Math.max(0, own.free() - wallet(limit).outlook().granted());
    }
    if (route != WalletRoute.BY_WALLET || stage != Tally.Stage.CLOSED) {
      return own.free();
    }
    CounterKey period = keyOf(limit, own);
    return use == Use.GROW ? wallet(limit).roomToGrow(period) : wallet(limit).room(period);
  }

  /** For a period that its wallet has: whether what it takes comes off that other limit too. */
  public boolean sharesItsSize(int limit, Allotment own, Limit other) {
    return wallet(limit).sharesItsSize(keyOf(limit, own), other.id());
  }

  /** The list of grants, if the limit's current period has that much work over all holders. */
  public List<Balance> balances(int limit, Allotment current, long work) {
    return wallet(limit).balancesAfter(uncounted(current, work));
  }

  /** A wallet that rests still knows it. */
  public List<Balance> expiredCredit(Limit limit) {
    WalletSchedule schedule = scheduleOf(limit);
    return schedule == null ? List.of() : schedule.wallet.expiredCredit();
  }

  /** What has paid for that work of a deleted lifetime limit, whose period never turns final. */
  @Nullable PaidBy paidSoFar(Limit deleted, Allotment pool, long work) {
    return openFor(deleted) == null || pool.peekTally().stage == Tally.Stage.ABSENT
        ? null
        : wallet(deleted.id()).paidSoFar(keyOf(deleted.id(), pool), uncounted(pool, work));
  }

  private long uncounted(Allotment pool, long work) {
    return (knowsUsage(pool) ? pool.talliedUsage().work() : work) - pool.peekTally().counted.work();
  }

  /** Whether a change that must wait may be made after one. */
  public boolean awaitACensus() {
    return account.isShared() && (areOpening() || !beingCounted().isEmpty());
  }

  /** The budgets whose holders home is waiting for. */
  public List<Budget> beingCounted() {
    if (!account.limitSet().hasWallets() || !account.isShared()) {
      return List.of();
    }
    return account.caps().where(pool -> pool.peekTally().count == Tally.Count.AWAITED);
  }

  /**
   * That limit's wallet's budgets, if the order in which their holds end changes any amount. The
   * open span is only a total, so it makes no difference when one other span gives room back.
   */
  List<Budget> contested(Limit limit, boolean mayOverrun) {
    Wallet wallet = openFor(limit);
    return wallet == null
            || !(wallet.outlook().closedSpansWithHolds() > (mayOverrun ? 0 : 1)
                || wallet.needsEachCall())
        ? List.of()
        : wallet.outlook().periods().stream()
            .map(key -> account.budgetAt(key.limit(), key.periodEndMs() - 1))
            .toList();
  }

  /** The latest instant that any of them has reached. */
  long reachedMs() {
    return account.schedules.stream().mapToLong(schedule -> schedule.reachedMs).max().orElse(0);
  }

  /** Whether a new key of that time can no longer be counted there, and must claim again. */
  public boolean isClosedTo(int limit, Period period, long keyMs) {
    WalletSchedule schedule = account.schedules.isEmpty() ? null : scheduleOf(limit(limit));
    if (schedule == null || !schedule.isOpen()) {
      return hasLeft(limit, period);
    }
    return hasLeft(limit, period)
        || keyMs < schedule.wallet.spanNumber()
        || !limit(limit).live()
        || isOvertaken(limit, keyMs);
  }

  /**
   * Whether that time lies before an expiry, and home has already granted a key from after it. That
   * key has spent size which an earlier one would have had first.
   */
  public boolean isOvertaken(int limit, long keyMs) {
    WalletSchedule schedule = account.schedules.isEmpty() ? null : scheduleOf(limit(limit));
    if (schedule == null || !schedule.isOpen()) {
      return false;
    }
    long expiryMs = requireNonNull(account.limitSet().walletOf(limit)).creditEndsAtMs();
    return keyMs < expiryMs && expiryMs <= schedule.latestKeyMs;
  }

  /** Of two keys in one period. Away from home, only the open span is known. */
  public boolean shareASpan(int limit, long earlierMs, long laterMs) {
    WalletMark mark = account.limitSet().walletOf(limit);
    Wallet wallet = openFor(limit(limit));
    return mark == null
        || mark.openFromMs() <= earlierMs
        || (wallet != null && !wallet.outlook().beginsASpanBetween(earlierMs, laterMs));
  }

  /** Whether its wallet can no longer tell what a refund of that key would give back. */
  public boolean hasFolded(int limit, Period period, long keyMs) {
    Wallet wallet = openFor(limit(limit));
    return wallet != null && wallet.hasFolded(new CounterKey(limit, period.endMs()), keyMs);
  }

  /** Whether a wallet has ended that period. */
  public boolean hasLeft(int limit, Period period) {
    WalletSchedule schedule = account.schedules.isEmpty() ? null : scheduleOf(limit(limit));
    return schedule != null && period.endMs() <= schedule.reachedMs;
  }

  /** Whether a cut has stopped at the usage, and the wallet has yet to close that span. */
  boolean isBehindACut(int limit, Allotment own) {
    return own.pool().falls() && !own.pool().isBeingCut() && openFor(limit(limit)) == null;
  }

  /** Whether the wallet has yet to enter that period. */
  boolean isAhead(int limit, Allotment pool) {
    return pool.peekTally().stage == Tally.Stage.ABSENT && pool.period().endMs() > timeOf(limit);
  }

  /** It will enter each period that ends after this; {@link Answer#NEVER} if there is none. */
  public long timeOf(int limit) {
    WalletSchedule schedule = account.schedules.isEmpty() ? null : scheduleOf(limit(limit));
    return schedule != null && schedule.isOpen() && limit(limit).live()
        ? schedule.reachedMs
        : Answer.NEVER;
  }

  /**
   * If not, a period of that limit that nobody has opened changes nothing in its open wallet, and
   * sends no alert.
   */
  public boolean needsIdlePeriods(Limit live) {
    Outlook outlook = wallet(live.id()).outlook();
    return (live.size() > 0 && outlook.rollsOverBelow(live.spec().extras().rollover()))
        || outlook.hasCreditToTellOf()
        || (live.size() > 0 && live.tellsItsBalance() && wallet(live.id()).usesFormat9());
  }

  boolean isInOpenSpan(int limit, Allotment pool, long keyMs) {
    return wallet(limit).isInOpenSpan(keyOf(limit, pool), keyMs);
  }

  boolean knowsOpenSpan(int limit) {
    CounterKey current = wallet(limit).outlook().current();
    return current == null || knowsUsage(account.peek(current.limit(), current.periodEndMs() - 1));
  }

  public boolean knowsUsage(Allotment pool) {
    Tally tally = pool.peekTally();
    return !account.isShared()
        || tally.count == Tally.Count.COMPLETE
        || tally.stage == Tally.Stage.CLOSED;
  }

  @Nullable WalletSchedule scheduleOf(Limit limit) {
    if (account.schedules.isEmpty()) {
      return null;
    }
    int[] ids = account.limitSet().idsWithCreditOf(limit);
    if (account.schedules.all.size() < ids.length) {
      for (WalletSchedule schedule : account.schedules.all) {
        if (Arrays.binarySearch(ids, schedule.limit) >= 0) {
          return schedule;
        }
      }
      return null;
    }
    for (int id : ids) {
      WalletSchedule schedule = account.schedules.namedBy(id);
      if (schedule != null) {
        return schedule;
      }
    }
    return null;
  }

  /** Oldest first. */
  List<WalletSchedule> schedulesOf(String name) {
    List<WalletSchedule> found = new ArrayList<>();
    for (Limit limit : account.limitSet().namesakes(name)) {
      WalletSchedule schedule = account.schedules.namedBy(limit.id());
      if (schedule != null) {
        found.add(schedule);
      }
    }
    return found.size() < 2
        ? found
        : account.schedules.stream().filter(Set.copyOf(found)::contains).toList();
  }

  static CounterKey keyOf(int limit, Allotment pool) {
    return new CounterKey(limit, pool.period().endMs());
  }

  private Wallet wallet(int limit) {
    return requireNonNull(openFor(limit(limit)));
  }

  private Limit limit(int id) {
    return account.limitSet().limit(id);
  }
}
