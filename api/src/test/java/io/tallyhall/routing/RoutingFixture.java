package io.tallyhall.routing;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A network and a clock that move only when a test says so. */
final class RoutingFixture implements Transport, Scheduler {
  static final List<String> NODES = List.of("a", "b", "c");
  static final Answer ALLOWED = new Answer.Allowed(1, null, false);

  /** One request on its way to a node. */
  record Sent(String address, long id, long timeoutMs, Request request) {}

  private record Task(long dueNanos, long order, Runnable action) {}

  final Router router = new Router(this, this, new SplittableRandom(1), NODES, 1_000);
  final Resender resender = new Resender(router, this, new SplittableRandom(2), 500);

  /** Everything but questions about routes, oldest first. */
  final ArrayDeque<Sent> sent = new ArrayDeque<>();

  final ArrayDeque<Sent> questions = new ArrayDeque<>();
  final List<Answer> answers = new ArrayList<>();

  /** These answer every question at once, with no routes. */
  final Set<String> responsive = new TreeSet<>();

  /** If not, requests for tickets and for the time are {@link #sent} like any other. */
  boolean givesTickets = true;

  boolean relays = true;

  /** The nodes that take polls. */
  final Set<String> confirming = new TreeSet<>();

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
  private long nanos;
  private long order;

  /** A client that believes "a" leads everything. */
  static RoutingFixture ledByA() {
    RoutingFixture stage = new RoutingFixture();
    stage.router.learn(route(1, "a"));
    stage.router.resizeWindow("a", 1_000);
    stage.responsive.addAll(NODES);
    return stage;
  }

  static Route route(long term, @Nullable String leader) {
    return new Route(7, Bounds.ALL, 1, term, leader, NODES);
  }

  static Answer moving(long retryAfterMs, @Nullable Route route) {
    return new Answer.Retry(Status.MOVING, "moving", retryAfterMs, route);
  }

  static Answer busy(long retryAfterMs) {
    return new Answer.Retry(Status.BUSY, "busy", retryAfterMs, null);
  }

  static Request.Decide charge(String key) {
    return Request.Decide.charge("quillbyte", key, Amounts.of("tokens", 1));
  }

  /** As a resender makes it. */
  void attempt(String key, long timeoutMs) {
    router.attemptForCall(charge(key), charge(key).position(), timeoutMs, 0, answers::add);
  }

  void call(String key, long timeoutMs) {
    resender.send(charge(key), timeoutMs, answers::add);
  }

  void answer(Sent request, Answer answer) {
    router.answered(request.address(), request.id(), answer);
  }

  /** Answers the oldest request, and returns it. */
  Sent answerNext(Answer answer) {
    Sent request = sent.remove();
    answer(request, answer);
    return request;
  }

  /** Gives every request this answer for that long. */
  void keepAnswering(Answer answer, long millis) {
    for (long i = 0; i < millis; i++) {
      while (!sent.isEmpty()) {
        answerNext(answer);
      }
      pass(1);
    }
  }

  void pass(long millis) {
    long end = nanos + millis * 1_000_000;
    while (!tasks.isEmpty() && tasks.element().dueNanos() <= end) {
      Task task = tasks.remove();
      nanos = task.dueNanos();
      task.action().run();
    }
    nanos = end;
  }

  boolean hasTimers() {
    return !tasks.isEmpty();
  }

  List<Status> statuses() {
    return answers.stream().map(Answer::status).toList();
  }

  @Override
  public void send(String address, long id, long timeoutMs, Request request, Position position) {
    Sent message = new Sent(address, id, timeoutMs, request);
    if (request instanceof Request.TakeTicket && givesTickets) {
      answer(message, new Answer.Ticket(1));
    } else if (request instanceof Request.Decide decide && decide.asksTime() && givesTickets) {
      answer(message, new Answer.Time(1));
    } else if (!(request instanceof Request.FindRoutes)) {
      sent.add(message);
    } else if (responsive.contains(address)) {
      after(0, () -> answer(message, new Answer.Routes(List.of())));
    } else {
      questions.add(message);
    }
  }

  @Override
  public boolean relays(String address) {
    return relays;
  }

  @Override
  public boolean confirmsHolds(String address) {
    return confirming.contains(address);
  }

  @Override
  public void afterReadingSockets(Runnable task) {
    if (givesTickets) {
      task.run();
    } else {
      after(0, task);
    }
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMillis() {
    return 1_000_000 + nanos / 1_000_000;
  }

  @Override
  public void after(long delayNanos, Runnable task) {
    tasks.add(new Task(nanos + Math.max(0, delayNanos), order++, task));
  }
}
