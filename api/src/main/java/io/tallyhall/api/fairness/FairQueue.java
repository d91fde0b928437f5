package io.tallyhall.api.fairness;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Requests that cannot start yet. Workspaces take turns. Within one, settlements go first, because
 * they free budget and memory, and then the call that was first tried longest ago. Each waits as
 * long as {@link Patience} allows. The owner bounds the size.
 */
public final class FairQueue<T> {
  private record Waiting<T>(T item, long sinceNanos, long expiresAtNanos) {}

  private record Lane<T>(
      long workspace,
      ArrayDeque<Waiting<T>> settlements,
      PriorityQueue<Waiting<T>> resends,
      ArrayDeque<Waiting<T>> others) {
    Lane(long workspace) {
      this(
          workspace,
          new ArrayDeque<>(2),
          new PriorityQueue<>(2, (a, b) -> Long.signum(a.sinceNanos() - b.sinceNanos())),
          new ArrayDeque<>(2));
    }

    int size() {
      return settlements.size() + resends.size() + others.size();
    }

    /** Where the next that may start is the first, if there is one. */
    @Nullable Queue<Waiting<T>> next(Predicate<T> mayStart) {
      if (first(settlements, mayStart) != null) {
        return settlements;
      }
      Waiting<T> resend = first(resends, mayStart);
      Waiting<T> other = first(others, mayStart);
      if (resend == null) {
        return other == null ? null : others;
      }
      return other == null || resend.sinceNanos() - other.sinceNanos() < 0 ? resends : others;
    }

    private @Nullable Waiting<T> first(Queue<Waiting<T>> queue, Predicate<T> mayStart) {
      Waiting<T> first = queue.peek();
      return first != null && mayStart.test(first.item()) ? first : null;
    }
  }

  private final Map<Long, Lane<T>> lanes = new HashMap<>();
  private final ArrayDeque<Lane<T>> turns = new ArrayDeque<>();
  private final Patience patience;
  private final Consumer<T> expired;
  private int size;

  /**
   * @param expired takes each item whose time has run out; it must not call this queue
   */
  public FairQueue(Patience patience, Consumer<T> expired) {
    this.patience = patience;
    this.expired = expired;
  }

  public boolean isEmpty() {
    return size == 0;
  }

  public int size() {
    return size;
  }

  public boolean holds(long workspace) {
    return size > 0 && lanes.containsKey(workspace);
  }

  public void add(T item, long workspace, boolean settles, long nowNanos, long deadlineNanos) {
    Lane<T> lane = laneOf(workspace);
    (settles ? lane.settlements() : lane.others()).add(waiting(item, 0, nowNanos, deadlineNanos));
    size++;
  }

  /** For a call that was first tried {@code ageNanos} ago, and is no settlement. */
  public void addResend(T item, long workspace, long ageNanos, long nowNanos, long deadlineNanos) {
    laneOf(workspace).resends().add(waiting(item, ageNanos, nowNanos, deadlineNanos));
    size++;
  }

  /**
   * The next item that may start, but none from behind one that may not. Expires those it passes.
   */
  public @Nullable T poll(long nowNanos, Predicate<T> mayStart) {
    for (int left = turns.size(); left > 0; left--) {
      Lane<T> lane = turns.remove();
      expire(lane, nowNanos);
      Queue<Waiting<T>> from = lane.next(mayStart);
      T next = from == null ? null : take(from);
      requeue(lane);
      if (next != null) {
        return next;
      }
    }
    return null;
  }

  /** Also finds an impatient item behind a patient one, which {@link #poll} does not. */
  public void expire(long nowNanos) {
    removeIf(waiting -> expires(waiting, nowNanos));
  }

  /** Those that stay keep their places. */
  public List<T> takeIf(Predicate<T> leaves) {
    List<T> taken = new ArrayList<>();
    removeIf(waiting -> leaves.test(waiting.item()) && taken.add(waiting.item()));
    size -= taken.size();
    return taken;
  }

  private void removeIf(Predicate<Waiting<T>> leaves) {
    for (int left = turns.size(); left > 0; left--) {
      Lane<T> lane = turns.remove();
      lane.settlements().removeIf(leaves);
      lane.resends().removeIf(leaves);
      lane.others().removeIf(leaves);
      requeue(lane);
    }
  }

  private Waiting<T> waiting(T item, long ageNanos, long nowNanos, long deadlineNanos) {
    long keptBackNanos = patience.keptBackNanos(deadlineNanos - nowNanos);
    return new Waiting<>(item, nowNanos - ageNanos, deadlineNanos - keptBackNanos);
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

  private T take(Queue<Waiting<T>> from) {
    size--;
    return from.remove().item();
  }

  private void expire(Lane<T> lane, long nowNanos) {
    expire(lane.settlements(), nowNanos);
    expire(lane.resends(), nowNanos);
    expire(lane.others(), nowNanos);
  }

  private void expire(Queue<Waiting<T>> queue, long nowNanos) {
    while (!queue.isEmpty() && expires(queue.element(), nowNanos)) {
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
