package io.tallyhall.restore;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.ledger.budget.Periods;
import io.tallyhall.ledger.command.Hold;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The periods of a workspace's limits: those of all its holders, and those that the logs open. */
final class MergedPeriods {
  private final MergeInput.Calendar calendar;
  private final Supplier<LimitSet> limitSet;
  private final Map<Integer, NavigableMap<Long, MergedBudget>> periodsByLimit = new TreeMap<>();

  MergedPeriods(MergeInput.Calendar calendar, Supplier<LimitSet> limitSet) {
    this.calendar = calendar;
    this.limitSet = limitSet;
  }

  /** Those that admitted the hold. */
  List<MergedBudget> of(Hold hold) {
    return IntStream.range(0, hold.limits().length)
        .mapToObj(i -> at(hold.limits()[i], hold.periods().get(i), hold.decidedAtMs()))
        .toList();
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

  /** Opens no budget. Throws {@link InvalidRequestException} if the zone is unknown here. */
  Period periodToOpen(int id, long timeMs) {
    MergedBudget stored = find(id, timeMs);
    return stored != null
        ? stored.period
        : calendarPeriod(limitSet.get().limit(id), gapAround(id, timeMs), timeMs);
  }

  /**
   * Gives a period since the backup to the limit of that name whose own is most like it. Among
   * several with one kind of period, this machine's zone rules have made that choice.
   */
  void fix(String name, Period period, long homeTimeMs) {
    ToLongFunction<Limit> distance =
        limit -> {
          Period own = periodAround(limit.id(), period.middleMs());
          return Math.abs(own.startMs() - period.startMs())
              + Math.abs(own.endMs() - period.endMs());
        };
    List<Limit> alike =
        limitSet.get().namesakes(name).stream()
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

  /** Whether this machine's zone rules alone have put one of its boundaries before that instant. */
  boolean hasComputedBoundary(MergedBudget budget, long beforeMs) {
    MergedBudget earlier = find(budget.limit, budget.period.startMs() - 1);
    MergedBudget later = find(budget.limit, budget.period.endMs());
    return budget.isComputed
        && (earlier == null
            || earlier.isComputed
            || (budget.period.endMs() < beforeMs && (later == null || later.isComputed)));
  }

  /** Throws {@link InvalidRequestException} if the period's zone is unknown here. */
  MergedBudget at(int id, long timeMs) {
    MergedBudget stored = find(id, timeMs);
    if (stored != null) {
      return stored;
    }
    Limit limit = limitSet.get().limit(id);
    MergedBudget made = at(id, calendarPeriod(limit, gapAround(id, timeMs), timeMs), timeMs);
    made.isComputed = limit.lifetime() == null;
    return made;
  }

  /** The budget for the instant; a new one gets as much of {@code period} as no other has. */
  MergedBudget at(int limit, Period period, long timeMs) {
    MergedBudget stored = find(limit, timeMs);
    if (stored != null) {
      return stored;
    }
    MergedBudget made =
        new MergedBudget(limitSet.get().limit(limit), period.within(gapAround(limit, timeMs)));
    periodsOf(limit).put(made.period.startMs(), made);
    return made;
  }

  /** Opens no budget. Only the instant itself, if the period's zone is unknown here. */
  Period periodAround(int id, long timeMs) {
    MergedBudget stored = find(id, timeMs);
    return stored != null
        ? stored.period
        : requireNonNullElse(
            periodIfKnown(limitSet.get().limit(id), gapAround(id, timeMs), timeMs),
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

  @Nullable MergedBudget find(int limit, long timeMs) {
    NavigableMap<Long, MergedBudget> periods = periodsOf(limit);
    Map.Entry<Long, MergedBudget> before = periods.floorEntry(timeMs);
    Map.Entry<Long, MergedBudget> nearest = before == null ? periods.firstEntry() : before;
    return nearest != null && nearest.getValue().period.contains(timeMs)
        ? nearest.getValue()
        : null;
  }

  private static boolean hasOthersOfItsKind(Limit limit, List<Limit> among) {
    return among.stream().filter(other -> other.spec().period() == limit.spec().period()).count()
        > 1;
  }

  private @Nullable Period periodIfKnown(Limit limit, Period gap, long timeMs) {
    Period lifetime = limit.lifetime();
    return lifetime != null ? lifetime : calendar.periodWithin(limit.spec(), gap, timeMs);
  }

  /** Among all holders' periods: a later image may have one that home's lacks. */
  private Period gapAround(int limit, long timeMs) {
    NavigableMap<Long, MergedBudget> periods = periodsOf(limit);
    Map.Entry<Long, MergedBudget> before = periods.floorEntry(timeMs);
    return new Period(
        before == null ? Period.ALL_TIME.startMs() : before.getValue().period.endMs(),
        requireNonNullElse(periods.higherKey(timeMs), Period.ALL_TIME.endMs()));
  }

  private NavigableMap<Long, MergedBudget> periodsOf(int limit) {
    return periodsByLimit.computeIfAbsent(limit, _ -> new TreeMap<>());
  }
}
