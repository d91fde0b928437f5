package io.tallyhall.ledger.wallet;

import io.tallyhall.api.Rules;
import java.util.Iterator;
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
    return amounts.values().stream().reduce(0L, (a, b) -> Math.min(a + b, Rules.MAX_AMOUNT));
  }

  void add(Source source, long amount) {
    if (amount != 0) {
      amounts.merge(source, amount, Long::sum);
    }
  }

  void set(Source source, long amount) {
    amounts.put(source, amount);
  }

  void forEach(BiConsumer<Source, Long> action) {
    amounts.forEach(action);
  }

  Parts only(Predicate<Source> wanted) {
    return deal(Long.MAX_VALUE, sources().stream().filter(wanted).toList());
  }

  /** Up to that much in all, from the sources that pay first. */
  Parts first(long amount) {
    return deal(amount, sources());
  }

  /** Up to that much in all, from the sources that pay last. */
  Parts last(long amount) {
    return deal(amount, sources().reversed());
  }

  private Parts deal(long amount, Iterable<Source> order) {
    Parts dealt = new Parts();
    long rest = amount;
    for (Iterator<Source> each = order.iterator(); rest > 0 && each.hasNext(); ) {
      Source source = each.next();
      long part = Math.clamp(of(source), 0, rest);
      dealt.add(source, part);
      rest -= part;
    }
    return dealt;
  }
}
