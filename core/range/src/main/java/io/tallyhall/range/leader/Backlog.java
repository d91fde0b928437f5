package io.tallyhall.range.leader;

import io.tallyhall.api.Request;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The calls that a range cannot start yet. Workspaces take turns, so one with a flood waits behind
 * itself only, and within a workspace settlements go first, because they free budget and memory.
 */
final class Backlog {
  /** Beyond this, only workspaces with less than an average share may add to it. */
  private static final int NEARLY_FULL = 100_000;

  private static final int FULL = 2 * NEARLY_FULL;

  /** What a refusal needs to reach an impatient caller in time, or its hint is lost. */
  private static final long ANSWER_NANOS = 8_000_000;

  private record Waiting(RangeCall call, long sinceNanos, long giveUpAtNanos) {
    /** In a queue this far behind, the newest call is the likeliest to be answered in time. */
    boolean isHalfSpent(long nowNanos) {
      return nowNanos - sinceNanos > giveUpAtNanos - nowNanos;
    }
  }

  private record Lane(long workspace, ArrayDeque<Waiting> settlements, ArrayDeque<Waiting> others) {
    int size() {
      return settlements.size() + others.size();
    }
  }

  private final Map<Long, Lane> lanes = new HashMap<>();
  private final ArrayDeque<Lane> turns = new ArrayDeque<>();
  private final Consumer<RangeCall> refuse;
  private int size;

  Backlog(Consumer<RangeCall> refuse) {
    this.refuse = refuse;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** A call waits for at most five sixths of its caller's patience, leaving time to decide it. */
  void add(RangeCall call, long nowNanos) {
    Lane lane = lanes.get(call.position().workspace());
    if (size >= FULL
        || (size >= NEARLY_FULL && lane != null && lane.size() >= size / turns.size())) {
      refuse.accept(call);
      return;
    }
    if (lane == null) {
      lane = new Lane(call.position().workspace(), new ArrayDeque<>(2), new ArrayDeque<>(2));
      lanes.put(lane.workspace(), lane);
      turns.add(lane);
    }
    long patience =
        Math.min(call.deadlineNanos(), nowNanos + ProposalPipeline.MAX_WAIT_NANOS) - nowNanos;
    (isSettlement(call) ? lane.settlements() : lane.others())
        .add(new Waiting(call, nowNanos, nowNanos + patience * 5 / 6 - ANSWER_NANOS));
    size++;
  }

  /** The next call to start, refusing on the way those that have waited too long. */
  @Nullable RangeCall poll(long nowNanos) {
    while (!turns.isEmpty()) {
      Lane lane = turns.remove();
      refuseOverdue(lane, nowNanos);
      ArrayDeque<Waiting> queue = lane.settlements().isEmpty() ? lane.others() : lane.settlements();
      boolean farBehind = !queue.isEmpty() && queue.getFirst().isHalfSpent(nowNanos);
      Waiting next = farBehind ? queue.pollLast() : queue.poll();
      requeue(lane);
      if (next != null) {
        size--;
        return next.call();
      }
    }
    return null;
  }

  void refuseOverdue(long nowNanos) {
    for (int left = turns.size(); left > 0; left--) {
      Lane lane = turns.remove();
      refuseOverdue(lane, nowNanos);
      requeue(lane);
    }
  }

  private void refuseOverdue(Lane lane, long nowNanos) {
    refuseOverdue(lane.settlements(), nowNanos);
    refuseOverdue(lane.others(), nowNanos);
  }

  private void refuseOverdue(ArrayDeque<Waiting> queue, long nowNanos) {
    while (!queue.isEmpty() && queue.getFirst().giveUpAtNanos() < nowNanos) {
      size--;
      refuse.accept(queue.remove().call());
    }
  }

  private void requeue(Lane lane) {
    if (lane.size() == 0) {
      lanes.remove(lane.workspace());
    } else {
      turns.add(lane);
    }
  }

  private static boolean isSettlement(RangeCall call) {
    return call.request() instanceof Request.Decide decide && decide.op().settles();
  }
}
