package io.tallyhall.ledger.budget;

import io.tallyhall.ledger.limits.Period;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a period's usage has spent. That is first its size, then its own grants by key, and then its
 * credit by expiry. A grant pays only for usage that came after it, or that had no room.
 */
public record Spending(Pool pool, Period period, long used) {
  /** How much of the usage only credit can cover. */
  public long beyond() {
    return beyondTheSize() - paidByPlainGrants();
  }

  long paidByPlainGrants() {
    return paid().stream().limit(pool.grants().size()).mapToLong(Credit::share).sum();
  }

  private long beyondTheSize() {
    return used
        - pool.adjustments()
            .with(pool.credits().changing(credit -> credit.withShare(0)))
            .capFor(pool.size());
  }

  /** Before a grant is added, which must not pay for earlier work. */
  public Pool booked() {
    Credits credits = pool.credits();
    return pool.with(credits.with(credits.booked().with(paid(), Math::max), credits.lent()));
  }

  private List<Credit> paid() {
    List<Credit> all = all();
    List<Credit> left = left();
    return IntStream.range(0, all.size())
        .mapToObj(i -> all.get(i).withShare(all.get(i).share() - left.get(i).share()))
        .toList();
  }

  private List<Credit> all() {
    return Stream.concat(
            new TreeMap<>(pool.grants())
                .entrySet().stream().map(grant -> asCredit(grant.getKey(), grant.getValue())),
            pool.credits().entries().stream())
        .toList();
  }

  public long unspentSize() {
    Adjustments adjusted = pool.adjustments();
    long size = Math.max(0, pool.size() - adjusted.takenOver());
    // Not their sum: a refund may be of the work that ended credit paid, which must not roll over.
    long notOfTheSize = Math.max(adjusted.refunded(), pool.credits().spent());
    return Math.clamp(size + notOfTheSize - used, 0, size);
  }

  /** Every grant and credit, with what it has left as its share. */
  public List<Credit> left() {
    return pool.credits().leftOf(all(), beyondTheSize());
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
