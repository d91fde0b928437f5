package io.tallyhall.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tallyhall.api.Answer;
import io.tallyhall.api.Route;
import io.tallyhall.api.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The nodes that a router knows: which of them seem alive, and which one to try for a route. */
final class Destinations {
  /** A quiet node is pinged; only one that ignores the ping too is taken for gone. */
  private static final int SWEEPS_BEFORE_PING = 6;

  private static final int SWEEPS_BEFORE_SILENT = 20;
  private static final int SWEEPS_BEFORE_REPLACED = 4;

  private static final long PING_GAP_NANOS = MILLISECONDS.toNanos(50);

  /** Spreads the handshakes of many clients that are told of a node at once. */
  private static final long CONNECT_SPREAD_NANOS = MILLISECONDS.toNanos(400);

  /** Less than the time after which an unused connection is closed. */
  private static final long CONNECT_AHEAD_GAP_NANOS = MILLISECONDS.toNanos(10_000);

  /** A ping that takes longer may owe that to a pause, or to its connection's handshake. */
  private static final long MAX_ROUND_TRIP_MS = 3_500;

  private static final long SLOW_ROUND_TRIP_MS = 500;
  private static final long CUT_OFF_NANOS = MILLISECONDS.toNanos(1_000);

  /** Rare enough to add little to a node that is overloaded. */
  private static final long BUSY_PING_GAP_NANOS = MILLISECONDS.toNanos(1_000);

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final List<String> seeds;
  private final Consumer<Destination> sendPing;
  private final Map<String, Destination> byAddress = new LinkedHashMap<>();
  private final Map<String, Long> slowRoundTripsMs = new HashMap<>();
  private String lastTrouble = "";

  Destinations(
      Scheduler scheduler,
      RandomGenerator random,
      List<String> seeds,
      Consumer<Destination> sendPing) {
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("at least one node address is needed");
    }
    this.scheduler = scheduler;
    this.random = random;
    this.seeds = List.copyOf(seeds);
    this.sendPing = sendPing;
  }

  Destination at(String address) {
    Destination node = byAddress.get(address);
    if (node == null) {
      node = new Destination(address, scheduler.nanos());
      byAddress.put(address, node);
    }
    return node;
  }

  List<Destination> all() {
    return List.copyOf(byAddress.values());
  }

  String lastTrouble() {
    return lastTrouble;
  }

  /** The leader, else the replica after {@code avoid}, else any node; never one in trouble. */
  @Nullable Destination aim(@Nullable Route route, @Nullable Destination avoid) {
    if (route == null) {
      return any(avoid);
    }
    if (route.leader() != null) {
      Destination leader = at(route.leader());
      if (usable(leader, avoid)) {
        return leader;
      }
    }
    Destination replica = oneOf(route.replicas(), avoid);
    return replica != null ? replica : any(avoid);
  }

  /**
   * The replicas to poll, the promptest first and else the leader last; none if they are too few.
   */
  List<Destination> toPoll(Route route, Predicate<String> takesPolls) {
    connectAhead(route);
    List<Destination> ready = new ArrayList<>();
    for (String address : route.replicas()) {
      Destination node = at(address);
      if (takesPolls.test(address) && usable(node, null) && node.window.hasRoomForAPoll()) {
        ready.add(node);
      }
    }
    ready.sort(
        Comparator.comparingInt((Destination node) -> node.window.pollLag())
            .thenComparing(node -> node.address.equals(route.leader())));
    // A route's replicas may include a learner.
    return 2 * ready.size() >= route.replicas().size() ? ready : List.of();
  }

  /** Two former replicas may point at each other for ever, while only the third knows better. */
  @Nullable Destination unvisitedReplica(Route route, List<Destination> visited) {
    for (String address : route.replicas()) {
      Destination replica = at(address);
      if (!visited.contains(replica) && usable(replica, null)) {
        return replica;
      }
    }
    return null;
  }

  /** Pings the replicas, so that no call waits for a handshake when one of them comes to lead. */
  void connectAhead(Route route) {
    long now = scheduler.nanos();
    for (String address : route.replicas()) {
      Destination node = at(address);
      if (now - node.nextConnectAheadNanos >= 0) {
        node.nextConnectAheadNanos = now + CONNECT_AHEAD_GAP_NANOS;
        scheduler.after(random.nextLong(CONNECT_SPREAD_NANOS), () -> ping(node));
      }
    }
  }

  void pingAnswered(Destination node, long afterMs) {
    if (afterMs < SLOW_ROUND_TRIP_MS) {
      slowRoundTripsMs.remove(node.address);
    } else {
      slowRoundTripsMs.put(node.address, Math.min(afterMs, MAX_ROUND_TRIP_MS));
    }
  }

  /** A node that says only {@code busy} gives no route, and may have lost its ranges long ago. */
  void answered(Destination node, Answer answer, boolean toAPing) {
    if (answer.status() != Status.BUSY) {
      node.isBusy = node.refusesAll = false;
      return;
    }
    long now = scheduler.nanos();
    node.refusesAll |= toAPing;
    if (!node.isBusy) {
      node.isBusy = true;
      node.busySinceNanos = now;
    } else if (now - node.busySinceNanos >= BUSY_PING_GAP_NANOS) {
      node.busySinceNanos = now;
      ping(node);
    }
  }

  /**
   * Whether it refuses all, or has been in trouble for longer than its followers take to notice a
   * dead leader.
   */
  boolean isCutOff(String address) {
    Destination node = at(address);
    return node.refusesAll
        || (node.trouble != null && scheduler.nanos() - node.troubleSinceNanos >= CUT_OFF_NANOS);
  }

  boolean anyIsSlow() {
    return !slowRoundTripsMs.isEmpty();
  }

  /** 0 unless the node is slow. A slow one is measured again, so that its recovery shows. */
  long slowRoundTripMs(String address) {
    long roundTripMs = slowRoundTripsMs.getOrDefault(address, 0L);
    if (roundTripMs > 0) {
      ping(at(address));
    }
    return roundTripMs;
  }

  void unreachable(Destination node, String reason) {
    suspect(node, node.address + ": " + reason);
    // The longer it is away, the less often its many callers dial it.
    long awayNanos = scheduler.nanos() - node.troubleSinceNanos;
    node.nextPingNanos =
        scheduler.nanos() + Math.max(PING_GAP_NANOS, Math.min(awayNanos / 8, 4 * PING_GAP_NANOS));
  }

  /** A quiet leader that has been replaced was silent to its followers too. */
  void routeChanged(@Nullable Route former, Route route) {
    // Any of them can give routes when the seeds are gone.
    route.replicas().forEach(this::at);
    String leader = former == null ? null : former.leader();
    Destination node = leader == null ? null : byAddress.get(leader);
    if (node != null
        && route.leader() != null
        && !route.leader().equals(leader)
        && !node.heard
        && node.silentSweeps >= SWEEPS_BEFORE_REPLACED) {
      suspect(node, node.address + " does not answer");
    }
  }

  /** Once in each sweep. Silence is counted in sweeps, so that our own pause is not theirs. */
  void checkSilence(Destination node, long nowNanos) {
    node.silentSweeps = node.heard || !node.window.owesAnswers() ? 0 : node.silentSweeps + 1;
    node.heard = false;
    if (node.silentSweeps == SWEEPS_BEFORE_PING) {
      node.nextPingNanos = nowNanos;
      ping(node);
    } else if (node.silentSweeps == SWEEPS_BEFORE_SILENT) {
      suspect(node, node.address + " does not answer");
    }
  }

  private @Nullable Destination any(@Nullable Destination avoid) {
    Destination seed = oneOf(seeds, avoid);
    Destination node = seed != null ? seed : oneOf(List.copyOf(byAddress.keySet()), avoid);
    return node != null ? node : anyThatRefusesAll(avoid);
  }

  /** Its refusal tells the caller why, and how long to wait. */
  private @Nullable Destination anyThatRefusesAll(@Nullable Destination avoid) {
    return byAddress.values().stream()
        .filter(node -> node.refusesAll && node.trouble == null && !node.equals(avoid))
        .findFirst()
        .orElse(null);
  }

  private @Nullable Destination oneOf(List<String> addresses, @Nullable Destination avoid) {
    int count = addresses.size();
    int avoided = avoid == null ? -1 : addresses.indexOf(avoid.address);
    int start = avoided >= 0 || count == 0 ? avoided + 1 : random.nextInt(count);
    for (int i = 0; i < count; i++) {
      Destination node = at(addresses.get((start + i) % count));
      if (usable(node, avoid)) {
        return node;
      }
    }
    return null;
  }

  /** A node in trouble is pinged only when it is wanted, so an idle client sends nothing. */
  private boolean usable(Destination node, @Nullable Destination avoid) {
    if (node.trouble != null || node.refusesAll) {
      ping(node);
      return false;
    }
    return !node.equals(avoid);
  }

  private void ping(Destination node) {
    long now = scheduler.nanos();
    if (now - node.nextPingNanos >= 0) {
      node.nextPingNanos = now + (node.window.owesAnswers() ? 10 : 1) * PING_GAP_NANOS;
      scheduler.after(0, () -> sendPing.accept(node));
    }
  }

  private void suspect(Destination node, String trouble) {
    node.troubleSinceNanos = node.trouble == null ? scheduler.nanos() : node.troubleSinceNanos;
    node.trouble = trouble;
    lastTrouble = trouble;
  }
}
