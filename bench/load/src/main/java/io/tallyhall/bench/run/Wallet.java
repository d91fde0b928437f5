package io.tallyhall.bench.run;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PlanLimit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * What one customer's limit must allow, if its calls are made one at a time. Its periods are
 * minutes.
 */
final class Wallet {
  private static final long PERIOD_MS = 60_000;
  private static final String ROLLOVER = "rollover";
  private static final Comparator<Lot> BY_TURN =
      Comparator.comparingLong((Lot lot) -> lot.expiresAtMs)
          .thenComparing(lot -> !lot.key.equals(ROLLOVER));

  /** One credit, with how much of it this period began with. */
  private record Lot(String key, long expiresAtMs, long share) {}

  private List<Lot> lots = new ArrayList<>();

  /** What each lot had paid when a later one came, which pays for no earlier work. */
  private final Map<String, Long> paidBeforeAGrant = new LinkedHashMap<>();

  private PlanLimit terms;
  private long periodEndMs;
  private long lastEndMs;

  /** In this period, without what credit that has ended has paid. */
  private long used;

  Wallet(PlanLimit terms, long periodEndMs) {
    this.terms = terms;
    this.periodEndMs = periodEndMs;
  }

  void passTo(long timeMs) {
    long expiryMs = lots.isEmpty() ? Answer.NEVER : lots.getFirst().expiresAtMs;
    if (Math.min(expiryMs, periodEndMs) > timeMs) {
      return;
    }
    lastEndMs = Math.min(expiryMs, periodEndMs);
    if (expiryMs <= periodEndMs) {
      takeBack(lots.getFirst().key);
    } else {
      endPeriod();
    }
    passTo(timeMs);
  }

  /** Ranges' times differ a little, so an answer may be dated before an end that is past here. */
  boolean hasPassedAnEndSince(long timeMs) {
    return timeMs < lastEndMs;
  }

  long room() {
    return Math.max(0, terms.size() + lots.stream().mapToLong(Lot::share).sum() - used);
  }

  void spend(long amount) {
    used += amount;
  }

  void changeTo(PlanLimit other) {
    terms = other;
  }

  void grant(String key, long amount, long expiresAtMs) {
    for (Lot lot : left()) {
      long paid = sharesOf(lot.key, lots) - lot.share;
      if (paid > 0) {
        paidBeforeAGrant.merge(lot.key, paid, Math::max);
      }
    }
    lots.add(new Lot(key, expiresAtMs, amount));
    lots.sort(BY_TURN);
  }

  long takeBack(String key) {
    long unspent = sharesOf(key, left());
    used -= sharesOf(key, lots) - unspent;
    lots.removeIf(lot -> lot.key.equals(key));
    return unspent;
  }

  private void endPeriod() {
    long unspent = Math.max(0, terms.size() - used);
    lots = left();
    paidBeforeAGrant.clear();
    used = 0;
    periodEndMs += PERIOD_MS;
    long balance = takeBack(ROLLOVER);
    long upTo = Math.max(balance, terms.spec().extras().rollover());
    grant(ROLLOVER, Math.min(upTo, balance + unspent), Answer.NEVER);
  }

  private List<Lot> left() {
    List<Lot> left = new ArrayList<>();
    long unpaid = Math.max(0, used - terms.size());
    Map<String, Long> paidFirst = new HashMap<>();
    for (var earlier : paidBeforeAGrant.entrySet()) {
      long paid = Math.min(unpaid, Math.min(earlier.getValue(), sharesOf(earlier.getKey(), lots)));
      paidFirst.put(earlier.getKey(), paid);
      unpaid -= paid;
    }
    for (Lot lot : lots) {
      long rest = lot.share - paidFirst.getOrDefault(lot.key, 0L);
      left.add(new Lot(lot.key, lot.expiresAtMs, Math.max(0, rest - unpaid)));
      unpaid = Math.max(0, unpaid - rest);
    }
    return left;
  }

  private static long sharesOf(String key, List<Lot> among) {
    return among.stream().filter(lot -> lot.key.equals(key)).mapToLong(Lot::share).sum();
  }

  @Override
  public String toString() {
    return "%d used of %d until %d, with %s".formatted(used, terms.size(), periodEndMs, lots);
  }
}
