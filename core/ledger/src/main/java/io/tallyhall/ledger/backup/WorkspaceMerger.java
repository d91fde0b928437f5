package io.tallyhall.ledger.backup;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.HoldState;
import io.tallyhall.api.Position;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.Hold;
import io.tallyhall.ledger.KeyRecord;
import io.tallyhall.ledger.RestoreItem;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.plan.Limit;
import io.tallyhall.ledger.plan.LimitSet;
import io.tallyhall.ledger.plan.Period;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes one account of all that a workspace's holders had. Budget moved between their instants, so
 * only usage and open holds are trusted, and what is free is worked out from them.
 */
final class WorkspaceMerger {
  /** Keeps an item far below the size of a log entry. */
  private static final int GRANTS_PER_ITEM = 500;

  private static final class Totals {
    final Period period;
    long used;
    long overage;
    long held;
    long holds;

    Totals(Period period) {
      this.period = period;
    }
  }

  private record ImagedHold(Hold hold, long imageTimeMs) {}

  private final String name;
  private final Map<Integer, NavigableMap<Long, Totals>> periodsByLimit = new TreeMap<>();
  private final List<ImagedHold> holds = new ArrayList<>();
  private LimitSet plan = LimitSet.EMPTY;
  private @Nullable Account home;
  private long homeTimeMs = Long.MIN_VALUE;

  WorkspaceMerger(String name) {
    this.name = name;
  }

  String name() {
    return name;
  }

  /** Home must come first, since its periods decide where holders' differ. */
  void add(Account account, boolean withCounters, long imageTimeMs) {
    if (account.plan().version() > plan.version()) {
      plan = account.plan();
    }
    if (!withCounters) {
      return;
    }
    if (account.isHome()) {
      home = account;
      homeTimeMs = imageTimeMs;
    }
    for (Limit limit : account.plan().limits()) {
      for (Allotment allotment : account.periods(limit.id()).all()) {
        Totals totals = totalsAt(limit.id(), allotment.period(), allotment.period().middleMs());
        totals.used += allotment.counters().used();
        totals.overage =
            Math.min(Rules.MAX_AMOUNT, totals.overage + allotment.counters().overage());
      }
    }
  }

  void add(Hold hold, long imageTimeMs) {
    holds.add(new ImagedHold(hold, imageTimeMs));
  }

  /** Adds the workspace's items, and returns how many holds had to be ended. */
  int finish(List<RestoreItem> items) {
    List<RestoreItem> holdItems = new ArrayList<>();
    int ended = 0;
    holds.sort(Comparator.comparingLong(each -> each.hold().decidedAtMs()));
    for (ImagedHold each : holds) {
      if (countIfItFits(each.hold())) {
        holdItems.add(new RestoreItem.OfHold(name, each.hold()));
      } else {
        holdItems.add(expired(each.hold(), each.imageTimeMs()));
        ended++;
      }
    }
    items.add(
        new RestoreItem.OfAccount(
            Position.home(name), name, plan, home == null ? List.of() : home.changes()));
    periodsByLimit.forEach(
        (limit, periods) -> periods.values().forEach(totals -> addPeriod(limit, totals, items)));
    items.addAll(holdItems);
    return ended;
  }

  /**
   * A hold may have been released after its image, and its budget spent before a later one.
   * Counting both would raise the limit.
   */
  private boolean countIfItFits(Hold hold) {
    int[] limits = hold.limits();
    Totals[] totals = new Totals[limits.length];
    long[] amounts = new long[limits.length];
    for (int i = 0; i < limits.length; i++) {
      totals[i] = totalsAt(limits[i], hold.periods().get(i), hold.decidedAtMs());
      amounts[i] = hold.cost().on(plan.limit(limits[i]).meter());
      Pool pool = homesPool(limits[i], totals[i].period);
      long cap = Math.max(pool.cap(), wantedCap(limits[i], totals[i].period, pool));
      if (amounts[i] > 0 && totals[i].used + totals[i].held + amounts[i] > cap) {
        return false;
      }
    }
    for (int i = 0; i < limits.length; i++) {
      totals[i].held += amounts[i];
      totals[i].holds++;
    }
    return true;
  }

  private static RestoreItem expired(Hold hold, long timeMs) {
    long expiresAtMs = Math.min(hold.expiresAtMs(), timeMs);
    return new RestoreItem.OfRecord(
        hold.position(),
        timeMs,
        new KeyRecord.Unused(hold.decidedAtMs(), expiresAtMs, hold.cost(), HoldState.EXPIRED));
  }

  private void addPeriod(int limit, Totals totals, List<RestoreItem> items) {
    Pool pool = homesPool(limit, totals.period);
    long taken = totals.used + totals.held;
    long cap = Math.max(wantedCap(limit, totals.period, pool), taken);
    // A period that opens later takes the size of the last one stored.
    boolean isLast = periodsOf(limit).higherKey(totals.period.startMs()) == null;
    long size =
        isResized(limit) && (isLast || totals.period.endMs() > homeTimeMs)
            ? plan.limit(limit).size()
            : pool.size();
    var counters =
        new BudgetCounters(cap - taken, totals.used, totals.held, totals.holds, totals.overage);
    List<String> keys = List.copyOf(pool.grants().keySet());
    for (int from = 0; from == 0 || from < keys.size(); from += GRANTS_PER_ITEM) {
      Map<String, Long> grants = new TreeMap<>();
      keys.subList(from, Math.min(keys.size(), from + GRANTS_PER_ITEM))
          .forEach(key -> grants.put(key, pool.grants().get(key)));
      items.add(
          new RestoreItem.OfPeriod(
              name, limit, totals.period, new Pool(size, cap, 0, 0, grants), counters));
    }
  }

  /** The cap once a cut under way has ended, and a change that only holders have seen is made. */
  private long wantedCap(int limit, Period period, Pool pool) {
    return isResized(limit) && period.endMs() > homeTimeMs
        ? pool.capFor(plan.limit(limit).size())
        : pool.capOncePaid();
  }

  private boolean isResized(int limit) {
    return home != null
        && limit < home.plan().limits().size()
        && home.plan().limit(limit).size() != plan.limit(limit).size();
  }

  private Pool homesPool(int limit, Period period) {
    return home != null && limit < home.plan().limits().size()
        ? home.preview(limit, period.middleMs()).pool()
        : Pool.of(plan.limit(limit).size());
  }

  /** The totals for the instant; new ones get as much of {@code period} as no others have. */
  private Totals totalsAt(int limit, Period period, long timeMs) {
    NavigableMap<Long, Totals> periods = periodsOf(limit);
    Map.Entry<Long, Totals> before = periods.floorEntry(timeMs);
    Map.Entry<Long, Totals> nearest = before == null ? periods.firstEntry() : before;
    if (nearest != null && nearest.getValue().period.contains(timeMs)) {
      return nearest.getValue();
    }
    Period gap =
        new Period(
            before == null ? Period.ALL_TIME.startMs() : before.getValue().period.endMs(),
            requireNonNullElse(periods.higherKey(timeMs), Period.ALL_TIME.endMs()));
    Totals made = new Totals(period.within(gap));
    periods.put(made.period.startMs(), made);
    return made;
  }

  private NavigableMap<Long, Totals> periodsOf(int limit) {
    return periodsByLimit.computeIfAbsent(limit, _ -> new TreeMap<>());
  }
}
