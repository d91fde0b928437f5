package io.tallyhall.ledger.backup;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.RestoreItem;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Adjustments;
import io.tallyhall.ledger.budget.AlertWatch;
import io.tallyhall.ledger.budget.Alerts;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.Credits;
import io.tallyhall.ledger.budget.PastChange;
import io.tallyhall.ledger.budget.PastChanges;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A workspace's limits and periods over all its holders. Budget moved between their instants, so
 * only usage and open holds are trusted, and what is free is worked out from them.
 */
final class MergedBudgets {
  /**
   * @param granted null for a PUT
   */
  private record Replayed(TimedChange change, @Nullable MergedBudget granted) {}

  /** Keeps an item far below the size of a log entry. */
  private static final int GRANTS_PER_ITEM = 500;

  private static final int ALERTS_PER_ITEM = 200;

  private final String workspace;
  private final MergeInput.Calendar calendar;
  private final boolean cutsFall;
  private final Map<Integer, NavigableMap<Long, MergedBudget>> periodsByLimit = new TreeMap<>();
  private final Map<MergedBudget, PeriodLimit> allowed = new HashMap<>();

  /** By limit, in order. */
  private final Map<Integer, List<Replayed>> replays = new HashMap<>();

  /** The names whose changes since home's image are in the log, and so need no guess. */
  private final Set<String> replayed = new HashSet<>();

  /** By limit, the logged PUTs that the images have. */
  private final Map<Integer, List<ChangeLine>> imagedPuts = new HashMap<>();

  /** Home's accounts, the newest first. */
  private final List<Account> homes = new ArrayList<>();

  private final Takeovers takeovers = new Takeovers();
  private final Map<MergedBudget, Pool> credited = new HashMap<>();
  private LimitSet imaged = LimitSet.EMPTY;
  private LimitHistory history;
  private long homeTimeMs = Long.MIN_VALUE;
  private long imagedAtMs = Long.MIN_VALUE;

  MergedBudgets(String workspace, MergeInput.Calendar calendar, boolean cutsFall) {
    this.workspace = workspace;
    this.cutsFall = cutsFall;
    this.calendar = calendar;
    history = new LimitHistory(imaged, calendar);
  }

  /** With the changes that have been defined. */
  LimitSet limitSet() {
    return history.latest();
  }

  LimitHistory history() {
    return history;
  }

  List<TimedChange> grantsMadeAgainIn(MergedBudget budget) {
    return replaysOf(budget.limit).stream()
        .filter(each -> budget.equals(each.granted) && each.change.line().isGrant())
        .map(Replayed::change)
        .toList();
  }

  boolean isResizedAfter(MergedBudget budget, long timeMs) {
    return replaysOf(budget.limit).stream()
        .anyMatch(
            each ->
                each.granted == null
                    && each.change.throughMs() >= timeMs
                    && budget.period.contains(each.change.atMs()));
  }

  Pool poolWithoutNewCredit(MergedBudget budget) {
    return replayOn(budget).pool(0, 0);
  }

  /** Once all work and holds are noted, and before any period's limit is worked out. */
  void replayCredit(MergeInput input, List<LoggedChange> log, Doubts doubts, MergeReport report) {
    if (!log.isEmpty() || all().stream().anyMatch(MergedBudget::hasAddedWork)) {
      for (String name : limitSet().remembered().stream().map(Limit::name).distinct().toList()) {
        credited.putAll(new CreditReplay(name, this, input, doubts).run(log, report));
      }
    }
  }

  List<MergedBudget> of(String name) {
    return all().stream()
        .filter(budget -> limitSet().limit(budget.limit).name().equals(name))
        .toList();
  }

  /** Whether a limit of that name has had a rollover at any time since the backup. */
  boolean rollsOver(String name) {
    return of(name).stream().anyMatch(it -> imagedAdjustmentsOf(it).credits().rollover().upTo() > 0)
        || changesOf(name)
            .anyMatch(
                it -> it instanceof Request.PutLimit put && put.spec().extras().rollover() > 0);
  }

  boolean mayHaveCredit(String name) {
    return rollsOver(name)
        || of(name).stream().anyMatch(it -> !imagedAdjustmentsOf(it).credits().equals(Credits.NONE))
        || changesOf(name)
            .anyMatch(it -> it instanceof Request.Grant grant && grant.expiresAtMs() != null);
  }

  private Stream<Request> changesOf(String name) {
    return limitSet().namesakes(name).stream()
        .flatMap(limit -> replaysOf(limit.id()).stream())
        .map(each -> each.change.line().request());
  }

  long idlePeriodsAfter(MergedBudget budget) {
    Long nextMs = periodsOf(budget.limit).higherKey(budget.period.startMs());
    return nextMs == null
        ? 0
        : limitSet().limit(budget.limit).spec().periodsIn(nextMs - budget.period.endMs());
  }

  Takeovers takeovers() {
    return takeovers;
  }

  Adjustments imagedAdjustmentsOf(MergedBudget budget) {
    Account home = homeOf(budget);
    return home == null
        ? Adjustments.NONE
        : home.preview(budget.limit, budget.period.middleMs()).pool().adjustments();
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

  /** Oldest first. */
  List<PastChange> imagedChanges() {
    return homes.isEmpty() ? List.of() : homes.getFirst().changes().all();
  }

  boolean isSplit() {
    return homes.isEmpty() || homes.getFirst().isShared();
  }

  /** Those on the limits of that name, by key. */
  Map<String, KnownGrant> imagedGrants(String name) {
    Map<String, KnownGrant> grants = new HashMap<>();
    for (Account home : homes) {
      for (Limit limit : home.limitSet().namesakes(name)) {
        for (Allotment each : home.periods(limit.id()).unpacked()) {
          each.pool()
              .grants()
              .forEach((key, amount) -> grants.put(key, KnownGrant.in(each.period(), amount)));
          each.pool()
              .credits()
              .entries()
              .forEach(
                  it ->
                      grants.put(
                          it.key(),
                          new KnownGrant(it.amount(), it.grantedInMs(), Answer.NEVER / 2)));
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

  /** Takes its limits, grants and windows in place of an earlier image's, and none of its usage. */
  void addHome(Account home, long imageTimeMs) {
    homes.addFirst(home);
    homeTimeMs = imageTimeMs;
    adopt(home.limitSet(), imageTimeMs);
    imagedAtMs = imageTimeMs;
    forEachPeriod(home, MergedBudget::takeWindow);
  }

  private void adopt(LimitSet limitSet, long imageTimeMs) {
    if (limitSet.version() > imaged.version()) {
      imaged = limitSet;
      imagedAtMs = Math.max(imagedAtMs, imageTimeMs);
      history = new LimitHistory(limitSet, calendar);
    }
  }

  private void forEachPeriod(Account account, BiConsumer<MergedBudget, Allotment> visitor) {
    for (Limit limit : account.limitSet().limits()) {
      for (Allotment each : account.periods(limit.id()).all()) {
        visitor.accept(at(limit.id(), each.period(), each.period().middleMs()), each);
      }
    }
  }

  void noteImaged(TimedChange change) {
    if (change.line().request() instanceof Request.PutLimit put) {
      Limit limit = imaged.find(put.name(), put.spec());
      if (limit != null) {
        imagedPuts.computeIfAbsent(limit.id(), _ -> new ArrayList<>()).add(change.line());
      }
    }
  }

  void replaySizesOf(String name) {
    replayed.add(name);
  }

  /** Opens its period, since a gap has the size of the period before it. */
  void resize(int limit, TimedChange put) {
    at(limit, put.atMs());
    replaysOf(limit).add(new Replayed(put, null));
    takeovers.noteMade(put);
  }

  void grant(MergedBudget budget, TimedChange grant) {
    replaysOf(budget.limit).add(new Replayed(grant, budget));
  }

  private List<Replayed> replaysOf(int limit) {
    return replays.computeIfAbsent(limit, _ -> new ArrayList<>());
  }

  /**
   * Gives a period since the backup to the limit of that name whose own is most like it. Among
   * several with one kind of period, this machine's zone rules have made that choice.
   */
  void fix(String name, Period period) {
    ToLongFunction<Limit> distance =
        limit -> {
          Period own = periodAround(limit.id(), period.middleMs());
          return Math.abs(own.startMs() - period.startMs())
              + Math.abs(own.endMs() - period.endMs());
        };
    List<Limit> alike =
        limitSet().namesakes(name).stream()
            .filter(limit -> limit.lifetime() == null && period.endMs() > homeTimeMs)
            .filter(limit -> distance.applyAsLong(limit) < period.endMs() - period.startMs())
            // No zone rules move a period in UTC, so one that differs is a namesake's.
            .filter(
                limit -> !limit.spec().timeZone().equals("UTC") || distance.applyAsLong(limit) == 0)
            .toList();
    alike.stream()
        .min(Comparator.comparingLong(distance))
        .filter(limit -> find(limit.id(), period.middleMs()) == null)
        .ifPresent(
            limit ->
                at(limit.id(), period, period.middleMs()).isComputed =
                    hasOthersOfItsKind(limit, alike));
  }

  private static boolean hasOthersOfItsKind(Limit limit, List<Limit> among) {
    return among.stream().filter(other -> other.spec().period() == limit.spec().period()).count()
        > 1;
  }

  /** Whether this machine's zone rules alone have put one of its boundaries before that instant. */
  boolean hasComputedBoundary(MergedBudget budget, long beforeMs) {
    MergedBudget earlier = find(budget.limit, budget.period.startMs() - 1);
    MergedBudget later = find(budget.limit, budget.period.endMs());
    return budget.isComputed
        && (earlier == null
            || earlier.isComputed
            || (budget.period.endMs() < beforeMs && (later == null || later.isComputed)));
  }

  /** What the images leave of that limit's period, at the size that it has been given since. */
  long roomAt(Limit limit, long timeMs) {
    if (limit.spec().soft()) {
      return Rules.MAX_AMOUNT;
    }
    MergedBudget stored = find(limit.id(), timeMs);
    return stored == null
        ? limit.size()
        : Math.max(limit.size(), imagedLimitOf(stored, limit.size()).cap()) - stored.work();
  }

  /** Throws {@link InvalidRequestException} if the period's zone is unknown here. */
  MergedBudget at(int id, long timeMs) {
    MergedBudget stored = find(id, timeMs);
    if (stored != null) {
      return stored;
    }
    Limit limit = limitSet().limit(id);
    MergedBudget made = at(id, calendarPeriod(limit, gapAround(id, timeMs), timeMs), timeMs);
    made.isComputed = limit.lifetime() == null;
    return made;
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
    MergedBudget made =
        new MergedBudget(limitSet().limit(limit), period.within(gapAround(limit, timeMs)));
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

  List<MergedBudget> all() {
    return periodsByLimit.values().stream().flatMap(each -> each.values().stream()).toList();
  }

  /** Those of each limit that are recent enough to be read. */
  List<MergedBudget> readable() {
    return periodsByLimit.values().stream()
        .flatMap(each -> each.values().stream().skip(Math.max(0, each.size() - Periods.READABLE)))
        .toList();
  }

  /** Only once every image, change and line of work is added. */
  PeriodLimit limitOf(MergedBudget budget) {
    return allowed.computeIfAbsent(budget, this::replayOn);
  }

  private PeriodLimit replayOn(MergedBudget budget) {
    List<Replayed> changes = replaysOf(budget.limit);
    long firstSize =
        changes.stream()
            .filter(each -> each.granted == null)
            .mapToLong(each -> PeriodLimit.sizeOf(each.change))
            .findFirst()
            .orElse(limitSet().limit(budget.limit).size());
    PeriodLimit limit = imagedLimitOf(budget, firstSize);
    limit.continueCut(
        budget, isCutInEveryImage(budget), imagedPuts.getOrDefault(budget.limit, List.of()));
    for (Replayed each : changes) {
      limit.refundThrough(each.change.atMs(), budget);
      if (each.granted != null) {
        if (each.granted.equals(budget)) {
          limit.grant(each.change);
        }
      } else if (budget.period.contains(each.change.atMs())) {
        limit.resize(each.change, takeovers.amountOf(each.change), budget);
      } else if (each.change.atMs() < budget.period.startMs()) {
        limit.beginWith(each.change);
      }
    }
    limit.refundThrough(Long.MAX_VALUE, budget);
    Optional.ofNullable(credited.get(budget)).ifPresent(limit::takeCreditOf);
    limit.settle(budget);
    return limit;
  }

  /** As once a cut under way has ended, and a change that only holders have seen is made. */
  private PeriodLimit imagedLimitOf(MergedBudget budget, long sizeIfNew) {
    long size =
        budget.limit < imaged.limits().size() ? imaged.limit(budget.limit).size() : sizeIfNew;
    Account home = homeOf(budget);
    if (home == null) {
      return new PeriodLimit(size, size, size, Map.of(), Adjustments.NONE, cutsFall);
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
        pool.grants(),
        pool.adjustments(),
        cutsFall || pool.falls());
  }

  /** Home is copied before its holders, so a cut that had settled by then binds them all. */
  private boolean isCutInEveryImage(MergedBudget budget) {
    Account home = homeOf(budget);
    if (budget.isSoft() && home != null) {
      return !home.preview(budget.limit, budget.period.middleMs()).pool().isBeingCut();
    } else if (homes.isEmpty() || budget.limit >= homes.getLast().limitSet().limits().size()) {
      return false;
    }
    Account first = homes.getLast();
    Pool pool = first.preview(budget.limit, budget.period.middleMs()).pool();
    return pool.falls()
        && !pool.isBeingCut()
        && first.limitSet().limit(budget.limit).equals(imaged.limit(budget.limit));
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
  void addItemsTo(List<RestoreItem> items, List<PastChange> replayedChanges) {
    List<PastChange> all = new ArrayList<>(imagedChanges());
    all.addAll(replayedChanges);
    List<PastChange> changes =
        all.subList(Math.max(0, all.size() - PastChanges.MOST_KEPT), all.size());
    items.add(new RestoreItem.OfAccount(Position.home(workspace), workspace, limitSet(), changes));
    all().forEach(budget -> add(budget, items));
    addAlertsTo(items);
  }

  /** Every period that had not been told as final is looked at again, with its logged work. */
  private void addAlertsTo(List<RestoreItem> items) {
    Alerts imagedAlerts = homes.isEmpty() ? Alerts.NONE : homes.getFirst().alerts();
    Map<Budget, AlertWatch> watches = new LinkedHashMap<>();
    imagedAlerts.watches().forEach(watch -> watches.put(watch.budget(), watch.lookingAt(0)));
    for (MergedBudget each : all()) {
      if (each.period.endMs() > imagedAtMs && limitSet().limit(each.limit).hasAlerts()) {
        watches.computeIfAbsent(
            new Budget(each.limit, each.period.startMs()), budget -> AlertWatch.of(budget, 0, 0));
      }
    }
    watches.values().stream()
        .gather(Gatherers.windowFixed(ALERTS_PER_ITEM))
        .forEach(
            some -> items.add(new RestoreItem.OfAlerts(workspace, new Alerts(some, List.of()))));
    imagedAlerts.unsent().stream()
        .gather(Gatherers.windowFixed(ALERTS_PER_ITEM))
        .forEach(
            some -> items.add(new RestoreItem.OfAlerts(workspace, new Alerts(List.of(), some))));
  }

  private void add(MergedBudget budget, List<RestoreItem> items) {
    Pool pool = budget.pool(limitOf(budget));
    BudgetCounters counters = budget.counters(pool.cap());
    List<String> keys = List.copyOf(pool.grants().keySet());
    for (int from = 0; from == 0 || from < keys.size(); from += GRANTS_PER_ITEM) {
      Map<String, Long> grants = new TreeMap<>();
      keys.subList(from, Math.min(keys.size(), from + GRANTS_PER_ITEM))
          .forEach(key -> grants.put(key, pool.grants().get(key)));
      items.add(
          new RestoreItem.OfPeriod(
              workspace, budget.limit, budget.period, pool.withGrants(grants), counters));
    }
    boolean inArrears = !budget.isSoft() && (counters.overage() > 0 || pool.falls());
    if ((inArrears && counters.held() > 0)
        || (pool.credits().isLending() && counters.openHolds() > 0)) {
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
