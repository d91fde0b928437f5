package io.tallyhall.ledger.budget;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.limits.CreditEnds;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The periods of one workspace that have credit or know its keys, as home has them. Credit belongs
 * in the current period of the live limit with its name and meter.
 */
public record CreditPools(Account account) {

  /** One period of one limit. */
  public record Place(Limit limit, Allotment allotment) {
    public Budget budget() {
      return new Budget(limit.id(), allotment.period().startMs());
    }

    public Credits credits() {
      return allotment.pool().credits();
    }

    public Spending spending(long used) {
      return new Spending(allotment.pool(), allotment.period(), used);
    }
  }

  /** Those of one name, and its periods that have grants of their own. */
  public List<Place> withGrants(String name) {
    return find(
        account.limitSet().namesakes(name),
        pool -> !pool.credits().isEmpty() || !pool.grants().isEmpty());
  }

  public List<Place> of(String name) {
    return find(account.limitSet().namesakes(name), pool -> !pool.credits().isEmpty());
  }

  public List<Place> all() {
    return find(account.limitSet().remembered(), pool -> !pool.credits().isEmpty());
  }

  public @Nullable Credit get(String name, String key) {
    return of(name).stream()
        .map(place -> place.credits().get(key))
        .filter(Objects::nonNull)
        .findAny()
        .orElse(null);
  }

  /** Null while the name has no limit on that meter. */
  public @Nullable Limit heirOf(Place place) {
    Limit live = account.limitSet().live(place.limit.name());
    return live != null && live.inheritsCreditOf(place.limit) ? live : null;
  }

  /** Whether its credit belongs in another period by then. */
  public boolean isSuperseded(Place place, long timeMs) {
    Limit heir = heirOf(place);
    return heir != null
        && (heir.id() != place.limit.id() || place.allotment.period().endMs() <= timeMs);
  }

  /**
   * Those of that name whose credit must end or move on by then, and whose usage must be known for
   * that. They are in the order in which credit passes through them.
   */
  public List<Place> toSettle(String name, long timeMs) {
    Map<Budget, Place> places = new LinkedHashMap<>();
    Limit heir = null;
    long fromMs = timeMs;
    boolean ends = false;
    for (Place place : of(name)) {
      boolean hasEnded = place.credits().soonestEndMs() <= timeMs;
      if (isSuperseded(place, timeMs)) {
        heir = heirOf(place);
        fromMs = Math.min(fromMs, movesFromMs(place));
        ends |= hasEnded;
        overrunOf(place, timeMs).ifPresent(next -> places.put(next.budget(), next));
      }
      if (hasEnded || isSuperseded(place, timeMs)) {
        places.put(place.budget(), place);
      }
    }
    if (heir != null && (ends || fromMs < account.preview(heir.id(), timeMs).period().startMs())) {
      for (Period period : account.periods(heir.id()).periods()) {
        if (period.endMs() > fromMs
            && (period.endMs() <= timeMs || (ends && period.contains(timeMs)))) {
          var passed = new Place(heir, account.peek(heir.id(), period.startMs()));
          places.put(passed.budget(), passed);
        }
      }
    }
    return places.values().stream()
        .sorted(
            Comparator.comparing((Place place) -> place.limit.live())
                .thenComparingLong(place -> place.budget().periodStartMs()))
        .toList();
  }

  /**
   * From when what it has to spare may have been its heir's. A move can be late, and must skip no
   * period whose work could have spent the credit.
   */
  public long movesFromMs(Place place) {
    Limit heir = heirOf(place);
    if (heir == null || !place.credits().outlastsItsPeriod()) {
      return Answer.NEVER;
    }
    long endMs = heir.id() == place.limit.id() ? place.allotment.period().endMs() : 0;
    return Math.max(Math.max(endMs, heir.lastSwitchMs()), place.credits().movedAtMs());
  }

  /**
   * The heir's first stored period from {@link #movesFromMs} on. Its current one must be stored.
   */
  public Budget destinationOf(Place place, long nowMs) {
    Optional<Place> overrun = overrunOf(place, nowMs);
    if (overrun.isPresent()) {
      return overrun.get().budget();
    }
    int heir = requireNonNull(heirOf(place)).id();
    long fromMs = Math.min(nowMs, movesFromMs(place));
    return account.budgetAt(
        heir,
        account.hasPeriod(heir, fromMs) ? fromMs : account.periods(heir).gapAround(fromMs).endMs());
  }

  /** A replaced limit's next period, in which a holder that had not yet heard may have work. */
  private Optional<Place> overrunOf(Place place, long nowMs) {
    long endMs = place.allotment.period().endMs();
    if (place.limit.live() || place.credits().movedAtMs() != 0 || nowMs < endMs) {
      return Optional.empty();
    }
    return Optional.ofNullable(account.periods(place.limit.id()).find(endMs))
        .filter(next -> movesFromMs(place) < next.period().endMs())
        .map(next -> new Place(place.limit, next));
  }

  /** When some of it ends or must move on, or the period can give no more of it back. */
  public long dueAtMs(Place place) {
    Limit heir = heirOf(place);
    long endMs = place.allotment.period().endMs();
    long movesAtMs = Answer.NEVER;
    if (heir != null && place.credits().outlastsItsPeriod()) {
      // Charges change what is free unnoticed, so only a period that has handed on may go by that.
      if (place.credits().handedOnInRound() < 0 || mayHaveSpare(place)) {
        movesAtMs = heir.id() == place.limit.id() ? endMs : 0;

      } else {
        long settledMs = endMs == Answer.NEVER ? endMs : endMs + Periods.SETTLING_MS + 1;
        movesAtMs =
            Math.min(settledMs, account.preview(heir.id(), movesFromMs(place)).period().endMs());
      }
    }
    return Math.min(movesAtMs, place.credits().soonestEndMs());
  }

  /** The keys of that name's credit that has ended by then, and is still in some budget. */
  public List<String> endedBy(String name, long timeMs) {
    return of(name).stream()
        .flatMap(place -> place.credits().entries().stream())
        .filter(credit -> credit.endsAtMs() <= timeMs)
        .map(Credit::key)
        .distinct()
        .toList();
  }

  CreditEnds ends() {
    List<CreditEnds.End> ends =
        all().stream()
            .map(place -> new CreditEnds.End(place.limit.id(), place.credits().soonestEndMs()))
            .filter(end -> end.atMs() != Answer.NEVER)
            .toList();
    return account.limitSet().creditEnds().with(ends);
  }

  /** Whether some of the pool's credit expired after the first instant, and by the second. */
  public static boolean expiredBetween(Allotment pool, long afterMs, long throughMs) {
    return pool.pool().credits().entries().stream()
        .anyMatch(credit -> afterMs < credit.expiresAtMs() && credit.expiresAtMs() <= throughMs);
  }

  /**
   * Whether an older period may have credit to spare for this one, which must then deny nothing.
   */
  public boolean isAwaited(int limit, Period period) {
    return account.hasCredit() && sources(limit, period).anyMatch(this::mayHaveSpare);
  }

  /** Whether a period that is over may still get credit, which would pay its overage. */
  boolean mayReach(int limit, Period period) {
    return account.hasCredit()
        && (sources(limit, period).findAny().isPresent()
            || all().stream()
                .flatMap(place -> overrunOf(place, period.startMs()).stream())
                .anyMatch(next -> next.budget().equals(new Budget(limit, period.startMs()))));
  }

  /** If so, a change of that limit must wait, as it would where the move takes no time. */
  public boolean isOnItsWayTo(String name, long nowMs) {
    Limit live = account.limitSet().live(name);
    return account.isShared()
        && live != null
        && isAwaited(live.id(), account.preview(live.id(), nowMs).period());
  }

  public boolean isAwaitedFromOthers(Place current, Place except) {
    return sources(current.limit.id(), current.allotment.period())
        .anyMatch(place -> !place.budget().equals(except.budget()) && mayHaveSpare(place));
  }

  /** Where a hold on that budget would call credit back from. Null if there is no such place. */
  public @Nullable Budget borrowerOf(Budget budget, long nowMs) {
    var lender = new Place(account.limitSet().limit(budget.limit()), account.peek(budget));
    Limit heir = lender.credits().isLending() ? heirOf(lender) : null;
    return heir != null && account.hasPeriod(heir.id(), nowMs)
        ? account.budgetAt(heir.id(), nowMs)
        : null;
  }

  /** The most that older periods can still hand on to this one, and that it can call back. */
  public long mostToCome(int limit, Period period) {
    return account.hasCredit()
        ? sources(limit, period)
                .mapToLong(place -> place.credits().shares() + place.credits().rollover().upTo())
                .sum()
            + account.peek(new Budget(limit, period.startMs())).pool().credits().mostToCallBack()
        : 0;
  }

  /** A hold's end tells home only for as long as the budget stays gathered. */
  private boolean mayHaveSpare(Place place) {
    Allotment pool = place.allotment;
    Credits credits = place.credits();
    if (!credits.outlastsItsPeriod() || credits.handedOnInRound() < 0) {
      return credits.outlastsItsPeriod();
    } else if (account.isShared()
        && (!pool.isGathered() || credits.handedOnInRound() != pool.round())) {
      return true;
    }
    return hasSpare(place, pool.taken());
  }

  /** An unspent grant of the period itself leaves room too, but it does not move on. */
  private static boolean hasSpare(Place place, long taken) {
    Credits credits = place.credits();
    return (credits.shares() > 0
            && taken < place.allotment.pool().cap()
            && place.spending(taken).beyond() < credits.shares())
        || (credits.rollover().upTo() > 0 && place.spending(taken).unspentSize() > 0);
  }

  private Stream<Place> sources(int limit, Period period) {
    return all().stream()
        .filter(place -> account.limitSet().limit(limit).equals(heirOf(place)))
        .filter(place -> movesFromMs(place) < period.endMs());
  }

  private List<Place> find(List<Limit> among, Predicate<Pool> wanted) {
    List<Place> places = new ArrayList<>(0);
    for (Limit limit : among) {
      for (Allotment allotment : account.periods(limit.id()).unpacked()) {
        if (wanted.test(allotment.pool())) {
          places.add(new Place(limit, allotment));
        }
      }
    }
    return places;
  }
}
