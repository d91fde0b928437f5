package io.tallyhall.bench.caller;

import io.netty.channel.EventLoop;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.bench.caller.HttpCaller.Attempt;
import io.tallyhall.routing.AttemptListener;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Batches decisions over HTTP as the Python client does. A batch leaves at once if the last one is
 * answered, and otherwise after a delay that grows with the number of unanswered batches.
 */
public final class BatchingCaller implements Caller {
  private static final int MAX_BATCH = 500;
  private static final int MAX_UNANSWERED = 32;
  private static final int MAX_UNANSWERED_PER_WORKSPACE = 4;
  private static final long DELAY_PER_BATCH_NANOS = 4_000_000;
  private static final long MAX_DELAY_NANOS = 100_000_000;

  private static final long SHORT_TIMEOUT_MS = 1_000;
  private static final int ROUND_TRIPS_REMEMBERED = 8;

  private record Unsent(Attempt attempt, long sendBy) {}

  /** A workspace's unsent decisions, and the number of batches in which it has unanswered ones. */
  private static final class Workspace {
    final Deque<Unsent> settlements = new ArrayDeque<>();
    final Deque<Unsent> others = new ArrayDeque<>();
    int batches;
  }

  private final class Batch {
    final List<Attempt> attempts = new ArrayList<>();
    final Map<Workspace, Integer> unansweredByWorkspace = new HashMap<>();
    private final long sentAt = System.nanoTime();
    private boolean hasAnswer;

    void add(Workspace workspace, Attempt attempt) {
      workspace.batches += unansweredByWorkspace.merge(workspace, 1, Integer::sum) == 1 ? 1 : 0;
      attempts.add(
          new Attempt(
              attempt.request(),
              attempt.timeoutAt(),
              answer -> {
                answered(workspace);
                attempt.listener().answered(answer);
              }));
    }

    private void answered(Workspace workspace) {
      if (!hasAnswer) {
        hasAnswer = true;
        roundTripNanos += (System.nanoTime() - sentAt - roundTripNanos) / ROUND_TRIPS_REMEMBERED;
      }
      if (unansweredByWorkspace.merge(workspace, -1, Integer::sum) == 0) {
        unansweredByWorkspace.remove(workspace);
        workspace.batches--;
        unanswered -= unansweredByWorkspace.isEmpty() ? 1 : 0;
        flushSoon();
      }
    }
  }

  private final EventLoop loop;
  private final HttpCaller http;
  private final Map<String, Workspace> workspaces = new HashMap<>();
  private final Set<Workspace> waiting = new LinkedHashSet<>();
  private Batch latest = new Batch();
  private long latestLeftAt;
  private long roundTripNanos;
  private int unanswered;
  private int unsent;
  private boolean flushScheduled;
  private boolean timerSet;

  public BatchingCaller(EventLoop loop, HttpCaller http) {
    this.loop = loop;
    this.http = http;
  }

  @Override
  public void attempt(
      Request request, Position position, long timeoutMs, AttemptListener listener) {
    if (!(request instanceof Request.Decide decide)) {
      http.attempt(request, position, timeoutMs, listener);
      return;
    }
    Workspace workspace = workspaces.computeIfAbsent(decide.workspace(), _ -> new Workspace());
    boolean settles = decide.op().settles() || decide.op() == Op.RECORD || decide.finishOnly();
    Attempt attempt = Attempt.of(request, timeoutMs, listener);
    (settles ? workspace.settlements : workspace.others)
        .add(new Unsent(attempt, attempt.timeoutAt() - keptBackNanos(timeoutMs)));
    waiting.add(workspace);
    unsent++;
    flushSoon();
  }

  @Override
  public boolean joinsResendsOf(Request request) {
    return request instanceof Request.Decide call
        && (call.op() == Op.CHARGE || call.op() == Op.RECORD)
        && !call.finishOnly();
  }

  @Override
  public void close() {
    http.close();
  }

  /** An impatient call is sent only while a round trip and a quarter still fits. */
  private long keptBackNanos(long timeoutMs) {
    return timeoutMs < SHORT_TIMEOUT_MS && unanswered > 0
        ? Math.min(roundTripNanos * 5 / 4, TimeUnit.MILLISECONDS.toNanos(timeoutMs) * 3 / 4)
        : 0;
  }

  private void flushSoon() {
    if (!flushScheduled && unsent > 0) {
      flushScheduled = true;
      loop.execute(
          () -> {
            flushScheduled = false;
            flush();
          });
    }
  }

  private void flush() {
    while (unsent > 0 && unanswered < MAX_UNANSWERED) {
      long now = System.nanoTime();
      long dueIn =
          latestLeftAt + Math.min(MAX_DELAY_NANOS, unanswered * DELAY_PER_BATCH_NANOS) - now;
      if (dueIn > 0 && unsent < MAX_BATCH && !latest.unansweredByWorkspace.isEmpty()) {
        flushAfter(dueIn);
        return;
      }
      Batch batch = takeBatch(now);
      if (batch.attempts.isEmpty()) {
        return;
      }
      latest = batch;
      latestLeftAt = now;
      unanswered++;
      http.call(batch.attempts);
    }
  }

  private void flushAfter(long nanos) {
    if (!timerSet) {
      timerSet = true;
      var _ =
          loop.schedule(
              () -> {
                timerSet = false;
                flush();
              },
              nanos,
              TimeUnit.NANOSECONDS);
    }
  }

  private Batch takeBatch(long now) {
    Batch batch = new Batch();
    List<Workspace> ready =
        waiting.stream().filter(it -> it.batches < MAX_UNANSWERED_PER_WORKSPACE).toList();
    ready.forEach(workspace -> take(workspace, workspace.settlements, batch, now));
    ready.forEach(workspace -> take(workspace, workspace.others, batch, now));
    waiting.removeIf(it -> it.settlements.isEmpty() && it.others.isEmpty());
    return batch;
  }

  private void take(Workspace workspace, Deque<Unsent> queue, Batch batch, long now) {
    while (!queue.isEmpty() && batch.attempts.size() < MAX_BATCH) {
      Unsent next = queue.removeFirst();
      Attempt attempt = next.attempt();
      unsent--;
      if (now - next.sendBy() > 0) {
        attempt.listener().answered(Link.NEVER_SENT);
      } else {
        batch.add(workspace, attempt);
      }
    }
  }
}
