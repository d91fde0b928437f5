package io.tallyhall.ledger.budget;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.limits.Limit;
import java.util.List;

/** Ends one wallet's credit and periods, and begins its next periods, in the order of time. */
public record WalletEvents(WalletKeeper keeper, List<IdleRun> idleRuns, Witness witness) {
  /** Sees the wallet in the last instant before each event, once its usage is counted. */
  public interface Witness {
    void see(Account home, int limit, long atMs);
  }

  /** So that no census grows large after a long outage. */
  private static final int MOST_PERIODS = 2 * Periods.READABLE;

  /** Asks at once for the usage that the events up to then will need. */
  public void askForCounts(long throughMs) {
    Wallets wallets = keeper.home.wallets();
    boolean endsCredit = keeper.schedule.wallet.outlook().creditEndsAtMs() <= throughMs;
    keeper.places(keeper.schedule.reachedMs, it -> !wallets.knowsUsage(it)).stream()
        .filter(place -> wallets.keepsOpen(place.limit().id(), place.allotment()))
        .map(CreditPools.Place::allotment)
        .filter(
            it ->
                it.period().endMs() <= throughMs || (endsCredit && it.period().contains(throughMs)))
        .limit(MOST_PERIODS)
        .forEach(keeper::knowsOrAsks);
  }

  /**
   * Goes as far as the counts, the stored periods and the allowance let it, and returns whether it
   * did anything.
   *
   * @param throughMs no hold that ends by then may still be open
   */
  public boolean advance(long throughMs, Allowance allowance) {
    boolean moved = false;
    while (keeper.schedule.isOpen()
        && !allowance.isSpentBy(keeper.home)
        && step(throughMs, allowance.isInForce())) {
      moved = true;
      allowance.charge(keeper.home, keeper.weight());
    }
    Limit live = keeper.heir();
    if (moved && live != null) {
      keeper.tidy(live);
    }
    return moved;
  }

  /** Before cluster format 8, each replaced period's end is a step, and begins a version. */
  private boolean step(long throughMs, boolean joinsEnds) {
    WalletSchedule schedule = keeper.schedule;
    Limit live = keeper.heir();
    long dueMs = schedule.wallet.dueAtMs();
    long quietThroughMs = Math.min(throughMs, schedule.wallet.outlook().sourcesEndAtMs() - 1);
    if (live != null && schedule.wallet.outlook().current() == null) {
      long startMs = nextStartMs(live);
      if (startMs > throughMs) {
        return rollIdlePeriods(live, throughMs);
      } else if (startMs < dueMs) {
        return enter(live, startMs);
      }
      quietThroughMs = Math.min(quietThroughMs, startMs);
    }
    if (dueMs > throughMs || !keeper.countOpenSpan()) {
      return false;
    }
    witness.see(keeper.home, schedule.limit, dueMs - 1);
    if (joinsEnds && dueMs <= quietThroughMs) {
      schedule.reachedMs =
          Math.max(schedule.reachedMs, schedule.wallet.endReplacedPeriods(quietThroughMs));
    } else {
      schedule.reachedMs = Math.max(schedule.reachedMs, dueMs);
      schedule.wallet.applyNextDue(schedule.nextSpan());
    }
    schedule.mayRest |= schedule.wallet.outlook().current() == null;
    keeper.publish();
    return true;
  }

  private boolean rollIdlePeriods(Limit live, long throughMs) {
    WalletSchedule schedule = keeper.schedule;
    for (IdleRun run : idleRuns) {
      if (run.limit() == live.id()
          && run.span().contains(schedule.reachedMs)
          && !keeper.home.hasPeriod(live.id(), schedule.reachedMs)
          && run.span().startMs() == schedule.reachedMs
          && run.span().endMs()
              <= Math.min(
                  throughMs,
                  keeper.home.periods(live.id()).gapAround(schedule.reachedMs).endMs())) {
        schedule.wallet.rollIdlePeriods(
            run.periods(), live.size(), live.spec().extras().rollover());
        schedule.reachedMs = run.span().endMs();
        keeper.publish();
        return true;
      }
    }
    return false;
  }

  /** Of the next period to enter; {@link Answer#NEVER} until that is stored. */
  private long nextStartMs(Limit live) {
    long reachedMs = keeper.schedule.reachedMs;
    if (keeper.home.hasPeriod(live.id(), reachedMs)) {
      return reachedMs;
    }
    return keeper.home.wallets().needsIdlePeriods(live)
        ? Answer.NEVER
        : keeper.home.periods(live.id()).gapAround(reachedMs).endMs();
  }

  /** What holders have admitted there so far fits its size, and is counted with the open span. */
  private boolean enter(Limit live, long startMs) {
    Allotment pool = keeper.home.touch(live.id(), startMs);
    Pool own = pool.pool();
    boolean isPlain = own.hasOnlyItsSize() && own.cap() == own.size() && pool.arrears() == 0;
    if (!isPlain && !keeper.knowsOrAsks(pool)) {
      return false;
    }
    keeper.schedule.reachedMs = startMs;
    if (!isPlain) {
      keeper.adopt(List.of(new CreditPools.Place(live, pool)), null);
    }
    keeper.enter(live, pool, own.size(), null);
    return true;
  }
}
