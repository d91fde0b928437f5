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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A workspace's limits and periods over all its holders. Budget moved between their instants, so
 * only usage and open holds are trusted, and what is free is worked out from them.
 */
final class MergedBudgets {
  private record Resize(long size, long timeMs) {}

  /** Keeps an item far below the size of a log entry. */
  private static final int GRANTS_PER_ITEM = 500;

  private final String workspace;
  private final MergeInput.Calendar calendar;
  private final Map<Integer, NavigableMap<Long, MergedBudget>> periodsByLimit = new TreeMap<>();
  private final Map<MergedBudget, PeriodLimit> allowed = new HashMap<>();

  /** By limit, the size that the last replayed PUT gave it, and when. */
  private final Map<Integer, Resize> resizes = new HashMap<>();

  /** The names whose changes since home's image are in the log, and so need no guess. */
  private final Set<String> replayed = new HashSet<>();

  /** Home's accounts, the newest first. */
  private final List<Account> homes = new ArrayList<>();

  private LimitSet imaged = LimitSet.EMPTY;
  private LimitHistory history = new LimitHistory(imaged);
  private long homeTimeMs = Long.MIN_VALUE;
  private long imagedAtMs = Long.MIN_VALUE;

  MergedBudgets(String workspace, MergeInput.Calendar calendar) {
    this.workspace = workspace;
    this.calendar = calendar;
  }

  /** With the changes that have been defined. */
  LimitSet limitSet() {
    return history.latest();
  }

  LimitHistory history() {
    return history;
  }

  LimitSet imagedLimits() {
    return imaged;
  }

  /** The time of the image that has {@link #imagedLimits}; the least long if none has. */
  long imagedAtMs() {
    return imagedAtMs;
  }

  LimitSet homesLimits() {
    return homes.isEmpty() ? LimitSet.EMPTY : homes.getFirst().limitSet();
  }

  /** The least long if home is lost. */
  long homeTimeMs() {
    return homeTimeMs;
  }

  /** Amounts by the limit's name and the key. */
  Map<List<String>, Long> imagedGrants() {
    Map<List<String>, Long> grants = new HashMap<>();
    for (Account home : homes) {
      for (Limit limit : home.limitSet().limits()) {
        for (Allotment period : home.periods(limit.id()).unpacked()) {
          period.pool().grants().forEach((key, it) -> grants.put(List.of(limit.name(), key), it));
        }
      }
    }
    return grants;
  }

  /** Home must come first, since its periods decide where holders' differ. */
  void add(Account account, boolean withCounters, long imageTimeMs) {
    if (withCounters && account.isHome()) {
      addHome(account, imageTimeMs);
    }
    adopt(account.limitSet(), imageTimeMs);
    if (withCounters) {
      forEachPeriod(account, MergedBudget::add);
    }
  }

  /** Takes its limits and grants in place of an earlier image's, and none of its usage. */
  void addHome(Account home, long imageTimeMs) {
    homes.addFirst(home);
    homeTimeMs = imageTimeMs;
    adopt(home.limitSet(), imageTimeMs);
    imagedAtMs = imageTimeMs;
    forEachPeriod(home, (_, _) -> {});
  }

  private void adopt(LimitSet limitSet, long imageTimeMs) {
    if (limitSet.version() > imaged.version()) {
      imaged = limitSet;
      imagedAtMs = Math.max(imagedAtMs, imageTimeMs);
      history = new LimitHistory(limitSet);
    }
  }

  private void forEachPeriod(Account account, BiConsumer<MergedBudget, Allotment> visitor) {
    for (Limit limit : account.limitSet().limits()) {
      for (Allotment each : account.periods(limit.id()).all()) {
        visitor.accept(at(limit.id(), each.period(), each.period().middleMs()), each);
      }
    }
  }

  void replaySizesOf(String name) {
    replayed.add(name);
  }

  /** In order of time, once the work before it is billed. */
  void resize(int limit, long size, long timeMs) {
    MergedBudget current = at(limit, timeMs);
    beforeChange(current).resize(size, current.work() + current.held());
    resizes.put(limit, new Resize(size, timeMs));
    for (MergedBudget later : periodsOf(limit).tailMap(current.period.startMs(), false).values()) {
      limitOf(later).beginWith(size);
    }
  }

  void grant(MergedBudget budget, String key, long amount) {
    beforeChange(budget).grant(key, amount);
  }

  /** A cut that was under way in the images has stopped at what they had taken. */
  private PeriodLimit beforeChange(MergedBudget budget) {
    PeriodLimit limit = limitOf(budget);
    limit.noteRoomFor(budget.used() + budget.held());
    return limit;
  }

  /** What the images leave of that limit's period, at the size that it has been given since. */
  long roomAt(Limit limit, long timeMs) {
    MergedBudget stored = find(limit.id(), timeMs);
    return stored == null
        ? limit.size()
        : Math.max(limit.size(), imagedLimitOf(stored, limit.size()).cap()) - stored.work();
  }

  /** Throws {@link InvalidRequestException} if the period's zone is unknown here. */
  MergedBudget at(int id, long timeMs) {
    MergedBudget stored = find(id, timeMs);
    return stored != null
        ? stored
        : at(id, calendarPeriod(limitSet().limit(id), gapAround(id, timeMs), timeMs), timeMs);
  }

  /** Opens no budget. Only the instant itself, if the period's zone is unknown here. */
  Period periodAround(int id, long timeMs) {
    MergedBudget stored = find(id, timeMs);
    return stored != null
        ? stored.period
        : requireNonNullElse(
            periodIfKnown(limitSet().limit(id), gapAround(id, timeMs), timeMs),
            new Period(timeMs, timeMs + 1));
  }

  /** Throws {@link InvalidRequestException} if the limit's zone is unknown here. */
  Period calendarPeriod(Limit limit, Period gap, long timeMs) {
    Period period = periodIfKnown(limit, gap, timeMs);
    if (period == null) {
      throw new InvalidRequestException("this Java lacks the time zone " + limit.spec().timeZone());
    }
    return period;
  }

  private @Nullable Period periodIfKnown(Limit limit, Period gap, long timeMs) {
    Period lifetime = limit.lifetime();
    return lifetime != null ? lifetime : calendar.periodWithin(limit.spec(), gap, timeMs);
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
    return budget.hasRoomForHold(amount, limitOf(budget).uncut());
  }

  /** Only once every image is added, and every change defined. */
  PeriodLimit limitOf(MergedBudget budget) {
    return allowed.computeIfAbsent(
        budget,
        _ -> {
          PeriodLimit limit = imagedLimitOf(budget, limitSet().limit(budget.limit).size());
          Resize last = resizes.get(budget.limit);
          if (last != null && last.timeMs < budget.period.startMs()) {
            limit.beginWith(last.size);
          }
          return limit;
        });
  }

  /** As once a cut under way has ended, and a change that only holders have seen is made. */
  private PeriodLimit imagedLimitOf(MergedBudget budget, long sizeIfNew) {
    long size =
        budget.limit < imaged.limits().size() ? imaged.limit(budget.limit).size() : sizeIfNew;
    Account home = homeOf(budget);
    if (home == null) {
      return new PeriodLimit(size, size, size, Map.of());
    }
    Pool pool = home.preview(budget.limit, budget.period.middleMs()).pool();
    Limit atHome = homesLimits().limit(budget.limit);
    boolean resized = atHome.size() != size && !replayed.contains(atHome.name());
    boolean current = budget.period.endMs() > homeTimeMs;
    // A period that opens later takes the size of the last one stored.
    boolean isLast = periodsOf(budget.limit).higherKey(budget.period.startMs()) == null;
    return new PeriodLimit(
        resized && (isLast || current) ? size : pool.size(),
        resized && current ? pool.capFor(size) : pool.capOncePaid(),
        pool.cap(),
        pool.grants());
  }

  /** The newest that has the period stored, or else the limit. Null if none has. */
  private @Nullable Account homeOf(MergedBudget budget) {
    List<Account> keepers =
        homes.stream().filter(home -> budget.limit < home.limitSet().limits().size()).toList();
    return keepers.stream()
        .filter(home -> home.hasPeriod(budget.limit, budget.period.middleMs()))
        .findFirst()
        .orElse(keepers.isEmpty() ? null : keepers.getFirst());
  }

  /** Adds the account, and then its periods. */
  void addItemsTo(List<RestoreItem> items) {
    List<PastChange> changes = homes.isEmpty() ? List.of() : homes.getFirst().changes();
    items.add(new RestoreItem.OfAccount(Position.home(workspace), workspace, limitSet(), changes));
    periodsByLimit.values().forEach(each -> each.values().forEach(budget -> add(budget, items)));
  }

  private void add(MergedBudget budget, List<RestoreItem> items) {
    Pool pool = limitOf(budget).pool();
    BudgetCounters counters = budget.counters(pool.cap());
    long cap = counters.free() + counters.used() + counters.held();
    List<String> keys = List.copyOf(pool.grants().keySet());
    for (int from = 0; from == 0 || from < keys.size(); from += GRANTS_PER_ITEM) {
      Map<String, Long> grants = new TreeMap<>();
      keys.subList(from, Math.min(keys.size(), from + GRANTS_PER_ITEM))
          .forEach(key -> grants.put(key, pool.grants().get(key)));
      items.add(
          new RestoreItem.OfPeriod(
              workspace,
              budget.limit,
              budget.period,
              new Pool(pool.size(), cap, 0, 0, grants),
              counters));
    }
    if (counters.overage() > 0 && counters.held() > 0) {
      items.add(
          new RestoreItem.OfDebt(Position.home(workspace), workspace, budget.limit, budget.period));
    }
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
