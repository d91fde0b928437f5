package io.tallyhall.ledger.budget;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.limits.WalletMark;
import io.tallyhall.ledger.wallet.Grant;
import io.tallyhall.ledger.wallet.Reading;
import io.tallyhall.ledger.wallet.Statement;
import io.tallyhall.ledger.wallet.Terms;
import io.tallyhall.ledger.wallet.Usage;
import io.tallyhall.ledger.wallet.Wallet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Calls one open wallet at home. Before each call it counts the open span, and afterwards it gives
 * the budgets their caps and the holders their {@link WalletMark}.
 */
public final class WalletKeeper {
  private static final int MARKS_IN_A_VISIT = 64;

  final Account home;
  final WalletSchedule schedule;
  private final Wallet wallet;

  /** The entry's own time, even while a change applies as of an earlier one. */
  private final long entryMs;

  WalletKeeper(Account home, WalletSchedule schedule, long entryMs) {
    this.home = home;
    this.schedule = schedule;
    this.entryMs = entryMs;
    wallet = schedule.wallet;
  }

  /** Null unless the limit has an open wallet. {@code home} must be ready to be changed. */
  public static @Nullable WalletKeeper of(Account home, Limit limit, long entryMs) {
    WalletSchedule schedule = home.wallets().scheduleOf(limit);
    return schedule != null && schedule.isOpen() ? new WalletKeeper(home, schedule, entryMs) : null;
  }

  /** A keeper for each of home's open wallets. */
  public static List<WalletKeeper> all(Account home, long entryMs) {
    return home.schedules.stream()
        .filter(WalletSchedule::isOpen)
        .map(schedule -> new WalletKeeper(home, schedule, entryMs))
        .toList();
  }

  /** Gives the wallet the open span's usage. False if the holders must first be asked for it. */
  public boolean countOpenSpan() {
    CounterKey current = wallet.outlook().current();
    if (current == null) {
      return true;
    }
    Allotment pool = poolOf(current);
    if (!knowsOrAsks(pool)) {
      return false;
    } else if (!pool.talliedUsage().equals(Usage.NONE)) {
      // A plain charge leaves no time behind. It can be as late as this entry.
      schedule.noteKeyAt(Math.min(entryMs, wallet.dueAtMs() - 1));
    }
    if (!wallet.usesFormat9()) {
      setAsideEndsOfNoHold(current, pool);
    }
    countChange(current, Long.MAX_VALUE, Wallet.NO_HOLD);
    return true;
  }

  /**
   * Before format 9, an old disk could bring back holds whose ends home has been told of. More ends
   * than holds threw, which stopped the range. So they stay held until the recount.
   */
  private void setAsideEndsOfNoHold(CounterKey period, Allotment pool) {
    Usage change = pool.talliedUsage().minus(pool.tally().counted);
    if (change.holds() < 0 && !wallet.takes(period, Long.MAX_VALUE, change.holds())) {
      pool.noteTold(new Usage(0, -change.held(), -change.holds()));
      if (!home.kind(period.limit()).isSoft()) {
        pool.payClaim(Math.clamp(-uncountedWork(period), 0, pool.free()));
      }
    }
  }

  boolean knowsOrAsks(Allotment pool) {
    boolean knows = home.wallets().knowsUsage(pool);
    if (!knows) {
      pool.askForCount();
    }
    return knows;
  }

  /** A holder's clock may be ahead of home's, so even a wallet that is yet to open must know. */
  public static void noteKey(Account home, int limit, long keyMs) {
    WalletSchedule schedule = home.wallets().scheduleOf(home.limitSet().limit(limit));
    if (schedule != null) {
      schedule.noteKeyAt(keyMs);
    }
  }

  /**
   * For a call on {@link WalletRoute#BY_WALLET}.
   *
   * @param hold see {@link Wallet#count(CounterKey, long, long, Usage, long)}
   * @param paid what {@code inBudget} takes from what is free
   * @param inBudget enters it in home's allotment
   */
  public void count(int limit, long keyMs, long hold, long paid, Runnable inBudget) {
    requireCount();
    schedule.noteKeyAt(keyMs);
    Allotment pool = home.touch(limit, keyMs);
    pool.advance(Math.max(0, paid - pool.free()));
    inBudget.run();
    countChange(Wallets.keyOf(limit, pool), keyMs, hold);
    publish();
  }

  /** Whether {@link #count} can take a call that adds so many holds. */
  public boolean takes(int limit, long keyMs, long holds) {
    requireCount();
    return wallet.takes(Wallets.keyOf(limit, home.peek(limit, keyMs)), keyMs, holds);
  }

  public void refund(int limit, long keyMs, long amount) {
    requireCount();
    wallet.refund(
        Wallets.keyOf(limit, home.peek(limit, keyMs)), keyMs, amount, schedule.nextSpan());
    publish();
  }

  public void grant(Grant grant) {
    requireCount();
    wallet.grant(grant, schedule.nextSpan());
    publish();
  }

  /** How many plain grants the current period has, whether spent or not. */
  public long plainGrants() {
    return wallet.outlook().plainGrantsOfCurrentPeriod();
  }

  public boolean hasUnspentCredits(int count) {
    requireCount();
    return wallet.hasUnspentCredits(count);
  }

  public boolean keeps(Wallet other) {
    return wallet.equals(other);
  }

  public void takeBack(String key) {
    requireCount();
    wallet.takeBack(key, schedule.nextSpan());
    publish();
  }

  public void stopRollover() {
    wallet.stopRollover();
  }

  public void endAllCredit() {
    requireCount();
    wallet.endAllCredit(schedule.nextSpan());
    schedule.mayRest = true;
    publish();
  }

  /** Sums up the spans of keys from before that instant. */
  public void fold(long oldestKeyMs) {
    Limit live = heir();
    List<Period> stored = live == null ? List.of() : home.periods(live.id()).periods();
    wallet.fold(oldestKeyMs, stored.isEmpty() ? 0 : stored.getFirst().startMs());
  }

  /**
   * Makes the limit's stored period of that instant the current one, with the limit's size.
   *
   * @param predecessor the limit whose size it goes on spending
   */
  public void put(Limit limit, @Nullable Limit predecessor, long nowMs) {
    requireCount();
    for (Period period : home.periods(limit.id()).periods()) {
      if (period.startMs() > nowMs && !period.isEndless()) {
        Allotment ahead = home.touch(limit.id(), period.startMs());
        ahead.resize(limit.size(), ResizeRule.CUT_FALLS, home.roomVersion());
        ahead.endCut(home.roomVersion());
      }
    }
    CounterKey shared =
        predecessor != null && home.hasPeriod(predecessor.id(), nowMs)
            ? Wallets.keyOf(predecessor.id(), home.peek(predecessor.id(), nowMs))
            : null;
    Allotment pool = home.touch(limit.id(), nowMs);
    if (pool.peekTally().stage == Tally.Stage.ABSENT && !pool.talliedUsage().equals(Usage.NONE)) {
      adopt(List.of(new CreditPools.Place(limit, pool)), null);
    }
    enter(limit, pool, limit.size(), shared);
  }

  /** Takes in budgets that have counted alone, and whose usage home knows. */
  void adopt(List<CreditPools.Place> places, @Nullable CounterKey current) {
    for (CreditPools.Place place : places) {
      place.allotment().endCut(Long.MAX_VALUE);
      if (!place.allotment().talliedUsage().equals(Usage.NONE)) {
        schedule.noteKeyAt(entryMs);
      }
    }
    new WalletConversion(home, schedule.reachedMs)
        .add(places, current, wallet, schedule.nextSpan());
    Set<CounterKey> taken = new HashSet<>(wallet.outlook().periods());
    for (CreditPools.Place place : places) {
      Allotment pool = place.allotment();
      pool.dropGrants();
      if (taken.contains(Wallets.keyOf(place.limit().id(), pool))) {
        pool.tally().counted = pool.talliedUsage();
      }
    }
  }

  /** For a current budget that has only its size. All its usage so far is the open span. */
  void goOnWith(Limit limit, Allotment pool) {
    Terms terms = termsOf(limit, pool.period(), pool.pool().size());
    wallet.enter(terms, null, schedule.nextSpan());
    if (!limit.live()) {
      wallet.stopRollover();
    }
    requireCount();
    if (!pool.talliedUsage().equals(Usage.NONE)) {
      schedule.noteKeyAt(entryMs);
    }
    wallet.refund(
        terms.key(), Long.MAX_VALUE, pool.pool().adjustments().refunded(), schedule.nextSpan());
    // The bound on overage may have dropped work that those refunds have made room for.
    requireCount();
  }

  void enter(Limit limit, Allotment pool, long size, @Nullable CounterKey predecessor) {
    Terms terms = termsOf(limit, pool.period(), size);
    wallet.enter(terms, predecessor, schedule.nextSpan());
    conform(wallet.statement(terms.key()), size);
    publish();
  }

  public static Terms termsOf(Limit limit, Period period, long size) {
    boolean soft = LimitKind.of(limit.spec()).isSoft();
    return new Terms(limit.id(), period, size, soft, limit.spec().extras().rollover());
  }

  /** About how many things one event visits. It also copies all marks, which is far quicker. */
  long weight() {
    LimitSet limits = home.limitSet();
    return wallet.outlook().weight()
        + limits.idsWithCreditOf(limits.limit(schedule.limit)).length
        + limits.wallets().size() / MARKS_IN_A_VISIT;
  }

  /** Packs the periods that it is done with. */
  void tidy(Limit limit) {
    home.tidy(limit.id(), entryMs);
  }

  /** The live limit that spends from it. */
  @Nullable Limit heir() {
    Limit own = home.limitSet().limit(schedule.limit);
    Limit live = home.limitSet().live(own.name());
    return live != null && live.inheritsCreditOf(own) ? live : null;
  }

  /** Whether no other of its limits has been put since. A deletion closes no span. */
  boolean wasPutLast(Limit limit) {
    return limit.live()
        || home.limitSet().akinTo(limit).stream()
            .filter(other -> other.id() != limit.id() && other.inheritsCreditOf(limit))
            .allMatch(other -> other.version() < limit.version());
  }

  private void requireCount() {
    if (!countOpenSpan()) {
      throw new AssertionError("a wallet of %s is called before its count".formatted(home.name()));
    }
  }

  private void countChange(CounterKey period, long keyMs, long hold) {
    Allotment pool = poolOf(period);
    Usage change = pool.talliedUsage().minus(pool.tally().counted);
    long work =
        home.kind(period.limit()).isSoft()
            ? Math.min(change.work(), BudgetCounters.MOST_OVERAGE)
            : uncountedWork(period);
    change = new Usage(Math.max(0, work), change.held(), change.holds());
    pool.tally().counted = pool.talliedUsage();
    if (!change.equals(Usage.NONE)) {
      wallet.count(period, keyMs, hold, change, schedule.nextSpan());
    }
  }

  /** Goes by the hard budget's own figures, which leave out overage that passes its bound. */
  private long uncountedWork(CounterKey period) {
    Allotment pool = poolOf(period);
    return pool.demand() - pool.talliedUsage().held() - wallet.outlook().work(period);
  }

  /** Must follow every change of the wallet. */
  void publish() {
    boolean rose = false;
    List<Statement> statements = wallet.statements();
    wallet.forgetFinalPeriods();
    for (Statement statement : statements) {
      Pool before = poolOf(statement.period()).pool();
      conform(statement, before.size());
      rose |= statement.reading().limit() > before.cap();
    }
    CounterKey current = wallet.outlook().current();
    if (schedule.mayRest
        && wallet.outlook().hasOnlyASize()
        && (current != null || heir() == null)
        && !hasPastBalancesToShow(current)) {
      rest(current);
    }
    announce(rose);
    // No wallet keeps receipts before cluster format 8.
    if (home.hasAlerts()
        && wallet.keepsReceipts()
        && current != null
        && schedule.reachedMs < current.periodEndMs()) {
      Alerts.followLateChange(home, current.limit(), current.periodEndMs() - 1, entryMs);
    }
  }

  /** After an outage, only its steps through the periods that have ended show their balances. */
  private boolean hasPastBalancesToShow(@Nullable CounterKey current) {
    return wallet.usesFormat9()
        && current != null
        && current.periodEndMs() <= entryMs
        && home.limitSet().limit(current.limit()).tellsItsBalance();
  }

  private void conform(Statement statement, long size) {
    Reading reading = statement.reading();
    Allotment pool = poolOf(statement.period());
    pool.conform(size, reading.limit(), statement.refunded(), statement.debt());
    Tally tally = pool.tally();
    tally.keptForHolds = statement.keptForHolds();
    tally.aboveItsSize = statement.aboveItsSize();
    if (reading.isFinal()) {
      pool.dropTally();
      pool.setPool(pool.pool().with(pool.pool().adjustments().withPayers(statement.paidBy())));
    } else if (!statement.period().equals(wallet.outlook().current())) {
      tally.stage = Tally.Stage.CLOSED;
    } else if (wallet.needsEachCall()) {
      tally.stage = Tally.Stage.EACH_CALL;
      knowsOrAsks(pool);
    } else {
      tally.stage = Tally.Stage.OPEN;
    }
  }

  private void rest(@Nullable CounterKey current) {
    if (current != null) {
      Tally tally = poolOf(current).tally();
      tally.stage = Tally.Stage.ABSENT;
      tally.counted = Usage.NONE;
    }
    wallet.rest();
    schedule.rest();
    forgetCounts();
  }

  /** A count holds only while the holders have the mark. */
  void forgetCounts() {
    for (CreditPools.Place place : places(0, it -> it.peekTally().count != Tally.Count.UNASKED)) {
      place.allotment().tally().count = Tally.Count.UNASKED;
    }
  }

  /** Among all its limits' stored periods that end after that instant, ready to be changed. */
  List<CreditPools.Place> places(long afterMs, Predicate<Allotment> wanted) {
    return placesWhere(afterMs, (_, pool) -> wanted.test(pool));
  }

  List<CreditPools.Place> placesWhere(long afterMs, BiPredicate<Limit, Allotment> wanted) {
    Limit own = home.limitSet().limit(schedule.limit);
    List<CreditPools.Place> places = new ArrayList<>();
    for (Limit limit : home.limitSet().akinTo(own)) {
      for (Period period : home.periods(limit.id()).periods()) {
        if (period.endMs() > afterMs
            && limit.inheritsCreditOf(own)
            && wanted.test(limit, home.peek(limit.id(), period.startMs()))) {
          places.add(new CreditPools.Place(limit, home.touch(limit.id(), period.startMs())));
        }
      }
    }
    return places;
  }

  /** A cap that has risen needs a new version too, which ends every {@link Proof}. */
  void announce(boolean capRose) {
    WalletMark mark = schedule.isResting() ? null : mark();
    if (capRose || !Objects.equals(mark, home.limitSet().markNamedBy(schedule.limit))) {
      home.adopt(home.limitSet().withMark(schedule.limit, mark));
    }
    home.settleIfAlone(home.limitSet().limit(schedule.limit));
  }

  private WalletMark mark() {
    if (!schedule.isOpen()) {
      return new WalletMark(schedule.limit, 0, Answer.NEVER, Answer.NEVER);
    }
    boolean isBetweenPeriods = wallet.outlook().current() == null && heir() != null;
    return new WalletMark(
        schedule.limit,
        wallet.spanNumber(),
        wallet.outlook().creditEndsAtMs(),
        isBetweenPeriods ? schedule.reachedMs : wallet.dueAtMs());
  }

  Allotment poolOf(CounterKey period) {
    return home.touch(period.limit(), period.periodEndMs() - 1);
  }
}
