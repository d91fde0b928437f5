package io.tallyhall.api.fairness;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Requests that cannot start yet. Workspaces take turns. Within one, settlements go first, because
 * they free budget and memory, and then the call that was first tried longest ago. The owner bounds
 * the size.
 */
public final class FairQueue<T> {
  private static final class Waiting<T> {
    final T item;
    final long sinceNanos;
    final long expiresAtNanos;

    /** A line is a ring, and is known by its last. */
    Waiting<T> next = this;

    Waiting(T item, long sinceNanos, long expiresAtNanos) {
      this.item = item;
      this.sinceNanos = sinceNanos;
      this.expiresAtNanos = expiresAtNanos;
    }

    /** Returns the longer line. */
    Waiting<T> joining(@Nullable Waiting<T> line) {
      next = line == null ? this : line.next;
      if (line != null) {
        line.next = this;
      }
      return this;
    }

    @Nullable Waiting<T> withoutFirst() {
      if (next.equals(this)) {
        return null;
      }
      next = next.next;
      return this;
    }
  }

  /** One workspace's items. Most lanes only ever have one, so a lane makes no further objects. */
  private static final class Lane<T> {
    final long workspace;
    @Nullable Waiting<T> settlements;
    @Nullable Waiting<T> others;
    @Nullable PriorityQueue<Waiting<T>> resends;

    Lane(long workspace) {
      this.workspace = workspace;
    }

    boolean isEmpty() {
      return settlements == null && others == null && (resends == null || resends.isEmpty());
    }

    void addResend(Waiting<T> resend) {
      if (resends == null) {
        resends = new PriorityQueue<>(2, (a, b) -> Long.signum(a.sinceNanos - b.sinceNanos));
      }
      resends.add(resend);
    }

    @Nullable T take(Predicate<T> mayStart) {
      if (settlements != null && mayStart.test(settlements.next.item)) {
        T first = settlements.next.item;
        settlements = settlements.withoutFirst();
        return first;
      }
      Waiting<T> other = others != null && mayStart.test(others.next.item) ? others.next : null;
      if (resends != null
          && !resends.isEmpty()
          && mayStart.test(resends.element().item)
          && (other == null || resends.element().sinceNanos - other.sinceNanos < 0)) {
        return resends.remove().item;
      } else if (others == null || other == null) {
        return null;
      }
      others = others.withoutFirst();
      return other.item;
    }

    void removeFirstWhile(Predicate<Waiting<T>> leaves) {
      while (settlements != null && leaves.test(settlements.next)) {
        settlements = settlements.withoutFirst();
      }
      while (resends != null && !resends.isEmpty() && leaves.test(resends.element())) {
        resends.remove();
      }
      while (others != null && leaves.test(others.next)) {
        others = others.withoutFirst();
      }
    }

    void removeIf(Predicate<Waiting<T>> leaves) {
      settlements = without(settlements, leaves);
      if (resends != null) {
        resends.removeIf(leaves);
      }
      others = without(others, leaves);
    }

    private @Nullable Waiting<T> without(@Nullable Waiting<T> line, Predicate<Waiting<T>> leaves) {
      Waiting<T> staying = null;
      for (Waiting<T> rest = line; rest != null; ) {
        Waiting<T> first = rest.next;
        rest = rest.withoutFirst();
        staying = leaves.test(first) ? staying : first.joining(staying);
      }
      return staying;
    }
  }

  private final LongMap<Lane<T>> lanes = new LongMap<>();
  private final ArrayDeque<Lane<T>> turns = new ArrayDeque<>();
  private final Consumer<T> expired;
  private int size;

  /** No item expires before this. */
  private long soonestExpiryNanos;

  /**
   * @param expired takes each item whose time has run out; it must not call this queue
   */
  public FairQueue(Consumer<T> expired) {
    this.expired = expired;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public int size() {
    return size;
  }

  public boolean holds(long workspace) {
    return size > 0 && lanes.get(workspace) != null;
  }

  public void add(T item, long workspace, boolean settles, long nowNanos, long expiryNanos) {
    Lane<T> lane = laneOf(workspace);
    Waiting<T> waiting = waiting(item, nowNanos, expiryNanos);
    if (settles) {
      lane.settlements = waiting.joining(lane.settlements);
    } else {
      lane.others = waiting.joining(lane.others);
    }
    size++;
  }

  /** For a call that was first tried at {@code sinceNanos}, and is no settlement. */
  public void addResend(T item, long workspace, long sinceNanos, long expiryNanos) {
    laneOf(workspace).addResend(waiting(item, sinceNanos, expiryNanos));
    size++;
  }

  /**
   * The next item that may start, but none from behind one that may not. Expires those it passes.
   */
  public @Nullable T poll(long nowNanos, Predicate<T> mayStart) {
    for (int left = turns.size(); left > 0; left--) {
      Lane<T> lane = turns.remove();
      if (anyMayExpire(nowNanos)) {
        lane.removeFirstWhile(waiting -> expires(waiting, nowNanos));
      }
      T next = lane.take(mayStart);
      requeue(lane);
      if (next != null) {
        size--;
        return next;
      }
    }
    return null;
  }

  /** Also finds an impatient item behind a patient one, which {@link #poll} does not. */
  public void expire(long nowNanos) {
    if (anyMayExpire(nowNanos)) {
      soonestExpiryNanos = nowNanos + Long.MAX_VALUE / 2;
      removeIf(waiting -> expires(waiting, nowNanos));
    }
  }

  /** Those that stay keep their places. */
  public List<T> takeIf(Predicate<T> leaves) {
    List<T> taken = new ArrayList<>();
    removeIf(waiting -> leaves.test(waiting.item) && taken.add(waiting.item));
    size -= taken.size();
    return taken;
  }

  private void removeIf(Predicate<Waiting<T>> leaves) {
    for (int left = turns.size(); left > 0; left--) {
      Lane<T> lane = turns.remove();
      lane.removeIf(leaves);
      requeue(lane);
    }
  }

  private Waiting<T> waiting(T item, long sinceNanos, long expiryNanos) {
    var waiting = new Waiting<>(item, sinceNanos, expiryNanos);
    noteExpiry(waiting);
    return waiting;
  }

  private void noteExpiry(Waiting<T> waiting) {
    if (size == 0 || waiting.expiresAtNanos - soonestExpiryNanos < 0) {
      soonestExpiryNanos = waiting.expiresAtNanos;
    }
  }

  private boolean anyMayExpire(long nowNanos) {
    return nowNanos - soonestExpiryNanos > 0;
  }

  private Lane<T> laneOf(long workspace) {
    Lane<T> lane = lanes.get(workspace);
    if (lane == null) {
      lane = new Lane<>(workspace);
      lanes.put(workspace, lane);
      turns.add(lane);
    }
    return lane;
  }

  private boolean expires(Waiting<T> waiting, long nowNanos) {
    if (nowNanos - waiting.expiresAtNanos <= 0) {
      noteExpiry(waiting);
      return false;
    }
    size--;
    expired.accept(waiting.item);
    return true;
  }

  private void requeue(Lane<T> lane) {
    if (lane.isEmpty()) {
      lanes.remove(lane.workspace, lane);
    } else {
      turns.add(lane);
    }
  }
}
