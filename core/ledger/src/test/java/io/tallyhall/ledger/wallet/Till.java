package io.tallyhall.ledger.wallet;

import io.tallyhall.ledger.limits.CounterKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Calls one wallet as a workspace's home would, and keeps what it forgets. */
final class Till {
  /** None of them may change an amount. */
  enum Habit {
    PLAIN,
    /** Counts the open span in sums whenever it may, as a split workspace does. */
    SUMS,
    /** Folds, forgets and encodes after every step. */
    TIDY
  }

  final List<Terms> periods = new ArrayList<>();
  long work;
  long refunded;

  private final Habit habit;
  private final Map<CounterKey, Reading> forgotten = new HashMap<>();
  private Wallet wallet = new Wallet();
  private Usage untold = Usage.NONE;

  Till(Habit habit) {
    this.habit = habit;
    wallet.beginFormat9();
  }

  CounterKey current() {
    return periods.getLast().key();
  }

  /** The wallet, with all usage counted. */
  Wallet gathered() {
    tell(wallet);
    untold = Usage.NONE;
    return wallet;
  }

  /** The same for a read, which does not gather. */
  Wallet view() {
    return untold.equals(Usage.NONE) ? wallet : tell(wallet.copy());
  }

  void enter(Terms terms, long nextSpan) {
    CounterKey predecessor =
        periods.reversed().stream()
            .filter(it -> it.period().isEndless() == terms.period().isEndless())
            .map(Terms::key)
            .findFirst()
            .orElse(null);
    enter(terms, predecessor, nextSpan);
  }

  void enter(Terms terms, @Nullable CounterKey predecessor, long nextSpan) {
    gathered().enter(terms, predecessor, nextSpan);
    periods.removeIf(it -> it.key().equals(terms.key()));
    periods.add(terms);
  }

  void count(CounterKey period, long keysSpan, long hold, Usage change, long nextSpan) {
    work += change.work();
    boolean fits = periods.getLast().soft() || change.work() + change.held() <= view().room(period);
    if (habit == Habit.SUMS
        && fits
        && wallet.isInOpenSpan(period, keysSpan)
        && !wallet.needsEachCall()) {
      untold = untold.plus(change);
    } else {
      gathered().count(period, keysSpan, hold, change, nextSpan);
    }
  }

  void endStep(long oldestKeysSpan) {
    if (habit == Habit.TIDY) {
      for (Terms period : periods) {
        if (reading(period).isFinal()) {
          forgotten.computeIfAbsent(period.key(), wallet::reading);
        }
      }
      wallet.forgetFinalPeriods();
      wallet.fold(oldestKeysSpan, Long.MAX_VALUE);
      wallet = wallet.copy();
    }
  }

  List<Reading> rows() {
    return periods.stream().map(this::reading).toList();
  }

  long billed() {
    return rows().stream().mapToLong(row -> row.used() + row.overage()).sum();
  }

  Map<String, Long> left() {
    Map<String, Long> left = new LinkedHashMap<>();
    view().balances().forEach(balance -> left.put(balance.grant().key(), balance.left()));
    return left;
  }

  private Reading reading(Terms period) {
    Reading last = forgotten.get(period.key());
    return last == null ? view().reading(period.key()) : last;
  }

  private Wallet tell(Wallet told) {
    if (!untold.equals(Usage.NONE)) {
      told.count(current(), told.spanNumber(), untold, told.spanNumber());
    }
    return told;
  }
}
