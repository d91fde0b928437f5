package io.tallyhall.ledger.backup;

import io.tallyhall.api.Request;
import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.Adjustments;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.Credits;
import io.tallyhall.ledger.budget.LimitKind;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.limits.ChangeRule;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A workspace's limits and periods over all its holders. Budget moved between their instants, so
 * only usage and open holds are trusted, and what is free is worked out from them.
 */
final class MergedBudgets {
  /**
   * @param granted null for a PUT
   * @param moved by key, what a takeover gave to that budget's plain grants, or took of them
   */
  private record Replayed(
      TimedChange change, @Nullable MergedBudget granted, Map<String, Long> moved) {}

  private final MergeInput.Calendar calendar;
  private final boolean cutsFall;
  private final ChangeRule changeRule;
  private final MergedPeriods periods;
  private final Map<MergedBudget, PeriodLimit> allowed = new HashMap<>();

  /** By limit, in order. */
  private final Map<Integer, List<Replayed>> replays = new HashMap<>();

  /** The names whose changes since home's image are in the log, and so need no guess. */
  private final Set<String> replayed = new HashSet<>();

  /** By limit, the logged PUTs that the images have. */
  private final Map<Integer, List<ChangeLine>> imagedPuts = new HashMap<>();

  private final ImagedHomes homes = new ImagedHomes();

  private final Takeovers takeovers = new Takeovers();
  private final Map<MergedBudget, Pool> credited = new HashMap<>();
  private LimitSet imaged = LimitSet.EMPTY;
  private LimitHistory history;
  private final SettingsHistory settings = new SettingsHistory();
  private long imagedAtMs = Long.MIN_VALUE;

  MergedBudgets(MergeInput.Calendar calendar, boolean cutsFall, ChangeRule changeRule) {
    this.changeRule = changeRule;
    this.cutsFall = cutsFall;
    this.calendar = calendar;
    periods = new MergedPeriods(calendar, this::limitSet);
    history = new LimitHistory(imaged, changeRule, calendar);
  }

  /** With the changes that have been defined. */
  LimitSet limitSet() {
    return history.latest();
  }

  /** The old cluster's. */
  ChangeRule changeRule() {
    return changeRule;
  }

  MergedPeriods periods() {
    return periods;
  }

  ImagedHomes homes() {
    return homes;
  }

  SettingsHistory settings() {
    return settings;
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
    if (!log.isEmpty() || periods.all().stream().anyMatch(MergedBudget::hasAddedWork)) {
      for (String name : limitSet().remembered().stream().map(Limit::name).distinct().toList()) {
        credited.putAll(new CreditReplay(name, this, input, doubts).run(log, report));
      }
    }
  }

  /** Whether a limit of that name has had a rollover at any time since the backup. */
  boolean rollsOver(String name) {
    return periods.of(name).stream()
            .anyMatch(it -> homes.adjustmentsOf(it).credits().rollover().upTo() > 0)
        || changesOf(name)
            .anyMatch(
                it -> it instanceof Request.PutLimit put && put.spec().extras().rollover() > 0);
  }

  boolean mayHaveCredit(String name) {
    return rollsOver(name)
        || periods.of(name).stream()
            .anyMatch(it -> !homes.adjustmentsOf(it).credits().equals(Credits.NONE))
        || changesOf(name)
            .anyMatch(it -> it instanceof Request.Grant grant && grant.expiresAtMs() != null);
  }

  private Stream<Request> changesOf(String name) {
    return limitSet().namesakes(name).stream()
        .flatMap(limit -> replaysOf(limit.id()).stream())
        .map(each -> each.change.line().request());
  }

  Takeovers takeovers() {
    return takeovers;
  }

  LimitSet imagedLimits() {
    return imaged;
  }

  /** The time of the image that has {@link #imagedLimits}; the least long if none has. */
  long imagedAtMs() {
    return imagedAtMs;
  }

  /** Home must come first, since its periods decide where holders' differ. */
  void add(Account account, boolean withCounters, long imageTimeMs) {
    if (withCounters && account.isHome()) {
      addHome(account, imageTimeMs);
    }
    adopt(account.limitSet(), imageTimeMs);
    if (withCounters) {
      forEachPeriod(
          account,
          (budget, holder) -> budget.add(holder, account.isHome() ? Long.MIN_VALUE : imageTimeMs));
    }
  }

  /** Takes its limits, grants and windows in place of an earlier image's, and none of its usage. */
  void addHome(Account home, long imageTimeMs) {
    adopt(home.limitSet(), imageTimeMs);
    homes.add(home, imageTimeMs);
    imagedAtMs = imageTimeMs;
    forEachPeriod(
        home,
        (budget, allotment) ->
            budget.window.take(allotment.pool().window(), imageTimeMs, homes.firstTimeMs()));
  }

  private void adopt(LimitSet limitSet, long imageTimeMs) {
    if (limitSet.version() > imaged.version()) {
      // Keys that the earlier images lack may have come before that change, or after it.
      long sinceMs = imaged.version() == 0 ? 0 : imageTimeMs;
      settings.add(
          new SettingsHistory.Change(
              "the change of itemise during the backup",
              limitSet.settings(),
              Math.min(sinceMs, homes.firstTimeMs()),
              sinceMs,
              sinceMs));
      imaged = limitSet;
      imagedAtMs = Math.max(imagedAtMs, imageTimeMs);
      history = new LimitHistory(limitSet, changeRule, calendar);
    }
  }

  private void forEachPeriod(Account account, BiConsumer<MergedBudget, Allotment> visitor) {
    for (Limit limit : account.limitSet().limits()) {
      for (Allotment each : account.periods(limit.id()).all()) {
        visitor.accept(periods.at(limit.id(), each.period(), each.period().middleMs()), each);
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
    periods.at(limit, put.atMs());
    replaysOf(limit).add(new Replayed(put, null, Map.of()));
    takeovers.noteMade(put);
  }

  void grant(MergedBudget budget, TimedChange grant) {
    replaysOf(budget.limit).add(new Replayed(grant, budget, Map.of()));
  }

  /** Just before that PUT, by key. */
  void moveGrants(MergedBudget budget, TimedChange put, Map<String, Long> moved) {
    replaysOf(budget.limit)
        .add(replaysBefore(budget, put).size(), new Replayed(put, budget, moved));
  }

  /** With the size and the plain grants that it had just before that PUT. */
  Pool poolBefore(MergedBudget budget, TimedChange put) {
    return replay(budget, replaysBefore(budget, put)).pool(0, 0);
  }

  private List<Replayed> replaysBefore(MergedBudget budget, TimedChange put) {
    return replaysOf(budget.limit).stream()
        .takeWhile(each -> !each.change.equals(put) && each.change.atMs() <= put.atMs())
        .toList();
  }

  private List<Replayed> replaysOf(int limit) {
    return replays.computeIfAbsent(limit, _ -> new ArrayList<>());
  }

  /** What the images leave of that limit's period, at the size that it has been given since. */
  long roomAt(Limit limit, long timeMs) {
    if (LimitKind.ofOneCounter(limit.spec()).isSoft()) {
      return Rules.MAX_AMOUNT;
    }
    MergedBudget stored = periods.find(limit.id(), timeMs);
    return stored == null
        ? limit.size()
        : Math.max(limit.size(), imagedLimitOf(stored, limit.size()).cap()) - stored.work();
  }

  /** Only once every image, change and line of work is added. */
  PeriodLimit limitOf(MergedBudget budget) {
    return allowed.computeIfAbsent(budget, this::replayOn);
  }

  private PeriodLimit replayOn(MergedBudget budget) {
    PeriodLimit limit = replay(budget, replaysOf(budget.limit));
    limit.refundThrough(Long.MAX_VALUE, budget);
    Optional.ofNullable(credited.get(budget)).ifPresent(limit::takeCreditOf);
    limit.settle(budget);
    return limit;
  }

  private PeriodLimit replay(MergedBudget budget, List<Replayed> changes) {
    long firstSize =
        replaysOf(budget.limit).stream()
            .filter(each -> each.granted == null)
            .mapToLong(each -> PeriodLimit.sizeOf(each.change))
            .findFirst()
            .orElse(limitSet().limit(budget.limit).size());
    PeriodLimit limit = imagedLimitOf(budget, firstSize);
    limit.continueCut(
        budget,
        homes.isCutInEveryImage(budget, imaged),
        imagedPuts.getOrDefault(budget.limit, List.of()));
    for (Replayed each : changes) {
      limit.refundThrough(each.change.atMs(), budget);
      if (each.granted != null) {
        if (each.granted.equals(budget) && each.change.line().isGrant()) {
          limit.grant(each.change);
        } else if (each.granted.equals(budget)) {
          limit.moveGrants(each.moved, each.change.atMs());
        }
      } else if (budget.period.contains(each.change.atMs())) {
        limit.resize(each.change, takeovers.amountOf(each.change), budget);
      } else if (each.change.atMs() < budget.period.startMs()) {
        limit.beginWith(each.change);
      }
    }
    return limit;
  }

  /** As once a cut under way has ended, and a change that only holders have seen is made. */
  private PeriodLimit imagedLimitOf(MergedBudget budget, long sizeIfNew) {
    long size =
        budget.limit < imaged.limits().size() ? imaged.limit(budget.limit).size() : sizeIfNew;
    Account home = homes.keeperOf(budget);
    if (home == null) {
      return new PeriodLimit(size, size, size, Map.of(), Adjustments.NONE, cutsFall);
    }
    Pool pool = home.preview(budget.limit, budget.period.middleMs()).pool();
    Limit atHome = homes.limits().limit(budget.limit);
    boolean resized = atHome.size() != size && !replayed.contains(atHome.name());
    boolean current = budget.period.endMs() > homes.timeMs();
    // A period that opens later takes the size of the last one stored.
    boolean isLast = periods.isLast(budget);
    return new PeriodLimit(
        resized && (isLast || current) ? size : pool.size(),
        resized && current ? pool.capFor(size) : pool.capOncePaid(),
        pool.cap(),
        pool.grants(),
        pool.adjustments(),
        cutsFall || pool.falls());
  }
}
