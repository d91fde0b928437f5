package io.tallyhall.ledger.budget;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The credit in one period's limit. Nothing notes what spends it: the usage <i>beyond</i> the rest
 * of the limit has, in the order of the entries.
 *
 * @param entries by expiry, then what has rolled over, and then by age. One with no share only
 *     keeps its key known.
 * @param spent what stays in the limit of credit that has ended or moved on
 * @param handedOnInRound the pool's round when it last handed on what it did not need; -1 if it
 *     never has.
 * @param booked what grants and credit had paid when a later grant came. Usage spends this first.
 * @param lent what has moved on, and work beyond an open hold may call back
 * @param movedAtMs when some last moved on or was called back; 0 if none has since it was the
 *     current period
 */
public record Credits(
    List<Credit> entries,
    long spent,
    long handedOnInRound,
    Rollover rollover,
    KeyedAmounts booked,
    KeyedAmounts lent,
    long movedAtMs) {
  public static final Credits NONE =
      new Credits(List.of(), 0, -1, Rollover.NONE, KeyedAmounts.NONE, KeyedAmounts.NONE, 0);

  /** That have something left. As many keys of others stay known. */
  public static final int MAX_ENTRIES = 1_000;

  public Credits {
    entries = entries.stream().filter(it -> it.share() > 0 || !it.isRollover()).toList();
  }

  public boolean isEmpty() {
    return entries.isEmpty() && rollover.upTo() == 0;
  }

  /** Whether it may have something to hand on when its period is over. */
  public boolean outlastsItsPeriod() {
    return rollover.upTo() > 0 || shares() > 0;
  }

  /** Whether work beyond one of its period's holds may call credit back. */
  public boolean isLending() {
    return movedAtMs != 0 && !lent.parts().isEmpty();
  }

  public long mostToCallBack() {
    return isLending() ? lent.sum() : 0;
  }

  public Credits movedAt(long timeMs) {
    return new Credits(entries, spent, handedOnInRound, rollover, booked, lent, timeMs);
  }

  private Credits copy(List<Credit> others, long nowSpent, long round, Rollover rest) {
    return new Credits(others, nowSpent, round, rest, booked, lent, movedAtMs);
  }

  public Credits with(KeyedAmounts nowBooked, KeyedAmounts nowLent) {
    return new Credits(entries, spent, handedOnInRound, rollover, nowBooked, nowLent, movedAtMs);
  }

  public Credits with(Rollover other) {
    return copy(entries, spent, handedOnInRound, other);
  }

  /** As if it had never handed any on. */
  Credits resumed() {
    return copy(entries, spent, -1, rollover);
  }

  public long rolledOver() {
    return entries.stream().filter(Credit::isRollover).mapToLong(Credit::share).sum();
  }

  public Credits withRolledOver(long balance) {
    return copy(
            entries.stream().filter(it -> !it.key().equals(Credit.ROLLOVER_KEY)).toList(),
            spent,
            -1,
            rollover)
        .plus(List.of(Credit.of(Credit.ROLLOVER_KEY, 0, Answer.NEVER, 0).withShare(balance)));
  }

  public long shares() {
    long sum = 0;
    for (int i = 0; i < entries.size(); i++) {
      sum = Math.min(sum + entries.get(i).share(), Rules.MAX_AMOUNT);
    }
    return sum;
  }

  public @Nullable Credit get(String key) {
    return entries.stream().filter(credit -> credit.key().equals(key)).findAny().orElse(null);
  }

  public long soonestEndMs() {
    return entries.stream().mapToLong(Credit::endsAtMs).min().orElse(Answer.NEVER);
  }

  /** Each entry, with the share that is left once that much is spent. */
  public List<Credit> leftAfter(long beyond) {
    return leftOf(entries, beyond);
  }

  List<Credit> leftOf(List<Credit> grants, long usage) {
    Map<String, Long> left = new LinkedHashMap<>();
    grants.forEach(grant -> left.merge(grant.key(), grant.share(), Long::sum));
    long unpaid = Math.max(0, usage);
    for (KeyedAmounts.Part part : booked.parts()) {
      long paid = Math.min(unpaid, Math.min(part.amount(), left.getOrDefault(part.key(), 0L)));
      left.merge(part.key(), -paid, Long::sum);
      unpaid -= paid;
    }
    List<Credit> after = new ArrayList<>();
    for (Credit grant : grants) {
      long share = Math.min(grant.share(), left.getOrDefault(grant.key(), 0L));
      long paid = Math.min(unpaid, share);
      after.add(grant.withShare(share - paid));
      unpaid -= paid;
    }
    return after;
  }

  public Credits after(List<Credit> older) {
    return copy(older, spent, -1, rollover).plus(entries);
  }

  public Credits plus(List<Credit> more) {
    Map<String, Credit> byKey = new LinkedHashMap<>();
    Stream.concat(entries.stream(), more.stream())
        .forEach(
            credit ->
                byKey.merge(
                    credit.key(),
                    credit,
                    (own, other) -> own.withShare(own.share() + other.share())));
    List<Credit> sum = new ArrayList<>(byKey.values());
    List<Credit> exhausted =
        sum.stream()
            .filter(credit -> credit.share() == 0)
            .sorted(Comparator.comparingLong(Credit::grantedInMs))
            .toList();
    sum.removeAll(exhausted.subList(0, Math.max(0, exhausted.size() - MAX_ENTRIES)));
    sum.sort(
        Comparator.comparingLong(Credit::expiresAtMs)
            .thenComparing(it -> !it.isRollover())
            .thenComparingLong(Credit::grantedInMs));
    return copy(List.copyOf(sum), spent, -1, rollover);
  }

  /** What an old period keeps when it hands on {@link #leftAfter} the same amount. */
  public Credits keeping(long beyond, boolean forGood, long round, Rollover rest) {
    List<Credit> left = leftAfter(beyond);
    Credits kept =
        copy(
            IntStream.range(0, left.size())
                .mapToObj(
                    i -> entries.get(i).withShare(entries.get(i).share() - left.get(i).share()))
                .filter(credit -> credit.share() > 0)
                .toList(),
            spent,
            round,
            rest);
    return forGood || kept.isEmpty()
        ? copy(List.of(), spent + kept.shares(), -1, Rollover.NONE)
        : kept;
  }

  /** The chosen entries lose what they have left. */
  public Credits ending(Predicate<Credit> ends, long beyond) {
    List<Credit> left = leftAfter(beyond);
    long nowSpent = 0;
    for (int i = 0; i < left.size(); i++) {
      nowSpent += ends.test(entries.get(i)) ? entries.get(i).share() - left.get(i).share() : 0;
    }
    return spending(nowSpent).changing(credit -> ends.test(credit) ? credit.withShare(0) : credit);
  }

  Credits spending(long more) {
    return copy(entries, spent + more, handedOnInRound, rollover);
  }

  public Credits notingTakenBack(String key, long unspent) {
    return changing(credit -> credit.key().equals(key) ? credit.asTakenBack(unspent) : credit);
  }

  public Credits changing(UnaryOperator<Credit> change) {
    return copy(entries.stream().map(change).toList(), spent, handedOnInRound, rollover);
  }

  void write(ByteWriter out) {
    out.list(entries, Credit::write).varint(spent).varint(handedOnInRound + 1);
    rollover.write(out);
    booked.write(out);
    lent.write(out);
    out.varint(movedAtMs);
  }

  static Credits read(ByteReader in) {
    Credits read =
        new Credits(
            in.list(Credit::read),
            in.varint(),
            in.varint() - 1,
            Rollover.read(in),
            KeyedAmounts.read(in),
            KeyedAmounts.read(in),
            in.varint());
    return read.equals(NONE) ? NONE : read;
  }
}
