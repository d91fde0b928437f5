package io.tallyhall.restore;

import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.AdoptionLags;
import io.tallyhall.ledger.budget.Allotment;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.budget.LimitKind;
import io.tallyhall.ledger.budget.Pool;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A workspace's limits and periods over all its holders, and what the logs add to them. */
final class MergedBudgets {
  private final MergeInput.Calendar calendar;
  private final Formats formats;
  private final MergedPeriods periods;
  private final ImagedHomes homes = new ImagedHomes();
  private final Events events = new Events(this);
  private final SettingsHistory settings = new SettingsHistory();
  private final Set<Object> endedHolds = Collections.newSetFromMap(new IdentityHashMap<>());
  private LimitSet imaged = LimitSet.EMPTY;
  private LimitHistory history;
  private AdoptionLags lags = AdoptionLags.NONE;
  private long imagedAtMs = Long.MIN_VALUE;
  private boolean awaitsARecount;

  MergedBudgets(MergeInput.Calendar calendar, Formats formats) {
    this.formats = formats;
    this.calendar = calendar;
    periods = new MergedPeriods(calendar, this::limitSet);
    history = new LimitHistory(imaged, formats::ruleAt, calendar);
  }

  /** With the changes that have been defined. */
  LimitSet limitSet() {
    return history.latest();
  }

  Formats formats() {
    return formats;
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

  AdoptionLags lags() {
    return lags;
  }

  Events events() {
    return events;
  }

  /** For an open hold of the images that ended while the backup ran. */
  void noteEnded(Hold hold) {
    endedHolds.add(hold);
  }

  /** Whether that {@link Work#source} is such a hold. */
  boolean hasEnded(Object source) {
    return endedHolds.contains(source);
  }

  /** If so, its holders may have used more than home has, after a vouch that lost something. */
  boolean awaitsARecount() {
    return awaitsARecount;
  }

  LimitSet imagedLimits() {
    return imaged;
  }

  /** The time of the image that has {@link #imagedLimits}; the least long if none has. */
  long imagedAtMs() {
    return imagedAtMs;
  }

  /** From when calls are made again: home's last image, or else the holder's with the limits. */
  long startMs() {
    return Math.max(0, homes.isLost() ? imagedAtMs : homes.timeMs());
  }

  /** Home must come first, since its periods decide where holders' differ. */
  void add(Account account, boolean withCounters, long imageTimeMs) {
    if (withCounters && account.isHome()) {
      addHome(account, imageTimeMs);
    }
    adopt(account.limitSet(), imageTimeMs);
    if (withCounters) {
      awaitsARecount |= account.isFenced();
      lags = lags.followedBy(account);
      forEachPeriod(account, (budget, holder) -> budget.add(holder, imageTimeMs));
    }
  }

  /** Takes its limits, grants and windows in place of an earlier image's, and none of its usage. */
  void addHome(Account home, long imageTimeMs) {
    adopt(home.limitSet(), imageTimeMs);
    homes.add(home, imageTimeMs);
    imagedAtMs = imageTimeMs;
    forEachPeriod(
        home,
        (budget, allotment) -> {
          budget.isImaged = true;
          budget.window.take(allotment.pool().window(), imageTimeMs, homes.firstTimeMs());
        });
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
      history = new LimitHistory(limitSet, formats::ruleAt, calendar);
    }
  }

  private void forEachPeriod(Account account, BiConsumer<MergedBudget, Allotment> visitor) {
    for (Limit limit : account.limitSet().limits()) {
      for (Allotment each : account.periods(limit.id()).all()) {
        visitor.accept(periods.at(limit.id(), each.period(), each.period().middleMs()), each);
      }
    }
  }

  /**
   * Home's, without a waiting change, which is among the events. Each later limit is there already,
   * deleted and with no version, so that it has its id.
   */
  LimitSet limitsAtTheStart() {
    LimitSet first = homes.isLost() ? imaged : homes.limits();
    List<Limit> limits = new ArrayList<>(first.limits());
    for (Limit later : limitSet().limits().subList(limits.size(), limitSet().limits().size())) {
      limits.add(
          later.changed(later.size(), false, 0).with(List.of()).with(later.alertPast().atFirst()));
    }
    return first.with(limits, first.settings().scheduling(null), imaged.version());
  }

  /** Home's, with the room of the refunds that the holders and the log have, and of no others. */
  Pool poolAtTheStart(MergedBudget budget) {
    Pool pool =
        homes.keeperOf(budget) == null ? Pool.of(firstSizeOf(budget.limit)) : homes.poolOf(budget);
    long room = budget.counters().refunded().room() - pool.adjustments().refunded();
    long cap = Math.clamp(pool.cap() + room, 0, Rules.MAX_AMOUNT);
    long owed = isCutDuringTheBackup(budget) ? 0 : Math.min(cap, pool.owed());
    return new Pool(
        pool.size(), cap, owed, 0, true, pool.grants(), pool.adjustments().refunding(room));
  }

  /** What the images leave of that limit's period, at the size that it has been given since. */
  long roomAt(Limit limit, long timeMs) {
    MergedBudget stored = periods.find(limit.id(), timeMs);
    if (LimitKind.ofOneCounter(limit.spec()).isSoft()) {
      return Rules.MAX_AMOUNT;
    } else if (stored == null) {
      return limit.size();
    }
    BudgetCounters counted = stored.counters();
    return Math.max(limit.size(), poolAtTheStart(stored).capOncePaid())
        - counted.used()
        - counted.overage();
  }

  /** Of all that the limit has had since home's image. */
  long leastSizeOf(int limit) {
    return LongStream.of(sizesOf(limit)).min().orElseThrow();
  }

  boolean sizeHasFallen(int limit) {
    long[] sizes = sizesOf(limit);
    return IntStream.range(1, sizes.length).anyMatch(i -> sizes[i] < sizes[i - 1]);
  }

  private long[] sizesOf(int limit) {
    return Stream.concat(Stream.of(homes.limits()), history.sets())
        .filter(set -> limit < set.limits().size())
        .mapToLong(set -> set.limit(limit).size())
        .toArray();
  }

  private long firstSizeOf(int limit) {
    LimitSet first =
        limit < imaged.limits().size()
            ? imaged
            : history.setAt(limitSet().limit(limit).createdAtMs());
    return (limit < first.limits().size() ? first : limitSet()).limit(limit).size();
  }

  /** If so, a holder may have admitted work that no image has before it obeyed that cut. */
  boolean isCutDuringTheBackup(MergedBudget budget) {
    return homes.keeperOf(budget) != null
        && homes.poolOf(budget).owed() > 0
        && !homes.isCutInEveryImage(budget);
  }

  /** For a call that met that period, although the log may date it beside its limit's time. */
  long nearestLiveMs(MergedBudget budget, long timeMs) {
    Limit limit = limitSet().limit(budget.limit);
    long awayMs = limit.msFromASwitch(timeMs);
    return LongStream.of(timeMs, timeMs + awayMs, timeMs - awayMs - 1)
        .filter(ms -> limit.wasLiveAt(ms) && budget.period.contains(ms))
        .findFirst()
        .orElse(timeMs);
  }
}
