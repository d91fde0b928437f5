package io.tallyhall.ledger.wallet;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.ledger.budget.CreditPools.Place;
import io.tallyhall.ledger.limits.CounterKey;
import io.tallyhall.ledger.limits.Period;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The clock, calendar, holds and keys around a workspace's wallets. It works out no amounts. */
final class Shop {
  static final long PERIOD_MS = 100;

  record Spec(String name, long size, boolean lifetime, boolean soft, long rollover) {}

  private record Place(Till till, CounterKey period, long span) {}

  private record Hold(Place place, long amount, long expiresAtMs, long reported) {}

  private record Bill(Place place, long amount) {}

  final Map<String, Till> tills = new TreeMap<>();
  long nowMs;
  long anchorMs;

  private final Till.Habit habit;
  private final Map<String, Hold> holds = new TreeMap<>();
  private final Map<String, List<Bill>> bills = new LinkedHashMap<>();
  private @Nullable Spec live;
  private @Nullable Spec waiting;
  private long waitsUntilMs = Answer.NEVER;

  Shop(Till.Habit habit) {
    this.habit = habit;
  }

  Till till(String name) {
    return tills.computeIfAbsent(name, _ -> new Till(habit));
  }

  boolean hasLimit() {
    return live != null;
  }

  List<String> openHolds() {
    return List.copyOf(holds.keySet());
  }

  List<String> billedKeys() {
    return List.copyOf(bills.keySet());
  }

  void passTo(long timeMs) {
    while (nowMs < timeMs) {
      nowMs = Math.min(timeMs, waitsUntilMs);
      holds.values().forEach(hold -> nowMs = Math.min(nowMs, hold.expiresAtMs));
      tills.values().forEach(till -> nowMs = Math.min(nowMs, till.view().dueAtMs()));
      openHolds().stream()
          .filter(key -> hold(key).expiresAtMs == nowMs)
          .forEach(key -> commit(key, 0));
      for (Till till : tills.values()) {
        if (till.view().dueAtMs() == nowMs) {
          till.gathered().applyNextDue(nextSpan());
        }
      }
      if (waitsUntilMs == nowMs) {
        waitsUntilMs = Answer.NEVER;
        put(requireNonNull(waiting));
      } else if (live != null && till(live.name).current().periodEndMs() == nowMs) {
        put(live);
      }
    }
  }

  void put(Spec spec) {
    live = spec;
    till(spec.name).enter(termsOf(spec), nextSpan());
  }

  void replace(Spec spec) {
    live = spec;
    till(spec.name).enter(termsOf(spec), null, nextSpan());
  }

  void putAt(Spec spec, long timeMs) {
    waiting = spec;
    waitsUntilMs = timeMs;
  }

  void delete() {
    tills.values().forEach(till -> till.gathered().stopRollover());
    live = null;
  }

  boolean fits(long amount) {
    return live != null && (live.soft || amount <= room(here()));
  }

  boolean mayGrow(String key, long more) {
    Place place = hold(key).place;
    return more <= place.till.view().roomToGrow(place.period)
        || place.till.periods.stream().anyMatch(it -> it.soft() && it.key().equals(place.period));
  }

  void record(String key, long amount) {
    bill(key, here(), Usage.ofWork(amount));
  }

  void reserve(String key, long amount, long ttlMs) {
    holds.put(key, new Hold(here(), amount, nowMs + ttlMs, 0));
    count(key, here(), Usage.ofHold(amount));
  }

  void grow(String key, long more) {
    Hold hold = hold(key);
    holds.put(key, new Hold(hold.place, hold.amount + more, hold.expiresAtMs, hold.reported));
    count(key, hold.place, Usage.ofGrowth(more));
  }

  void report(String key, long total) {
    Hold hold = holds.get(key);
    if (hold != null) {
      holds.put(
          key, new Hold(hold.place, hold.amount, hold.expiresAtMs, Math.max(hold.reported, total)));
    } else {
      long billed = requireNonNull(bills.get(key)).stream().mapToLong(Bill::amount).sum();
      record(key, Math.max(0, total - billed));
    }
  }

  void commit(String key, long total) {
    end(key, Math.max(hold(key).reported, total));
  }

  void end(String key, long work) {
    Hold hold = requireNonNull(holds.remove(key));
    bill(key, hold.place, Usage.ofHoldsEnd(hold.amount, work));
  }

  void refund(String key, long most) {
    long rest = most;
    for (Bill bill : requireNonNull(bills.remove(key)).reversed()) {
      long amount = Math.min(rest, bill.amount);
      rest -= amount;
      bill.place.till.refunded += amount;
      bill.place.till.gathered().refund(bill.place.period, bill.place.span, amount, nextSpan());
    }
  }

  void forgetKeys() {
    bills.clear();
  }

  void endStep() {
    long oldest =
        bills.values().stream()
            .flatMap(List::stream)
            .mapToLong(bill -> bill.place.span)
            .min()
            .orElse(span());
    tills.values().forEach(till -> till.endStep(oldest));
  }

  long nextSpan() {
    return span() + 1;
  }

  private long span() {
    return tills.values().stream().mapToLong(till -> till.view().spanNumber()).max().orElse(0);
  }

  private Terms termsOf(Spec spec) {
    long endMs = nowMs + 1 + Math.floorMod(anchorMs - nowMs - 1, PERIOD_MS);
    Period period =
        spec.lifetime ? new Period(0, Answer.NEVER) : new Period(endMs - PERIOD_MS, endMs);
    int id = 2 * (int) (spec.lifetime ? PERIOD_MS : endMs % PERIOD_MS) + (spec.soft ? 1 : 0);
    return new Terms(id, period, spec.size, spec.soft, spec.rollover);
  }

  private Place here() {
    Till till = till(requireNonNull(live).name);
    return new Place(till, till.current(), span());
  }

  private Hold hold(String key) {
    return requireNonNull(holds.get(key));
  }

  private static long room(Place place) {
    return place.till.view().room(place.period);
  }

  private void bill(String key, Place place, Usage change) {
    bills.computeIfAbsent(key, _ -> new ArrayList<>()).add(new Bill(place, change.work()));
    count(key, place, change);
  }

  private void count(String key, Place place, Usage change) {
    long hold = (long) key.hashCode() << 1 | 1;
    place.till.count(place.period, place.span, hold, change, nextSpan());
  }
}
