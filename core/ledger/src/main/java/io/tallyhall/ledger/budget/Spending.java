package io.tallyhall.ledger.budget;

import io.tallyhall.ledger.limits.Period;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a period's usage has spent. That is first its size, then its own grants by key, and then its
 * credit by expiry.
 */
public record Spending(Pool pool, Period period, long used) {
  /** How much of the usage only credit can cover. */
  public long beyond() {
    return used
        - pool.with(pool.credits().changing(credit -> credit.withShare(0))).capFor(pool.size());
  }

  long unspentSize() {
    Adjustments adjusted = pool.adjustments();
    long size = Math.max(0, pool.size() - adjusted.takenOver());
    return Math.clamp(size + adjusted.refunded() + pool.credits().spent() - used, 0, size);
  }

  /** Every grant and credit, with what it has left as its share. */
  public List<Credit> left() {
    List<Credit> own =
        new TreeMap<>(pool.grants())
            .entrySet().stream().map(grant -> asCredit(grant.getKey(), grant.getValue())).toList();
    Credits all =
        new Credits(
            Stream.concat(own.stream(), pool.credits().entries().stream()).toList(),
            0,
            -1,
            Rollover.NONE);
    return all.leftAfter(new Spending(pool.withGrants(Map.of()), period, used).beyond());
  }

  public long leftOf(String key) {
    return left().stream()
        .filter(credit -> credit.key().equals(key))
        .mapToLong(Credit::share)
        .sum();
  }

  /** How much of the usage credit has paid for. */
  long paidByCredit() {
    return Math.min(
        used, pool.credits().spent() + Math.clamp(beyond(), 0, pool.credits().shares()));
  }

  public Pool afterEnding(Predicate<Credit> ends) {
    return pool.with(pool.credits().ending(ends, beyond()));
  }

  /** A grant of this period alone gets an entry with no share, which will keep its key known. */
  public Pool beginningToTakeBack(String key) {
    Long own = pool.grants().get(key);
    Credits credits =
        own == null
            ? pool.credits()
            : pool.credits().plus(List.of(asCredit(key, own).withShare(0)));
    return pool.with(credits.changing(it -> it.key().equals(key) ? it.beingTakenBack() : it));
  }

  public Pool afterTakingBack(String key, long unspentInAllPeriods) {
    Map<String, Long> grants = new TreeMap<>(pool.grants());
    Long own = grants.remove(key);
    Credits credits =
        beginningToTakeBack(key).credits().ending(credit -> credit.key().equals(key), beyond());
    return pool.withGrants(grants)
        .with(
            credits
                .spending(own == null ? 0 : own - leftOf(key))
                .notingTakenBack(key, unspentInAllPeriods));
  }

  private Credit asCredit(String key, long amount) {
    return Credit.of(key, amount, period.endMs(), period.startMs());
  }
}
