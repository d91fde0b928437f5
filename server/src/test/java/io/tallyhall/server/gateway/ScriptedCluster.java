package io.tallyhall.server.gateway;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Request;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A cluster whose answers and time the test gives. */
final class ScriptedCluster implements ClusterLink {
  record Sent(Request request, BooleanSupplier wanted, Consumer<Answer> answered) {}

  private record Task(long atMs, Runnable action) {}

  final Queue<Sent> unanswered = new ArrayDeque<>();

  private final Queue<Task> tasks = new PriorityQueue<>(Comparator.comparingLong(Task::atMs));
  private long nowMs;

  @Override
  public void send(Request request, BooleanSupplier wanted, Consumer<Answer> answered) {
    unanswered.add(new Sent(request, wanted, answered));
  }

  @Override
  public void after(long delayMs, Runnable task) {
    tasks.add(new Task(nowMs + delayMs, task));
  }

  @Override
  public long monotonicMs() {
    return nowMs;
  }

  /** Answers the oldest request, and returns it. */
  Request answer(Answer answer) {
    Sent oldest = unanswered.remove();
    oldest.answered.accept(answer);
    pass(0);
    return oldest.request;
  }

  /** Also runs the tasks that are due already. */
  void pass(long ms) {
    nowMs += ms;
    while (!tasks.isEmpty() && tasks.element().atMs <= nowMs) {
      tasks.remove().action.run();
    }
  }
}
