package io.tallyhall.ledger.budget;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.limits.CreditEnds;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The periods of one workspace that have credit or know its keys, as home has them. Credit belongs
 * in the current period of the live limit with its name and meter.
 */
public record CreditPools(Account account) {
  /**
   * How often a split workspace looks whether holds on a soft limit still need an old period's
   * credit.
   */
  private static final long RECOUNT_MS = 1_000;

  /** One period of one limit. */
  public record Place(Limit limit, Allotment allotment) {
    public Budget budget() {
      return new Budget(limit.id(), allotment.period().startMs());
    }

    public boolean isSoft() {
      return limit.spec().soft();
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
        limit -> limit.name().equals(name),
        pool -> !pool.credits().isEmpty() || !pool.grants().isEmpty());
  }

  public List<Place> of(String name) {
    return find(limit -> limit.name().equals(name), pool -> !pool.credits().isEmpty());
  }

  public List<Place> all() {
    return find(_ -> true, pool -> !pool.credits().isEmpty());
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
    return live != null && live.meter() == place.limit.meter() && live.spec().takesGrants()
        ? live
        : null;
  }

  /** Whether its credit belongs in another period by then. */
  public boolean isSuperseded(Place place, long timeMs) {
    Limit heir = heirOf(place);
    return heir != null
        && (heir.id() != place.limit.id() || place.allotment.period().endMs() <= timeMs);
  }

  /**
   * Those of that name whose credit must end or move on by then, and whose usage must be known for
   * that.
   */
  public List<Place> toSettle(String name, long timeMs) {
    return of(name).stream()
        .filter(place -> place.credits().soonestEndMs() <= timeMs || isSuperseded(place, timeMs))
        .toList();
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
      } else if (place.isSoft() && account.isShared() && place.allotment.free() > 0) {
        movesAtMs = place.credits().handedOnInRound() + RECOUNT_MS;
      } else if (endMs != Answer.NEVER) {
        movesAtMs = endMs + Periods.SETTLING_MS + 1;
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
    return ends.isEmpty() ? CreditEnds.NONE : new CreditEnds(ends);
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

  /** The most that older periods can still hand on to this one. */
  public long mostToCome(int limit, Period period) {
    return account.hasCredit()
        ? sources(limit, period)
            .mapToLong(place -> place.credits().shares() + place.credits().rollover().upTo())
            .sum()
        : 0;
  }

  /** A hold's end tells home only for as long as the budget stays gathered. */
  private boolean mayHaveSpare(Place place) {
    Allotment pool = place.allotment;
    Credits credits = place.credits();
    if (!credits.outlastsItsPeriod() || credits.handedOnInRound() < 0) {
      return credits.outlastsItsPeriod();
    } else if (account.isShared()
        && (place.isSoft() || !pool.isGathered() || credits.handedOnInRound() != pool.round())) {
      return !place.isSoft();
    }
    return hasSpare(place, pool.taken() + (place.isSoft() ? pool.counters().held() : 0));
  }

  /**
   * A split workspace's old soft budgets that may keep credit for open holds. Those end without
   * telling home, so only a census shows that no more credit is to come.
   */
  public List<Budget> keptForSoftHolds(long timeMs) {
    if (!account.hasCredit() || !account.isShared()) {
      return List.of();
    }
    return all().stream()
        .filter(place -> place.isSoft() && isSuperseded(place, timeMs))
        .filter(place -> hasSpare(place, place.allotment.taken()))
        .map(Place::budget)
        .toList();
  }

  /** Whether the budget has something to hand on, if a census finds so much used and held. */
  public boolean hasSpareBeside(Budget budget, long usage) {
    var place = new Place(account.limitSet().limit(budget.limit()), account.peek(budget));
    return hasSpare(place, usage);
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
        .filter(
            place ->
                place.limit.id() != limit || place.allotment.period().startMs() < period.startMs());
  }

  private List<Place> find(Predicate<Limit> among, Predicate<Pool> wanted) {
    List<Place> places = new ArrayList<>(0);
    for (Limit limit : account.limitSet().remembered()) {
      for (Allotment allotment : account.periods(limit.id()).unpacked()) {
        if (wanted.test(allotment.pool()) && among.test(limit)) {
          places.add(new Place(limit, allotment));
        }
      }
    }
    return places;
  }
}
