package io.tallyhall.server.runtime;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import io.tallyhall.client.LocalNode;
import io.tallyhall.platform.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries attempts from one I/O thread to the decision thread, and their answers back. All that one
 * turn of either thread produces crosses as one list, so the cost of a wake-up is shared.
 */
public final class NodeLink implements LocalNode {
  private static final int MAX_BATCH = 256;
  private static final long MAX_RETRY_AFTER_MS = 200;

  /** Hears of every answer, on the I/O thread. */
  public interface Observer {
    void answered(Request request, Answer answer, long waitedNanos);
  }

  private final RunningNode node;
  private final Executor ioThread;
  private final Clock clock;
  private final Observer observer;
  private final Runnable sendAsked = this::sendAsked;
  private final Runnable sendAnswered = this::sendAnswered;

  // The I/O thread's.
  private List<Attempt> asked = new ArrayList<>();
  private long askedNanos;

  // The decision thread's.
  private List<Attempt> answered = new ArrayList<>();

  public NodeLink(RunningNode node, Executor ioThread, Clock clock, Observer observer) {
    this.node = node;
    this.ioThread = ioThread;
    this.clock = clock;
    this.observer = observer;
  }

  /** Called, and answered later, on the I/O thread. */
  @Override
  public void attempt(Request request, Position position, long budgetMs, Consumer<Answer> answer) {
    if (asked.isEmpty()) {
      askedNanos = clock.nanos();
      ioThread.execute(sendAsked);
    }
    asked.add(new Attempt(request, position, askedNanos, budgetMs, answer));
    if (asked.size() == MAX_BATCH) {
      sendAsked();
    }
  }

  private void sendAsked() {
    if (asked.isEmpty()) {
      return;
    }
    List<Attempt> batch = asked;
    asked = new ArrayList<>();
    if (!node.thread().offerRequests(batch.size(), () -> batch.forEach(Attempt::start))) {
      batch.forEach(attempt -> attempt.answer = overloaded());
      ioThread.execute(() -> deliver(batch));
    }
  }

  private void sendAnswered() {
    List<Attempt> batch = answered;
    answered = new ArrayList<>();
    ioThread.execute(() -> deliver(batch));
  }

  private void deliver(List<Attempt> batch) {
    long now = clock.nanos();
    for (Attempt attempt : batch) {
      Answer answer = requireNonNull(attempt.answer);
      observer.answered(attempt.request, answer, now - attempt.arrivedNanos);
      attempt.caller.accept(answer);
    }
  }

  private static Answer overloaded() {
    return new Answer.Retry(
        Status.BUSY,
        "busy, nothing charged by this attempt; resend the same key",
        ThreadLocalRandom.current().nextLong(MAX_RETRY_AFTER_MS / 10, MAX_RETRY_AFTER_MS),
        null);
  }

  private final class Attempt implements Consumer<Answer> {
    final Request request;
    final Position position;
    final long arrivedNanos;
    final long budgetMs;
    final Consumer<Answer> caller;
    @Nullable Answer answer;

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

    void start() {
      node.logic()
          .attempt(request, position, arrivedNanos + TimeUnit.MILLISECONDS.toNanos(budgetMs), this);
    }

    @Override
    public void accept(Answer result) {
      if (answer != null) {
        throw new AssertionError("an attempt was answered " + answer + " and then " + result);
      }
      answer = result;
      if (answered.isEmpty()) {
        node.thread().afterTurn(sendAnswered);
      }
      answered.add(this);
    }
  }
}
