package io.tallyhall.cluster.health;

import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Measures what the network adds to a commit under this node: the round trip in which it hears from
 * a majority of a range's voters. The probes share a connection with Raft's messages, and bring
 * back each peer's own figure.
 */
final class LatencyProbes {
  /** A node's {@link SlowNodeDetector} figures. The latency is negative until it has one. */
  record NodeLatency(double latencyMillis, boolean slow, double lostShare) {
    static final NodeLatency UNKNOWN = new NodeLatency(-1, false, 0);
  }

  /** {@code needed} asks the receiver to measure too, so that the sender can compare. */
  private record Probe(boolean needed) {}

  private static final RpcMethod<Probe, NodeLatency> PROBE =
      new RpcMethod<>("latency", Probe.class, NodeLatency.class, true);

  private static final long GAP_MILLIS = 70;
  private static final long TIMEOUT_MILLIS = 4_000;
  private static final long WANTED_MILLIS = 2_000;

  /** It takes the voters of its first ranges, until it has this many peers. */
  private static final int PEERS = 4;

  private static final int RANGES = 32;

  private static final class Target {
    boolean waiting;
    boolean timedOut;
    long sentNanos;
    long slowestNanos;
    NodeLatency latency = NodeLatency.UNKNOWN;
  }

  private final Clock clock;
  private final Timers timers;
  private final long self;
  private final RpcEndpoint rpc;
  private final LocalReplicas replicas;
  private final Map<Long, Target> targets = new LinkedHashMap<>();

  /** For each range that is measured, its other voters. */
  private final List<List<Target>> followers = new ArrayList<>();

  private NodeLatency own = NodeLatency.UNKNOWN;
  private boolean needed;
  private boolean running;
  private long wantedUntilMillis = Long.MIN_VALUE;

  LatencyProbes(Clock clock, Timers timers, long self, RpcEndpoint rpc, LocalReplicas replicas) {
    this.clock = clock;
    this.timers = timers;
    this.self = self;
    this.rpc = rpc;
    this.replicas = replicas;
    rpc.serve(
        PROBE,
        probe -> {
          if (probe.needed()) {
            wantedUntilMillis = timers.nowMillis() + WANTED_MILLIS;
          }
          return own;
        });
  }

  /** Probes from now on if this node or a peer needs its figure, and returns whether it does. */
  boolean aim(boolean neededHere) {
    needed = neededHere;
    if (!needed && timers.nowMillis() >= wantedUntilMillis) {
      followers.clear();
      targets.clear();
    } else if (replicas.hasRanges()) {
      // A node that has lost its replicas for being slow goes on with the peers that it had.
      chooseTargets();
    }
    if (!running) {
      probeAll();
    }
    return !targets.isEmpty();
  }

  private void chooseTargets() {
    followers.clear();
    Set<Long> peers = new LinkedHashSet<>();
    for (ReplicaView view : replicas.all().stream().limit(RANGES).toList()) {
      List<Long> others = view.voters().stream().filter(voter -> voter != self).toList();
      if (view.group() != Groups.DIRECTORY && peers.size() < PEERS && peers.addAll(others)) {
        followers.add(
            others.stream().map(id -> targets.computeIfAbsent(id, _ -> new Target())).toList());
      }
    }
    targets.keySet().retainAll(peers);
  }

  void publish(NodeLatency latency) {
    own = latency;
  }

  /** Such waits say only that the node was cut off, and must not count once it is back. */
  boolean hearsNobody() {
    return targets.values().stream().allMatch(target -> target.timedOut);
  }

  List<NodeLatency> peerLatencies() {
    return targets.values().stream()
        .map(target -> target.latency)
        .filter(latency -> latency.latencyMillis() >= 0)
        .toList();
  }

  /** Ends an interval. The quickest range counts, since another's followers may be at fault. */
  double takeQuorumMillis() {
    double quickest = followers.stream().mapToDouble(this::quorumMillis).min().orElse(0);
    targets.values().forEach(target -> target.slowestNanos = 0);
    return quickest;
  }

  private double quorumMillis(List<Target> others) {
    double[] roundTrips = others.stream().mapToDouble(this::slowestMillis).sorted().toArray();
    return roundTrips[(roundTrips.length - 1) / 2];
  }

  private double slowestMillis(Target target) {
    return Math.max(target.slowestNanos, target.waiting ? clock.nanos() - target.sentNanos : 0)
        / 1e6;
  }

  private void probeAll() {
    running = !targets.isEmpty();
    if (running) {
      targets.forEach(this::probe);
      timers.after(GAP_MILLIS - Math.floorMod(timers.nowMillis(), GAP_MILLIS), this::probeAll);
    }
  }

  private void probe(long node, Target target) {
    if (target.waiting) {
      return;
    }
    target.waiting = true;
    target.sentNanos = clock.nanos();
    rpc.call(
        node,
        PROBE,
        new Probe(needed),
        TIMEOUT_MILLIS,
        latency -> {
          target.waiting = false;
          target.timedOut = latency == null;
          target.slowestNanos = Math.max(target.slowestNanos, clock.nanos() - target.sentNanos);
          target.latency = latency == null ? NodeLatency.UNKNOWN : latency;
        });
  }
}
