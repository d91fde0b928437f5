package io.tallyhall.ledger.state;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Which of a range's accounts have a change that waits for its time. It follows from the accounts.
 */
final class DueAccounts {
  private record Due(long atMs, Position slot) {}

  /** With its entries in both indexes. */
  private static final int BYTES_EACH = 112;

  private final TreeSet<Due> byTime =
      new TreeSet<>(Comparator.comparingLong(Due::atMs).thenComparing(Due::slot));
  private final Map<Position, Due> bySlot = new HashMap<>();
  private @Nullable Due lastVisited;
  private long soonestMs = Answer.NEVER;

  long soonestMs() {
    return soonestMs;
  }

  long heapBytes() {
    return (long) BYTES_EACH * bySlot.size();
  }

  void set(Position slot, long atMs) {
    Due before = bySlot.isEmpty() ? null : bySlot.get(slot);
    if ((before == null ? Answer.NEVER : before.atMs) == atMs) {
      return;
    }
    if (before != null) {
      byTime.remove(before);
      bySlot.remove(slot);
    }
    if (atMs != Answer.NEVER) {
      Due due = new Due(atMs, slot);
      byTime.add(due);
      bySlot.put(slot, due);
    }
    soonestMs = byTime.isEmpty() ? Answer.NEVER : byTime.first().atMs;
  }

  void moveTo(DueAccounts other, Position slot) {
    Due due = bySlot.isEmpty() ? null : bySlot.get(slot);
    if (due != null) {
      set(slot, Answer.NEVER);
      other.set(slot, due.atMs);
    }
  }

  /**
   * Visits the slots that are due within those times, the earliest first, while the visitor returns
   * true.
   */
  void scan(long fromMs, long timeMs, Predicate<Position> visitor) {
    for (Due due : byTime.tailSet(new Due(fromMs, Position.MIN))) {
      if (due.atMs > timeMs || !visitor.test(due.slot)) {
        return;
      }
    }
  }

  /** The same, but a scan that the visitor has stopped is taken up where it stopped. */
  void scanOnward(long timeMs, Predicate<Position> visitor) {
    Due from = lastVisited;
    for (Due due : from == null ? byTime : byTime.tailSet(from, false)) {
      if (due.atMs > timeMs) {
        break;
      }
      lastVisited = due;
      if (!visitor.test(due.slot)) {
        return;
      }
    }
    lastVisited = null;
  }
}
