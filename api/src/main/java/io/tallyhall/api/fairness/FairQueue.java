package io.tallyhall.api.fairness;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Requests that cannot start yet. Workspaces take turns. Within one, settlements go first, because
 * they free budget and memory; and once the oldest request has used half its time the newest goes
 * first, because it can still be answered in time. The owner bounds the size.
 */
public final class FairQueue<T> {
  private record Waiting<T>(T item, long sinceNanos, long expiresAtNanos) {
    boolean isHalfSpent(long nowNanos) {
      return nowNanos - sinceNanos > expiresAtNanos - nowNanos;
    }
  }

  private record Lane<T>(
      long workspace, ArrayDeque<Waiting<T>> settlements, ArrayDeque<Waiting<T>> others) {
    int size() {
      return settlements.size() + others.size();
    }
  }

  private final Map<Long, Lane<T>> lanes = new HashMap<>();
  private final ArrayDeque<Lane<T>> turns = new ArrayDeque<>();
  private final Consumer<T> expired;
  private int size;

  /**
   * @param expired takes each item whose time has run out; it must not call this queue
   */
  public FairQueue(Consumer<T> expired) {
    this.expired = expired;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public boolean holds(long workspace) {
    return size > 0 && lanes.containsKey(workspace);
  }

  public void add(T item, long workspace, boolean settles, long nowNanos, long expiresAtNanos) {
    Lane<T> lane = lanes.get(workspace);
    if (lane == null) {
      lane = new Lane<>(workspace, new ArrayDeque<>(2), new ArrayDeque<>(2));
      lanes.put(workspace, lane);
      turns.add(lane);
    }
    (settles ? lane.settlements() : lane.others())
        .add(new Waiting<>(item, nowNanos, expiresAtNanos));
    size++;
  }

  /** The next item of a workspace that may start one. Expires those that it passes. */
  public @Nullable T poll(long nowNanos, LongPredicate mayStart) {
    for (int left = turns.size(); left > 0; left--) {
      Lane<T> lane = turns.remove();
      expire(lane, nowNanos);
      T next = lane.size() > 0 && mayStart.test(lane.workspace()) ? take(lane, nowNanos) : null;
      requeue(lane);
      if (next != null) {
        return next;
      }
    }
    return null;
  }

  /** Also finds an impatient item behind a patient one, which {@link #poll} does not. */
  public void expire(long nowNanos) {
    for (int left = turns.size(); left > 0; left--) {
      Lane<T> lane = turns.remove();
      lane.settlements().removeIf(waiting -> expires(waiting, nowNanos));
      lane.others().removeIf(waiting -> expires(waiting, nowNanos));
      requeue(lane);
    }
  }

  /** Those that stay keep their places. */
  public List<T> takeIf(Predicate<T> leaves) {
    List<T> taken = new ArrayList<>();
    Predicate<Waiting<T>> take =
        waiting -> leaves.test(waiting.item()) && taken.add(waiting.item());
    for (int left = turns.size(); left > 0; left--) {
      Lane<T> lane = turns.remove();
      lane.settlements().removeIf(take);
      lane.others().removeIf(take);
      requeue(lane);
    }
    size -= taken.size();
    return taken;
  }

  private T take(Lane<T> lane, long nowNanos) {
    ArrayDeque<Waiting<T>> queue =
        lane.settlements().isEmpty() ? lane.others() : lane.settlements();
    size--;
    return (queue.getFirst().isHalfSpent(nowNanos) ? queue.removeLast() : queue.remove()).item();
  }

  private void expire(Lane<T> lane, long nowNanos) {
    expire(lane.settlements(), nowNanos);
    expire(lane.others(), nowNanos);
  }

  private void expire(ArrayDeque<Waiting<T>> queue, long nowNanos) {
    while (!queue.isEmpty() && expires(queue.getFirst(), nowNanos)) {
      queue.remove();
    }
  }

  private boolean expires(Waiting<T> waiting, long nowNanos) {
    if (nowNanos - waiting.expiresAtNanos() <= 0) {
      return false;
    }
    size--;
    expired.accept(waiting.item());
    return true;
  }

  private void requeue(Lane<T> lane) {
    if (lane.size() == 0) {
      lanes.remove(lane.workspace());
    } else {
      turns.add(lane);
    }
  }
}
