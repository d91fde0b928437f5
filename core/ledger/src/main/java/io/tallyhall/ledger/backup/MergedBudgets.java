package io.tallyhall.ledger.backup;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.RestoreItem;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A workspace's limits and periods over all its holders. Budget moved between their instants, so
 * only usage and open holds are trusted, and what is free is worked out from them.
 */
final class MergedBudgets {
  /** Keeps an item far below the size of a log entry. */
  private static final int GRANTS_PER_ITEM = 500;

  private final String workspace;
  private final MergeInput.Calendar calendar;
  private final Map<Integer, NavigableMap<Long, MergedBudget>> periodsByLimit = new TreeMap<>();
  private LimitSet limitSet = LimitSet.EMPTY;
  private @Nullable Account home;
  private long homeTimeMs = Long.MIN_VALUE;
  private long latestTimeMs;

  MergedBudgets(String workspace, MergeInput.Calendar calendar) {
    this.workspace = workspace;
    this.calendar = calendar;
  }

  LimitSet limitSet() {
    return limitSet;
  }

  /** Home must come first, since its periods decide where holders' differ. */
  void add(Account account, boolean withCounters, long imageTimeMs) {
    latestTimeMs = Math.max(latestTimeMs, imageTimeMs);
    if (account.limitSet().version() > limitSet.version()) {
      limitSet = account.limitSet();
    }
    if (!withCounters) {
      return;
    }
    if (account.isHome()) {
      home = account;
      homeTimeMs = imageTimeMs;
    }
    for (Limit limit : account.limitSet().limits()) {
      for (Allotment allotment : account.periods(limit.id()).all()) {
        at(limit.id(), allotment.period(), allotment.period().middleMs()).add(allotment);
      }
    }
  }

  /** Throws {@link InvalidRequestException} if the workspace can have no more limits. */
  void putIfAbsent(NewLimit wanted, long createdAtMs) {
    if (limitSet.live(wanted.name()) != null) {
      return;
    }
    Limit deleted = limitSet.find(wanted.name(), wanted.spec());
    int id = limitSet.limits().size();
    if (limitSet.live().size() == LimitSet.MAX_LIVE_LIMITS
        || (deleted == null && id == LimitSet.MAX_LIMITS_EVER)) {
      throw new InvalidRequestException("the workspace can have no more limits");
    }
    int meter = limitSet.indexOf(wanted.spec().meter());
    limitSet =
        limitSet.with(
            deleted == null
                ? Limit.first(
                    id, wanted.name(), meter, wanted.spec(), createdAtMs, wanted.size(), 1)
                : deleted.changed(wanted.size(), true).switchedAt(latestTimeMs));
  }

  /** Throws {@link InvalidRequestException} if the period's zone is unknown here. */
  MergedBudget at(int id, long timeMs) {
    MergedBudget stored = find(id, timeMs);
    if (stored != null) {
      return stored;
    }
    Period period = calendarPeriod(id, timeMs);
    if (period == null) {
      throw new InvalidRequestException(
          "this Java lacks the time zone " + limitSet.limit(id).spec().timeZone());
    }
    return at(id, period, timeMs);
  }

  /** Opens no budget. Only the instant itself, if the period's zone is unknown here. */
  Period periodAround(int id, long timeMs) {
    MergedBudget stored = find(id, timeMs);
    return stored != null
        ? stored.period
        : requireNonNullElse(calendarPeriod(id, timeMs), new Period(timeMs, timeMs + 1));
  }

  private @Nullable Period calendarPeriod(int id, long timeMs) {
    Limit limit = limitSet.limit(id);
    Period lifetime = limit.lifetime();
    return lifetime != null
        ? lifetime
        : calendar.periodWithin(limit.spec(), gapAround(id, timeMs), timeMs);
  }

  /** The budget for the instant; a new one gets as much of {@code period} as no other has. */
  MergedBudget at(int limit, Period period, long timeMs) {
    MergedBudget stored = find(limit, timeMs);
    if (stored != null) {
      return stored;
    }
    MergedBudget made = new MergedBudget(limit, period.within(gapAround(limit, timeMs)));
    periodsOf(limit).put(made.period.startMs(), made);
    return made;
  }

  /** Among all holders' periods: a later image may have one that home's lacks. */
  private Period gapAround(int limit, long timeMs) {
    NavigableMap<Long, MergedBudget> periods = periodsOf(limit);
    Map.Entry<Long, MergedBudget> before = periods.floorEntry(timeMs);
    return new Period(
        before == null ? Period.ALL_TIME.startMs() : before.getValue().period.endMs(),
        requireNonNullElse(periods.higherKey(timeMs), Period.ALL_TIME.endMs()));
  }

  /** Those of each limit that are recent enough to be read. */
  List<MergedBudget> readable() {
    return periodsByLimit.values().stream()
        .flatMap(each -> each.values().stream().skip(Math.max(0, each.size() - Periods.READABLE)))
        .toList();
  }

  /** A hold may fit only because a cut has not ended. */
  boolean hasRoomForHold(MergedBudget budget, long amount) {
    return budget.hasRoomForHold(amount, Math.max(homesPool(budget).cap(), cap(budget)));
  }

  /** The cap once a cut under way has ended, and a change that only holders have seen is made. */
  long cap(MergedBudget budget) {
    Pool pool = homesPool(budget);
    return isResized(budget.limit) && budget.period.endMs() > homeTimeMs
        ? pool.capFor(limitSet.limit(budget.limit).size())
        : pool.capOncePaid();
  }

  /** Adds the account, and then its periods. */
  void addItemsTo(List<RestoreItem> items) {
    List<PastChange> changes = home == null ? List.of() : home.changes();
    items.add(new RestoreItem.OfAccount(Position.home(workspace), workspace, limitSet, changes));
    periodsByLimit.values().forEach(each -> each.values().forEach(budget -> add(budget, items)));
  }

  private void add(MergedBudget budget, List<RestoreItem> items) {
    Pool pool = homesPool(budget);
    BudgetCounters counters = budget.counters(cap(budget));
    long cap = counters.free() + counters.used() + counters.held();
    // A period that opens later takes the size of the last one stored.
    boolean isLast = periodsOf(budget.limit).higherKey(budget.period.startMs()) == null;
    long size =
        isResized(budget.limit) && (isLast || budget.period.endMs() > homeTimeMs)
            ? limitSet.limit(budget.limit).size()
            : pool.size();
    List<String> keys = List.copyOf(pool.grants().keySet());
    for (int from = 0; from == 0 || from < keys.size(); from += GRANTS_PER_ITEM) {
      Map<String, Long> grants = new TreeMap<>();
      keys.subList(from, Math.min(keys.size(), from + GRANTS_PER_ITEM))
          .forEach(key -> grants.put(key, pool.grants().get(key)));
      items.add(
          new RestoreItem.OfPeriod(
              workspace, budget.limit, budget.period, new Pool(size, cap, 0, 0, grants), counters));
    }
  }

  private boolean isResized(int limit) {
    Account keeper = homeOf(limit);
    return keeper != null && keeper.limitSet().limit(limit).size() != limitSet.limit(limit).size();
  }

  private Pool homesPool(MergedBudget budget) {
    Account keeper = homeOf(budget.limit);
    return keeper == null
        ? Pool.of(limitSet.limit(budget.limit).size())
        : keeper.preview(budget.limit, budget.period.middleMs()).pool();
  }

  /** Null if home is lost, or its image is from before the limit. */
  private @Nullable Account homeOf(int limit) {
    return home != null && limit < home.limitSet().limits().size() ? home : null;
  }

  private @Nullable MergedBudget find(int limit, long timeMs) {
    NavigableMap<Long, MergedBudget> periods = periodsOf(limit);
    Map.Entry<Long, MergedBudget> before = periods.floorEntry(timeMs);
    Map.Entry<Long, MergedBudget> nearest = before == null ? periods.firstEntry() : before;
    return nearest != null && nearest.getValue().period.contains(timeMs)
        ? nearest.getValue()
        : null;
  }

  private NavigableMap<Long, MergedBudget> periodsOf(int limit) {
    return periodsByLimit.computeIfAbsent(limit, _ -> new TreeMap<>());
  }
}
