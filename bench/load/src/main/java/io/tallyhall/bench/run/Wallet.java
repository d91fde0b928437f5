package io.tallyhall.bench.run;

import io.tallyhall.api.Answer;
import io.tallyhall.api.PlanLimit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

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

  /** One credit, with what it has left and what it has paid in this period. */
  private record Lot(String key, long expiresAtMs, long left, long paid) {
    Lot paying(long more) {
      return new Lot(key, expiresAtMs, left - more, paid + more);
    }
  }

  private final List<Lot> lots = new ArrayList<>();
  private PlanLimit terms;
  private long periodEndMs;
  private long lastEndMs;

  /** What the size has paid in this period. */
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
    return unspentSize() + lots.stream().mapToLong(Lot::left).sum();
  }

  void spend(long amount) {
    long unpaid = Math.max(0, amount - unspentSize());
    used += amount - unpaid;
    for (int i = 0; i < lots.size(); i++) {
      long part = Math.min(unpaid, lots.get(i).left);
      lots.set(i, lots.get(i).paying(part));
      unpaid -= part;
    }
  }

  /** A raise gives back what credit has paid, the last first. */
  void changeTo(PlanLimit other) {
    terms = other;
    for (int i = lots.size() - 1; i >= 0; i--) {
      long part = Math.min(unspentSize(), lots.get(i).paid);
      lots.set(i, lots.get(i).paying(-part));
      used += part;
    }
  }

  void grant(String key, long amount, long expiresAtMs) {
    lots.add(new Lot(key, expiresAtMs, amount, 0));
    lots.sort(BY_TURN);
  }

  long takeBack(String key) {
    long unspent = lots.stream().filter(lot -> lot.key.equals(key)).mapToLong(Lot::left).sum();
    lots.removeIf(lot -> lot.key.equals(key));
    return unspent;
  }

  private void endPeriod() {
    long balance = takeBack(ROLLOVER);
    long upTo = Math.max(balance, terms.spec().extras().rollover());
    grant(ROLLOVER, Math.min(upTo, balance + unspentSize()), Answer.NEVER);
    lots.replaceAll(lot -> new Lot(lot.key, lot.expiresAtMs, lot.left, 0));
    used = 0;
    periodEndMs += PERIOD_MS;
  }

  private long unspentSize() {
    return Math.max(0, terms.size() - used);
  }

  @Override
  public String toString() {
    return "%d used of %d until %d, with %s".formatted(used, terms.size(), periodEndMs, lots);
  }
}
