package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Rules;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** An amount for each of some sources, in the order in which they pay. */
final class Parts {
  private final NavigableMap<Source, Long> amounts = new TreeMap<>();

  long of(Source source) {
    return amounts.getOrDefault(source, 0L);
  }

  /** A view, which includes those whose amount has fallen back to 0. */
  NavigableSet<Source> sources() {
    return amounts.navigableKeySet();
  }

  /** It stops at the greatest amount. */
  long sum() {
    long sum = 0;
    for (long amount : amounts.values()) {
      sum = Math.min(sum + amount, Rules.MAX_AMOUNT);
    }
    return sum;
  }

  void add(Source source, long amount) {
    if (amount != 0) {
      amounts.merge(source, amount, Long::sum);
    }
  }

  Parts plus(Parts other) {
    Parts sum = only(_ -> true);
    other.forEach(sum::add);
    return sum;
  }

  Parts minus(Parts other) {
    Parts rest = only(_ -> true);
    other.forEach((source, part) -> rest.add(source, -part));
    return rest;
  }

  void set(Source source, long amount) {
    amounts.put(source, amount);
  }

  void forEach(BiConsumer<Source, Long> action) {
    amounts.forEach(action);
  }

  boolean hasAny(Predicate<Source> wanted) {
    for (Map.Entry<Source, Long> part : amounts.entrySet()) {
      if (part.getValue() > 0 && wanted.test(part.getKey())) {
        return true;
      }
    }
    return false;
  }

  Parts only(Predicate<Source> wanted) {
    Parts kept = new Parts();
    // A sorted copy takes no comparisons, which counts with thousands of grants.
    kept.amounts.putAll(amounts);
    kept.amounts.entrySet().removeIf(part -> part.getValue() <= 0 || !wanted.test(part.getKey()));
    return kept;
  }

  /** Up to that much in all, from the sources that pay first. */
  Parts first(long amount) {
    return deal(amount, amounts);
  }

  /** Up to that much in all, from the sources that pay last. */
  Parts last(long amount) {
    return deal(amount, amounts.reversed());
  }

  private static Parts deal(long amount, Map<Source, Long> inOrder) {
    Parts dealt = new Parts();
    long rest = amount;
    for (var each = inOrder.entrySet().iterator(); rest > 0 && each.hasNext(); ) {
      Map.Entry<Source, Long> entry = each.next();
      long part = Math.clamp(entry.getValue(), 0, rest);
      dealt.add(entry.getKey(), part);
      rest -= part;
    }
    return dealt;
  }
}
