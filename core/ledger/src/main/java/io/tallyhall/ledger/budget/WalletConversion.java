package io.tallyhall.ledger.budget;

import static java.util.Objects.requireNonNullElse;

import io.tallyhall.api.Rules;
import io.tallyhall.ledger.budget.CreditPools.Place;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Limit;
import io.tallyhall.ledger.limits.Period;
import io.tallyhall.ledger.wallet.Grant;
import io.tallyhall.ledger.wallet.Opening;
import io.tallyhall.ledger.wallet.Terms;
import io.tallyhall.ledger.wallet.Usage;
import io.tallyhall.ledger.wallet.Wallet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives a {@link Wallet} the budgets that have counted without it, as of {@code nowMs}. Every bill
 * and balance stays as {@link Spending} has it. Home must know their usage, and no cut, expiry or
 * move of credit may be under way.
 */
record WalletConversion(Account home, long nowMs) {
  /** The key under which cluster format 6 noted the size that a period has rolled over. */
  private static final String OWN_SIZE = "";

  /** Who pays for some usage of one pool. The size pays for all that nothing else covers. */
  private record Payers(Map<String, Long> grantsLeft, long size, long endedCredit) {}

  void add(List<Place> unsorted, @Nullable CounterKey current, Wallet wallet, long nextSpan) {
    List<Place> places =
        unsorted.stream()
            .sorted(
                Comparator.comparing(
                        (Place it) -> it.limit().live() && periodOf(it).contains(nowMs))
                    .thenComparingLong(place -> periodOf(place).startMs()))
            .toList();
    Opening opening = new Opening(wallet);
    // The latest pool has every key, and so the order of grants that are equally old.
    places.reversed().forEach(place -> addGrants(opening, place));
    Map<CounterKey, List<CounterKey>> chains = chainsAmong(places);
    places.stream()
        .filter(
            place ->
                !isFinal(place)
                    || chains.containsKey(keyOf(place))
                    || place.credits().outlastsItsPeriod()
                    || place.allotment().pool().granted() > 0)
        .forEach(place -> addPeriod(opening, place));
    chains.forEach((heir, predecessors) -> shareSize(opening, predecessors, heir));
    opening.finish(current, nowMs, nextSpan);
  }

  /** Each heir, with those of its predecessors whose figures can still change. */
  private Map<CounterKey, List<CounterKey>> chainsAmong(List<Place> places) {
    Map<CounterKey, Place> byKey = new HashMap<>();
    places.forEach(place -> byKey.put(keyOf(place), place));
    Map<CounterKey, List<CounterKey>> chains = new LinkedHashMap<>();
    if (places.size() > 1) {
      home.takeovers()
          .heirs(places.getFirst().limit().name())
          .forEach(
              (old, heir) -> {
                Place place = byKey.get(old);
                if (place != null && !isFinal(place) && byKey.containsKey(heir)) {
                  chains.computeIfAbsent(heir, _ -> new ArrayList<>()).add(old);
                }
              });
    }
    return chains;
  }

  private void shareSize(Opening opening, List<CounterKey> predecessors, CounterKey heir) {
    opening.shareSize(predecessors, heir);
    Limit limit = home.limitSet().limit(heir.limit());
    long rollover = limit.spec().extras().rollover();
    if (rollover > 0
        && heir.periodEndMs() <= nowMs
        && limit.wasLiveAt(heir.periodEndMs())
        && home.limitSet().live(limit.name()) != null) {
      opening.rolledOverTheRest(heir, rollover);
    }
  }

  /** Over all holders. What is held in a period that they may have forgotten counts as used. */
  private BudgetCounters sumOf(Place place) {
    Allotment pool = place.allotment();
    Usage usage =
        home.wallets().knowsUsage(pool) ? pool.talliedUsage() : Usage.ofWork(pool.demand());
    long used =
        home.kind(place.limit().id()).isSoft()
            ? 0
            : pool.usedAndHeld() - usage.held() - pool.repaid();
    long overage = Math.max(pool.repaid(), usage.work() - used);
    // What home is told of the work may stop below such a debt.
    overage = pool.debt() > Rules.MAX_AMOUNT ? pool.debt() : overage;
    return new BudgetCounters(0, used, usage.held(), usage.holds(), overage)
        .withOverageUpTo(pool.mostOverage());
  }

  private boolean isFinal(Place place) {
    return periodOf(place).endMs() <= nowMs && sumOf(place).openHolds() == 0;
  }

  private void addGrants(Opening opening, Place place) {
    Period period = periodOf(place);
    new TreeMap<>(place.allotment().pool().grants())
        .forEach((key, amount) -> opening.know(new Grant(key, amount, null, period.startMs())));
    for (Credit credit : place.credits().entries()) {
      boolean wasPlain = credit.key().equals(Credit.ROLLOVER_KEY) && !credit.isRollover();
      opening.know(
          new Grant(
              credit.key(),
              credit.amount(),
              wasPlain ? null : credit.expiresAtMs(),
              credit.grantedInMs()));
      if (credit.isTakenBack()) {
        opening.noteTakenBack(credit.key(), credit.takenBack());
      } else if (credit.expiresAtMs() <= nowMs) {
        opening.noteExpired(credit.key());
      }
    }
  }

  private void addPeriod(Opening opening, Place place) {
    Pool pool = place.allotment().pool();
    int limit = place.limit().id();
    BudgetCounters sum = sumOf(place);
    Standing standing = home.kind(limit).read(pool.cap(), sum, place.allotment().repaid());
    long refunded = Math.min(pool.adjustments().refunded(), standing.used());
    long rollover =
        place.limit().live() && periodOf(place).contains(nowMs)
            ? place.limit().spec().extras().rollover()
            : place.credits().rollover().upTo();
    boolean soft = home.kind(limit).isSoft();
    Opening.OpeningPeriod spending =
        opening.add(
            new Terms(limit, periodOf(place), pool.size(), soft, rollover),
            new Usage(
                soft ? standing.work() : sum.used() + sum.overage(), sum.held(), sum.openHolds()),
            refunded,
            pool.granted() > 0 || endedCredit(pool, refunded) > 0);
    Payers work = payers(place, standing.used(), refunded);
    Payers all = payers(place, Math.min(pool.cap(), standing.used() + standing.held()), refunded);
    spending.paidBySize(share(ownSize(pool), work.size, all.size));
    spending.tookOver(pool.adjustments().takenOver());
    spending.paidByEndedCredit(
        share(endedCredit(pool, refunded), work.endedCredit, all.endedCredit));
    grantsLeft(place.spending(0))
        .forEach(
            (key, whole) ->
                noteGrant(
                    spending,
                    key,
                    pool.grants().getOrDefault(key, 0L),
                    share(
                        whole,
                        whole - work.grantsLeft.getOrDefault(key, 0L),
                        whole - all.grantsLeft.getOrDefault(key, 0L))));
    // Overage that is billed already must not call credit back, or a balance would fall.
    if (place.credits().isLending() && !isFinal(place) && standing.overage() == 0) {
      Map<String, Long> lent = place.credits().lent().toMap();
      long rolled = requireNonNullElse(lent.remove(OWN_SIZE), 0L);
      lent.computeIfPresent(Credit.ROLLOVER_KEY, (_, amount) -> Math.max(0, amount - rolled));
      spending.rolledOver(rolled);
      lent.forEach(spending::lent);
    }
  }

  /** If a plain grant shares its key and its period with the balance, it pays first. */
  private static void noteGrant(
      Opening.OpeningPeriod spending, String key, long plain, Opening.Share all) {
    long taken = all.used() + all.pledged();
    long credit = taken + all.spare() - plain;
    if (plain > 0) {
      spending.paidByGrant(
          key, false, share(plain, Math.min(plain, all.used()), Math.min(plain, taken)));
    }
    if (credit > 0) {
      spending.paidByGrant(
          key, true, share(credit, Math.max(0, all.used() - plain), Math.max(0, taken - plain)));
    }
  }

  private static Payers payers(Place place, long usage, long refunded) {
    Pool pool = place.allotment().pool();
    Spending spending = place.spending(usage);
    Map<String, Long> left = grantsLeft(spending);
    long rest = usage - refunded - (total(grantsLeft(place.spending(0))) - total(left));
    long ofSize = ownSize(pool) - spending.unspentSize();
    long ofEnded = Math.clamp(rest - ofSize, 0, endedCredit(pool, refunded));
    return new Payers(left, rest - ofEnded, ofEnded);
  }

  private static Map<String, Long> grantsLeft(Spending spending) {
    return spending.left().stream()
        .filter(grant -> grant.share() > 0)
        .collect(Collectors.toMap(Credit::key, Credit::share, Long::sum, TreeMap::new));
  }

  private static long total(Map<String, Long> amounts) {
    return amounts.values().stream().mapToLong(Long::longValue).sum();
  }

  private static long ownSize(Pool pool) {
    return Math.max(0, pool.size() - pool.adjustments().takenOver());
  }

  /** With all else in the cap that is no grant and no size, such as a cut that stopped short. */
  private static long endedCredit(Pool pool, long refunded) {
    return pool.credits().spent()
        + (pool.adjustments().refunded() - refunded)
        + Math.max(0, pool.capOncePaid() - pool.capFor(pool.size()));
  }

  private static Opening.Share share(long whole, long used, long usedAndHeld) {
    return new Opening.Share(used, usedAndHeld - used, whole - usedAndHeld);
  }

  private static CounterKey keyOf(Place place) {
    return Wallets.keyOf(place.limit().id(), place.allotment());
  }

  private static Period periodOf(Place place) {
    return place.allotment().period();
  }
}
