package io.tallyhall.ledger.wallet;

import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * One period's spans, oldest first. Each has a slot in a tournament tree, which finds the last live
 * source that has paid in any run of them.
 */
final class Spans extends AbstractList<Span> implements RandomAccess {
  private final List<Span> spans = new ArrayList<>(2);

  /**
   * Node {@code i} has the winner of {@code 2i} and {@code 2i + 1}. The slots are its upper half.
   */
  private @Nullable Span[] tree = new Span[4];

  private int nextSlot;

  @Override
  public Span get(int index) {
    return spans.get(index);
  }

  @Override
  public int size() {
    return spans.size();
  }

  Span append(PeriodSpending period, long number) {
    if (nextSlot == slots()) {
      renumber();
    }
    Span span = new Span(period, number, nextSlot++);
    spans.add(span);
    period.totals.include(span);
    return span;
  }

  void drop(Span span) {
    int index = Collections.binarySearch(spans, span, Span.IN_PERIOD);
    dropBetween(index, index + 1);
  }

  void dropBetween(int from, int to) {
    List<Span> dropped = spans.subList(from, to);
    dropped.forEach(Span::detach);
    dropped.clear();
  }

  /** How many have that number or a lower one. */
  int countThrough(long number) {
    int low = 0;
    int high = spans.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (spans.get(middle).number <= number) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Spans with that number or a greater one have this slot or a later one, and no others do. */
  int slotFrom(long number) {
    int index = countThrough(number - 1);
    return index == spans.size() ? nextSlot : spans.get(index).slot;
  }

  void notePayer(Span span) {
    int node = slots() + span.slot;
    tree[node] = span.lastPayer() == null ? null : span;
    for (node /= 2; node > 0; node /= 2) {
      tree[node] = winner(tree[2 * node], tree[2 * node + 1]);
    }
  }

  /** The first of those in these slots whose {@link Span#lastPayer} pays last. */
  @Nullable Span paidLast(int fromSlot, int toSlot) {
    Span best = null;
    int high = slots() + Math.min(toSlot, slots());
    for (int low = slots() + fromSlot; low < high; low /= 2, high /= 2) {
      if (low % 2 == 1) {
        best = winner(best, tree[low++]);
      }
      if (high % 2 == 1) {
        best = winner(best, tree[--high]);
      }
    }
    return best;
  }

  private static @Nullable Span winner(@Nullable Span one, @Nullable Span other) {
    return one == null || (other != null && Span.PAID_LAST.compare(other, one) < 0) ? other : one;
  }

  private int slots() {
    return tree.length / 2;
  }

  /** It keeps their order, so no set of spans has to know. */
  private void renumber() {
    tree = new Span[4 * Math.max(1, spans.size())];
    nextSlot = 0;
    for (Span span : spans) {
      span.slot = nextSlot++;
      tree[slots() + span.slot] = span.lastPayer() == null ? null : span;
    }
    for (int node = slots() - 1; node > 0; node--) {
      tree[node] = winner(tree[2 * node], tree[2 * node + 1]);
    }
  }
}
