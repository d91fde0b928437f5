package io.tallyhall.bench.caller;

import io.netty.channel.EventLoop;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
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
 * answered, and otherwise after a delay that grows with the number of unanswered batches. The calls
 * of workspaces that a full node has refused have batches of their own, at a {@link BatchPace}.
 */
public final class BatchingCaller implements Caller {
  private static final int MAX_BATCH = 500;
  private static final int MAX_UNANSWERED = 32;
  private static final int MAX_UNANSWERED_PER_WORKSPACE = 4;
  private static final long DELAY_PER_BATCH_NANOS = 4_000_000;
  private static final long MAX_DELAY_NANOS = 100_000_000;

  private static final long SWEEP_NANOS = 25_000_000;
  static final long SHORT_TIMEOUT_MS = 1_000;
  private static final int ROUND_TRIPS_REMEMBERED = 8;

  private record Unsent(Attempt attempt, long sendBy) {}

  /** A workspace's unsent decisions, and the number of batches in which it has unanswered ones. */
  private static final class Workspace {
    final String name;
    final Deque<Unsent> settlements = new ArrayDeque<>();
    final Deque<Unsent> others = new ArrayDeque<>();
    int batches;

    Workspace(String name) {
      this.name = name;
    }
  }

  private final EventLoop loop;
  private final HttpCaller http;
  private final BatchPace pace = new BatchPace(MAX_BATCH);
  private final Window usual = new Window(false);
  private final Window paced = new Window(true);
  private long timeoutMs;
  private long roundTripNanos;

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
    this.timeoutMs = timeoutMs;
    http.nameTimeout(timeoutMs);
    Attempt attempt = Attempt.of(request, timeoutMs, listener);
    Window window = pace.holds(decide.workspace()) && !decide.op().settles() ? paced : usual;
    window.add(decide, new Unsent(attempt, attempt.timeoutAt() - keptBackNanos(window.isPaced)));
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
  private long keptBackNanos(boolean isPaced) {
    return timeoutMs < SHORT_TIMEOUT_MS && (isPaced || usual.unanswered + paced.unanswered > 0)
        ? Math.min(
            isPaced ? Long.MAX_VALUE : roundTripNanos * 5 / 4,
            TimeUnit.MILLISECONDS.toNanos(timeoutMs) * 3 / 4)
        : 0;
  }

  private final class Batch {
    final List<Attempt> attempts = new ArrayList<>();
    final Map<Workspace, Integer> unansweredByWorkspace = new HashMap<>();
    private final Window window;
    private final long sentAt = System.nanoTime();
    private boolean hasAnswer;

    Batch(Window window) {
      this.window = window;
    }

    void add(Workspace workspace, Attempt attempt) {
      workspace.batches += unansweredByWorkspace.merge(workspace, 1, Integer::sum) == 1 ? 1 : 0;
      attempts.add(
          new Attempt(
              attempt.request(),
              attempt.beganAt(),
              attempt.timeoutAt(),
              window.isPaced,
              answer -> {
                answered(workspace, answer);
                attempt.listener().answered(answer);
              }));
    }

    private void answered(Workspace workspace, Answer answer) {
      if (!hasAnswer) {
        hasAnswer = true;
        roundTripNanos += (System.nanoTime() - sentAt - roundTripNanos) / ROUND_TRIPS_REMEMBERED;
      }
      if (http.callsInATurn() > 0 && timeoutMs < SHORT_TIMEOUT_MS) {
        pace.nodeTakes(http.callsInATurn());
        if (answer instanceof Answer.Retry retry && retry.status() == Status.BUSY) {
          pace.refused(workspace.name, retry.retryAfterMs());
        }
      } else if (window.isPaced) {
        pace.end();
      }
      if (unansweredByWorkspace.merge(workspace, -1, Integer::sum) == 0) {
        unansweredByWorkspace.remove(workspace);
        workspace.batches--;
        window.unanswered -= unansweredByWorkspace.isEmpty() ? 1 : 0;
        window.flushSoon();
      }
    }
  }

  private final class Window {
    final boolean isPaced;
    int unanswered;
    private final Map<String, Workspace> workspaces = new HashMap<>();
    private final Set<Workspace> waiting = new LinkedHashSet<>();
    private Batch latest = new Batch(this);
    private long latestLeftAt;
    private int unsent;
    private boolean flushScheduled;
    private boolean timerSet;

    Window(boolean isPaced) {
      this.isPaced = isPaced;
    }

    void add(Request.Decide call, Unsent attempt) {
      Workspace workspace = workspaces.computeIfAbsent(call.workspace(), Workspace::new);
      boolean settles = call.op().settles() || call.op() == Op.RECORD || call.finishOnly();
      (settles ? workspace.settlements : workspace.others).add(attempt);
      waiting.add(workspace);
      unsent++;
      flushSoon();
    }

    void flushSoon() {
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
        long dueIn = Math.max(isPaced ? pace.dueAt() - now : 0, latestLeftAt + gapNanos() - now);
        if (dueIn > 0) {
          if (isPaced) {
            waiting.forEach(it -> expire(it.settlements, now));
            waiting.forEach(it -> expire(it.others, now));
          }
          flushAfter(isPaced ? Math.min(dueIn, SWEEP_NANOS) : dueIn);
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

    private long gapNanos() {
      if (latest.unansweredByWorkspace.isEmpty()) {
        return 0;
      } else if (isPaced) {
        return TimeUnit.MILLISECONDS.toNanos(timeoutMs);
      }
      return unsent < MAX_BATCH ? Math.min(MAX_DELAY_NANOS, unanswered * DELAY_PER_BATCH_NANOS) : 0;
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
      Batch batch = new Batch(this);
      List<Workspace> ready =
          waiting.stream().filter(it -> it.batches < MAX_UNANSWERED_PER_WORKSPACE).toList();
      ready.forEach(workspace -> take(workspace, workspace.settlements, batch, now));
      ready.forEach(workspace -> take(workspace, workspace.others, batch, now));
      // Those that were served go behind the others.
      waiting.removeAll(batch.unansweredByWorkspace.keySet());
      ready.stream().filter(batch.unansweredByWorkspace::containsKey).forEach(waiting::add);
      waiting.removeIf(it -> it.settlements.isEmpty() && it.others.isEmpty());
      return batch;
    }

    private void take(Workspace workspace, Deque<Unsent> queue, Batch batch, long now) {
      expire(queue, now);
      int size = isPaced ? pace.batchSize() : MAX_BATCH;
      while (!queue.isEmpty() && batch.attempts.size() < size) {
        Unsent next = isPaced ? queue.removeLast() : queue.removeFirst();
        unsent--;
        if (now - next.sendBy() > 0) {
          next.attempt().listener().answered(Link.NEVER_SENT);
        } else {
          batch.add(workspace, next.attempt());
        }
      }
    }

    private void expire(Deque<Unsent> queue, long now) {
      while (!queue.isEmpty() && now - queue.getFirst().sendBy() > 0) {
        unsent--;
        queue.removeFirst().attempt().listener().answered(Link.NEVER_SENT);
      }
    }
  }
}
