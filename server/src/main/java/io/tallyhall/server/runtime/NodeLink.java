package io.tallyhall.server.runtime;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Op;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.bytes.Prefetch;
import io.tallyhall.client.LocalNode;
import io.tallyhall.node.admission.ConcurrencyLimiter;
import io.tallyhall.node.admission.FlowController;
import io.tallyhall.platform.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries attempts from one I/O thread to the decision thread, and their answers back. All that one
 * turn of either thread produces crosses as one list, so the cost of a wake-up is shared.
 */
public final class NodeLink implements LocalNode {
  private static final int MAX_BATCH = 256;

  /** Hears of every answer, on the I/O thread. */
  public interface Observer {
    void answered(Request request, Answer answer, long waitedNanos);

    void refusedUnread(Op op);
  }

  private final RunningNode node;
  private final Executor ioThread;
  private final Clock clock;
  private final Observer observer;
  private final Runnable endRound = this::endRound;
  private final Runnable sendAnswered = this::sendAnswered;

  // The I/O thread's.
  private final ConcurrencyLimiter limiter;
  private List<Attempt> admitted = new ArrayList<>();
  private List<Attempt> refused = new ArrayList<>();
  private long askedNanos;
  private boolean inRound;

  // The decision thread's.
  private List<Answered> answered = new ArrayList<>();

  public NodeLink(RunningNode node, Executor ioThread, Clock clock, Observer observer) {
    this.node = node;
    this.ioThread = ioThread;
    this.clock = clock;
    this.limiter = new ConcurrencyLimiter(clock.nanos(), ConcurrencyLimiter.MOST_ROOM);
    this.observer = observer;
  }

  public FlowController flow() {
    return limiter.flow();
  }

  /** Called, and answered later, on the I/O thread. */
  @Override
  public void attempt(Request request, Position position, long timeoutMs, Consumer<Answer> answer) {
    beginRound();
    Attempt attempt = new Attempt(request, position, askedNanos, timeoutMs, answer);
    if (limiter.admits(attempt.workspace, timeoutMs, request.settles())) {
      limiter.enter(attempt.workspace, attempt.weight);
      admitted.add(attempt);
      if (admitted.size() == MAX_BATCH) {
        sendAdmitted();
      }
    } else {
      refused.add(attempt);
    }
  }

  /** On the I/O thread: whether {@link #refuseUnread} is worth asking. */
  public boolean isCrowded(long timeoutMs) {
    return limiter.isCrowded(timeoutMs);
  }

  /** On the I/O thread: the answer to a decision that there is no room for, or else null. */
  public @Nullable Answer refuseUnread(Op op, String workspace, long timeoutMs) {
    if (limiter.admits(ConcurrencyLimiter.hashOf(workspace), timeoutMs, op.settles())) {
      return null;
    }
    beginRound();
    observer.refusedUnread(op);
    return limiter.refusal(askedNanos);
  }

  private void beginRound() {
    if (!inRound) {
      inRound = true;
      askedNanos = clock.nanos();
      limiter.adapt(askedNanos);
      ioThread.execute(endRound);
    }
  }

  private void endRound() {
    inRound = false;
    sendAdmitted();
    if (!refused.isEmpty()) {
      List<Attempt> batch = refused;
      refused = new ArrayList<>();
      long now = clock.nanos();
      for (Attempt attempt : batch) {
        attempt.deliver(limiter.refusal(now), now);
      }
    }
  }

  private void sendAdmitted() {
    if (!admitted.isEmpty()) {
      List<Attempt> batch = admitted;
      admitted = new ArrayList<>();
      node.thread().submit(new DecisionThread.Batch(batch.size(), () -> start(batch)));
    }
  }

  private void start(List<Attempt> batch) {
    // In a short loop of its own, so that the cache misses on the other thread's requests overlap.
    long touched = 0;
    for (Attempt attempt : batch) {
      touched += attempt.position.keyLow() + (attempt.request instanceof Request.Decide ? 1 : 0);
    }
    Prefetch.keep(touched);
    batch.forEach(Attempt::start);
  }

  private void sendAnswered() {
    List<Answered> batch = answered;
    answered = new ArrayList<>();
    ioThread.execute(() -> deliver(batch));
  }

  private void deliver(List<Answered> batch) {
    long now = clock.nanos();
    // In a short loop of its own, so that the cache misses on the other thread's answers overlap.
    for (Answered each : batch) {
      limiter.leave(each.attempt().workspace, each.attempt().weight, each.answer());
    }
    for (Answered each : batch) {
      each.attempt().deliver(each.answer(), now);
    }
  }

  /** Apart from the attempt, so that its cache lines stay with the I/O thread. */
  private record Answered(Attempt attempt, Answer answer) {}

  private final class Attempt implements Consumer<Answer> {
    final Request request;
    final Position position;
    final int workspace;
    final int weight;
    final long arrivedNanos;
    final long timeoutMs;
    final Consumer<Answer> caller;
    boolean delivered;

    Attempt(
        Request request,
        Position position,
        long arrivedNanos,
        long timeoutMs,
        Consumer<Answer> caller) {
      this.request = request;
      this.position = position;
      this.workspace = ConcurrencyLimiter.hashOf(request);
      this.weight = ConcurrencyLimiter.weightOf(request);
      this.arrivedNanos = arrivedNanos;
      this.timeoutMs = timeoutMs;
      this.caller = caller;
    }

    void deliver(Answer result, long nowNanos) {
      if (delivered) {
        Halt.because(
            Thread.currentThread(),
            new AssertionError("an attempt got a second answer: " + result));
      }
      delivered = true;
      observer.answered(request, result, nowNanos - arrivedNanos);
      caller.accept(result);
    }

    void start() {
      node.thread().linger().requestStarted();
      node.logic()
          .attempt(
              request, position, arrivedNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMs), this);
    }

    @Override
    public void accept(Answer result) {
      node.thread().linger().requestAnswered();

      if (answered.isEmpty()) {
        node.thread().afterTurn(sendAnswered);
      }
      answered.add(new Answered(this, result));
    }
  }
}
