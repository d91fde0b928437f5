package io.tallyhall.server.runtime;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.client.LocalNode;
import io.tallyhall.platform.Clock;
import io.tallyhall.range.leader.ReturnTimes;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Carries attempts from one I/O thread to the decision thread, and their answers back. All that one
 * turn of either thread produces crosses as one list, so the cost of a wake-up is shared.
 */
public final class NodeLink implements LocalNode {
  private static final int MAX_BATCH = 256;

  /** Requests a second that a node this crowded can be expected to take back, per I/O thread. */
  private static final int SPARE_RATE = 50_000;

  /** Hears of every answer, on the I/O thread. */
  public interface Observer {
    void answered(Request request, Answer answer, long waitedNanos);
  }

  private final RunningNode node;
  private final Executor ioThread;
  private final Clock clock;
  private final Observer observer;
  private final Runnable endRound = this::endRound;
  private final Runnable sendAnswered = this::sendAnswered;

  // The I/O thread's.
  private final Crowd crowd = new Crowd();
  private final ReturnTimes returnTimes = new ReturnTimes();
  private List<Attempt> asked = new ArrayList<>();
  private List<Attempt> refused = new ArrayList<>();
  private long askedNanos;

  // The decision thread's.
  private List<Answered> answered = new ArrayList<>();

  public NodeLink(RunningNode node, Executor ioThread, Clock clock, Observer observer) {
    this.node = node;
    this.ioThread = ioThread;
    this.clock = clock;
    this.observer = observer;
    returnTimes.setSpareRate(SPARE_RATE);
  }

  /** Called, and answered later, on the I/O thread. */
  @Override
  public void attempt(Request request, Position position, long budgetMs, Consumer<Answer> answer) {
    if (asked.isEmpty() && refused.isEmpty()) {
      askedNanos = clock.nanos();
      ioThread.execute(endRound);
    }
    Attempt attempt = new Attempt(request, position, askedNanos, budgetMs, answer);
    (crowd.enter(position) ? asked : refused).add(attempt);
    if (asked.size() == MAX_BATCH) {
      sendAsked();
    }
  }

  private void endRound() {
    sendAsked();
    if (!refused.isEmpty()) {
      List<Attempt> batch = refused;
      refused = new ArrayList<>();
      long now = clock.nanos();
      for (Attempt attempt : batch) {
        attempt.deliver(returnTimes.refusal(Status.BUSY, "busy", now, now), now);
      }
    }
  }

  private void sendAsked() {
    if (!asked.isEmpty()) {
      List<Attempt> batch = asked;
      asked = new ArrayList<>();
      node.thread().submitRequests(batch.size(), () -> batch.forEach(Attempt::start));
    }
  }

  private void sendAnswered() {
    List<Answered> batch = answered;
    answered = new ArrayList<>();
    ioThread.execute(() -> deliver(batch));
  }

  private void deliver(List<Answered> batch) {
    long now = clock.nanos();
    for (Answered each : batch) {
      crowd.leave(each.attempt().position);
      each.attempt().deliver(each.answer(), now);
    }
  }

  /** Apart from the attempt, so that its cache lines stay with the I/O thread. */
  private record Answered(Attempt attempt, Answer answer) {}

  private final class Attempt implements Consumer<Answer> {
    final Request request;
    final Position position;
    final long arrivedNanos;
    final long budgetMs;
    final Consumer<Answer> caller;
    boolean delivered;

    Attempt(
        Request request,
        Position position,
        long arrivedNanos,
        long budgetMs,
        Consumer<Answer> caller) {
      this.request = request;
      this.position = position;
      this.arrivedNanos = arrivedNanos;
      this.budgetMs = budgetMs;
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
      node.thread().pace().requestStarted();
      node.logic()
          .attempt(request, position, arrivedNanos + TimeUnit.MILLISECONDS.toNanos(budgetMs), this);
    }

    @Override
    public void accept(Answer result) {
      node.thread().pace().requestAnswered();

      if (answered.isEmpty()) {
        node.thread().afterTurn(sendAnswered);
      }
      answered.add(new Answered(this, result));
    }
  }
}
