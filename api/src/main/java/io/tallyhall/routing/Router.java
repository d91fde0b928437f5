package io.tallyhall.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Position;
import io.tallyhall.api.Request;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Makes single attempts, aimed by cached routes. An attempt goes on to another node only when it
 * certainly did nothing at the last one, so it is never in two places, and never repeated here.
 */
public final class Router {
  /** How long past its budget an attempt's answer is still awaited. */
  public static final long LATE_ANSWER_MS = 10_000;

  static final long SWEEP_NANOS = MILLISECONDS.toNanos(25);

  /** A quiet node is pinged; only one that ignores the ping too is taken for gone. */
  private static final int SWEEPS_BEFORE_PING = 6;

  private static final int SWEEPS_BEFORE_SILENT = 20;
  private static final long PING_GAP_NANOS = MILLISECONDS.toNanos(50);
  private static final long LOOKUP_TIMEOUT_NANOS = MILLISECONDS.toNanos(1_000);
  private static final int MAX_HOPS = 4;
  private static final long BUSY_RETRY_MS = 10;

  private final Transport transport;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final List<String> seeds;
  private final int maxInFlight;
  private final RouteMap routes = new RouteMap();
  private final Map<String, Destination> links = new LinkedHashMap<>();
  private List<Attempt> awaitingRoutes = new ArrayList<>();
  private long lastId;
  private int inFlight;
  private boolean lookingUp;
  private boolean sweepScheduled;
  private String lastTrouble = "";

  /**
   * @param seeds {@code host:port} of at least one node
   * @param maxInFlight attempts beyond this many are answered {@code busy} at once
   */
  public Router(
      Transport transport,
      Scheduler scheduler,
      RandomGenerator random,
      List<String> seeds,
      int maxInFlight) {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("at least one node address is needed");
    }
    this.transport = transport;
    this.scheduler = scheduler;
    this.random = random;
    this.seeds = List.copyOf(seeds);
    this.maxInFlight = maxInFlight;
  }

  /**
   * Tries a request once.
   *
   * @param position {@code request.position()}
   * @param timeoutMs how long the node is told that the caller will wait
   */
  public void attempt(
      Request request, Position position, long timeoutMs, AttemptListener listener) {
    if (inFlight >= maxInFlight) {
      listener.answered(busy("this client has " + maxInFlight + " attempts in flight"));
      return;
    }
    inFlight++;
    long deadline = scheduler.nanos() + MILLISECONDS.toNanos(timeoutMs);
    Attempt attempt = new Attempt(request, position, deadline, listener, false);
    Route route = routes.get(position);
    if (route == null && !(request instanceof Request.FindRoutes)) {
      awaitingRoutes.add(attempt);
      lookUp(position);
    } else {
      send(aim(route, null), attempt, timeoutMs);
    }
  }

  /** The newest route known for a position. */
  public @Nullable Route route(Position position) {
    return routes.get(position);
  }

  /** Takes a route from elsewhere; it is kept where it is the newest. */
  public void learn(Route route) {
    routes.put(route);
  }

  /** From the transport: an answer arrived. */
  public void answered(String address, long id, Answer answer) {
    Destination link = link(address);
    link.heard = true;
    link.trouble = null;
    Attempt attempt = link.unanswered.remove(id);
    if (answer instanceof Answer.Routes found) {
      found.routes().forEach(this::learn);
    } else if (answer instanceof Answer.Retry retry) {
      if (retry.route() != null) {
        learn(retry.route());
      }
      if (attempt != null && retry.status() == Status.MOVING && retry.retryAfterMs() == 0) {
        redirect(attempt, link, retry);
        return;
      }
    }
    if (attempt != null) {
      finish(attempt, answer);
    }
  }

  /** From the transport: the connection ended, and whatever is unanswered may have arrived. */
  public void broken(String address) {
    Answer lost = unknown("the connection to " + address + " broke");
    link(address).takeAll().forEach(attempt -> finish(attempt, lost));
  }

  /** From the transport: no connection could be made, so nothing that is unanswered arrived. */
  public void unreachable(String address, String reason) {
    Destination link = link(address);
    suspect(link, address + ": " + reason);
    link.nextPingNanos = scheduler.nanos() + PING_GAP_NANOS;
    Answer.Retry refusal = noNodeReached();
    link.takeAll().forEach(attempt -> redirect(attempt, link, refusal));
  }

  /** Sends on an attempt that did nothing at {@code from}, or else ends it with the refusal. */
  private void redirect(Attempt attempt, Destination from, Answer.Retry refusal) {
    if (attempt.direct) {
      finish(attempt, refusal);
      return;
    }
    Route route = routes.get(attempt.position);
    Route hint = refusal.route();
    // The cache may be newer on paper yet wrong, as after a cluster is made anew.
    if (hint != null && route != null && from.address.equals(route.leader())) {
      route = hint.bounds().contains(attempt.position) ? hint : route;
    }
    long timeoutMs = remainingMs(attempt);
    boolean pointsAtTrouble =
        hint != null
            && hint.leader() != null
            && link(hint.leader()).trouble != null
            && !attempt.visited.isEmpty();
    if (attempt.visited.isEmpty()) {
      attempt.visited = new ArrayList<>(MAX_HOPS + 1);
    }
    attempt.visited.add(from);
    Destination next = aim(route, from);
    if (route != null && attempt.visited.contains(next)) {
      next = unvisitedReplica(route, attempt, next);
    }
    if (next == null || pointsAtTrouble || attempt.visited.size() > MAX_HOPS || timeoutMs <= 0) {
      lookUp(attempt.position);
      finish(attempt, refusal);
    } else {
      send(next, attempt, timeoutMs);
    }
  }

  /** Two former replicas may point at each other for ever, while only the third knows better. */
  private @Nullable Destination unvisitedReplica(
      Route route, Attempt attempt, @Nullable Destination otherwise) {
    for (String address : route.replicas()) {
      Destination replica = link(address);
      if (!attempt.visited.contains(replica) && usable(replica, null)) {
        return replica;
      }
    }
    return otherwise;
  }

  /** The leader, else the replica after {@code avoid}, else any node; never one in trouble. */
  private @Nullable Destination aim(@Nullable Route route, @Nullable Destination avoid) {
    if (route == null) {
      return anyNode(avoid);
    }
    if (route.leader() != null) {
      Destination leader = link(route.leader());
      if (usable(leader, avoid)) {
        return leader;
      }
    }
    Destination replica = oneOf(route.replicas(), avoid);
    return replica != null ? replica : anyNode(avoid);
  }

  private @Nullable Destination anyNode(@Nullable Destination avoid) {
    Destination seed = oneOf(seeds, avoid);
    return seed != null ? seed : oneOf(List.copyOf(links.keySet()), avoid);
  }

  private @Nullable Destination oneOf(List<String> addresses, @Nullable Destination avoid) {
    int count = addresses.size();
    int avoided = avoid == null ? -1 : addresses.indexOf(avoid.address);
    int start = avoided >= 0 || count == 0 ? avoided + 1 : random.nextInt(count);
    for (int i = 0; i < count; i++) {
      Destination link = link(addresses.get((start + i) % count));
      if (usable(link, avoid)) {
        return link;
      }
    }
    return null;
  }

  /** Wanting a node in trouble is what has it pinged, so an idle client sends nothing. */
  private boolean usable(Destination link, @Nullable Destination avoid) {
    if (link.trouble != null) {
      ping(link);
      return false;
    }
    return !link.equals(avoid);
  }

  private void ping(Destination link) {
    long now = scheduler.nanos();
    if (now - link.nextPingNanos >= 0) {
      link.nextPingNanos = now + (link.unanswered.isEmpty() ? 1 : 10) * PING_GAP_NANOS;
      scheduler.after(0, () -> askForRoutes(link, Position.MAX, answer -> {}));
    }
  }

  /** One look-up at a time serves every attempt that lacks a route. */
  private void lookUp(Position position) {
    if (lookingUp) {
      return;
    }
    lookingUp = true;
    askForRoutes(
        anyNode(null),
        position,
        new AttemptListener() {
          private boolean ended;

          @Override
          public void answered(Answer answer) {
            overdue();
          }

          @Override
          public void overdue() {
            if (!ended) {
              ended = true;
              lookedUp(position);
            }
          }
        });
  }

  private void askForRoutes(
      @Nullable Destination link, Position position, AttemptListener listener) {
    long deadline = scheduler.nanos() + LOOKUP_TIMEOUT_NANOS;
    Attempt question =
        new Attempt(new Request.FindRoutes(position), position, deadline, listener, true);
    send(link, question, NANOSECONDS.toMillis(LOOKUP_TIMEOUT_NANOS));
  }

  /** If the look-up failed, attempts go to any node, which serves them or says who does. */
  private void lookedUp(Position asked) {
    lookingUp = false;
    boolean helped = routes.get(asked) != null;
    List<Attempt> waiting = awaitingRoutes;
    awaitingRoutes = new ArrayList<>();
    for (Attempt attempt : waiting) {
      Route route = routes.get(attempt.position);
      long timeoutMs = remainingMs(attempt);
      if (timeoutMs <= 0) {
        finish(attempt, busy("no route was found in time"));
      } else if (route == null && helped) {
        awaitingRoutes.add(attempt);
        lookUp(attempt.position);
      } else {
        send(aim(route, null), attempt, timeoutMs);
      }
    }
  }

  private void send(@Nullable Destination link, Attempt attempt, long timeoutMs) {
    if (link == null) {
      finish(attempt, noNodeReached());
      return;
    }
    link.unanswered.put(++lastId, attempt);
    scheduleSweep();
    transport.send(link.address, lastId, timeoutMs, attempt.request, attempt.position);
  }

  private void finish(Attempt attempt, Answer answer) {
    if (!attempt.direct) {
      inFlight--;
    }
    attempt.listener.answered(answer);
  }

  private void scheduleSweep() {
    if (!sweepScheduled) {
      sweepScheduled = true;
      scheduler.after(SWEEP_NANOS, this::sweep);
    }
  }

  /** One timer for all attempts. Silence is counted in sweeps, so our own pause is not theirs. */
  private void sweep() {
    sweepScheduled = false;
    long now = scheduler.nanos();
    List<Runnable> endings = new ArrayList<>();
    for (Destination link : links.values()) {
      link.silentSweeps = link.heard || link.unanswered.isEmpty() ? 0 : link.silentSweeps + 1;
      link.heard = false;
      if (link.silentSweeps == SWEEPS_BEFORE_PING) {
        link.nextPingNanos = now;
        ping(link);
      } else if (link.silentSweeps == SWEEPS_BEFORE_SILENT) {
        suspect(link, link.address + " does not answer");
      }
      findOverdue(link, now, endings);
      if (!link.unanswered.isEmpty()) {
        scheduleSweep();
      }
    }
    for (Iterator<Attempt> waiting = awaitingRoutes.iterator(); waiting.hasNext(); ) {
      Attempt attempt = waiting.next();
      if (now - attempt.deadlineNanos >= 0) {
        waiting.remove();
        endings.add(() -> finish(attempt, busy("no route was found in time")));
      }
    }
    endings.forEach(Runnable::run);
  }

  private void findOverdue(Destination link, long now, List<Runnable> endings) {
    for (Iterator<Attempt> attempts = link.unanswered.values().iterator(); attempts.hasNext(); ) {
      Attempt attempt = attempts.next();
      long lateNanos = now - attempt.deadlineNanos;
      if (lateNanos >= MILLISECONDS.toNanos(LATE_ANSWER_MS)) {
        attempts.remove();
        endings.add(() -> finish(attempt, unknown(link.address + " did not answer")));
      } else if (!attempt.overdue && (lateNanos >= 0 || link.trouble != null)) {
        endings.add(attempt::markOverdue);
      }
    }
  }

  private void suspect(Destination link, String trouble) {
    link.trouble = trouble;
    lastTrouble = trouble;
  }

  private Destination link(String address) {
    Destination link = links.get(address);
    if (link == null) {
      link = new Destination(address, scheduler.nanos());
      links.put(address, link);
    }
    return link;
  }

  private long remainingMs(Attempt attempt) {
    return NANOSECONDS.toMillis(attempt.deadlineNanos - scheduler.nanos() + 999_999);
  }

  private Answer.Retry noNodeReached() {
    return busy("no node could be reached (" + lastTrouble + ")");
  }

  static Answer.Retry busy(String cause) {
    String message = Answer.Retry.nothingCharged("busy: " + cause);
    return new Answer.Retry(Status.BUSY, message, BUSY_RETRY_MS, null);
  }

  static Answer.Retry unknown(String cause) {
    String message = "the outcome is unknown: " + cause + "; resend the same key";
    return new Answer.Retry(Status.UNKNOWN, message, 0, null);
  }
}
