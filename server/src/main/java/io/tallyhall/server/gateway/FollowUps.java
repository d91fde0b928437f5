package io.tallyhall.server.gateway;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.LongAdder;

/**
 * Finishes, on one I/O thread, the calls whose proxy has stopped waiting. A refund is costly and
 * follows a slow spell, so each workspace's go one at a time.
 */
public final class FollowUps {
  static final long PAUSE_MS = 1_000;
  static final long PATIENCE_MS = 3_600_000;

  /** Shared by all threads. */
  public static final class Counts {
    /** With the longest names, and a queue of its own. */
    private static final int FOLLOW_UP_BYTES = 2_048;

    private static final int HEAP_BYTES_PER_BYTE = 32;

    public final LongAdder open = new LongAdder();
    public final LongAdder refunded = new LongAdder();
    public final LongAdder abandoned = new LongAdder();

    private final long mostOpen;

    public Counts(long heapBytes) {
      mostOpen = heapBytes / HEAP_BYTES_PER_BYTE / FOLLOW_UP_BYTES;
    }
  }

  private record FollowUp(Request.Decide request, long untilMs) {}

  private final ClusterLink cluster;
  private final Counts counts;

  /** Those that wait behind the one under way. */
  private final Map<String, Queue<FollowUp>> byWorkspace = new HashMap<>();

  FollowUps(ClusterLink cluster, Counts counts) {
    this.cluster = cluster;
    this.counts = counts;
  }

  static Request.Decide refundOf(Request.Decide charge) {
    return Request.Decide.refund(charge.workspace(), charge.key(), Amounts.NONE);
  }

  /** Sends it until it is decided. A finish-only charge that turns out allowed is then refunded. */
  void add(Request.Decide request) {
    if (counts.open.sum() >= counts.mostOpen) {
      counts.abandoned.increment();
      return;
    }
    counts.open.increment();
    var followUp = new FollowUp(request, cluster.monotonicMs() + PATIENCE_MS);
    Queue<FollowUp> waiting = byWorkspace.putIfAbsent(request.workspace(), new ArrayDeque<>(0));
    if (waiting == null) {
      send(followUp);
    } else {
      waiting.add(followUp);
    }
  }

  private void send(FollowUp followUp) {
    if (cluster.monotonicMs() > followUp.untilMs) {
      counts.abandoned.increment();
      end(followUp);
    } else {
      cluster.send(followUp.request, answer -> answered(followUp, answer));
    }
  }

  private void answered(FollowUp followUp, Answer answer) {
    if (answer instanceof Answer.Retry) {
      cluster.after(PAUSE_MS, () -> send(followUp));
    } else if (answer.status() == Status.ALLOWED) {
      send(new FollowUp(refundOf(followUp.request), followUp.untilMs));
    } else {
      counts.refunded.add(answer.status() == Status.REFUNDED ? 1 : 0);
      end(followUp);
    }
  }

  private void end(FollowUp followUp) {
    counts.open.decrement();
    byWorkspace.computeIfPresent(
        followUp.request.workspace(),
        (_, waiting) -> {
          FollowUp next = waiting.poll();
          if (next == null) {
            return null;
          }
          cluster.after(0, () -> send(next));
          return waiting;
        });
  }
}
