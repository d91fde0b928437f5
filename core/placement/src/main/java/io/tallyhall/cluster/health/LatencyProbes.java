package io.tallyhall.cluster.health;

import io.tallyhall.cluster.load.ResourceMeter;
import io.tallyhall.cluster.load.SlowResource;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.platform.Clock;
import io.tallyhall.platform.Timers;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Measures this node's latency: round trips to a few peers, how late its timers run, and its log's
 * syncs. The probes share a connection with Raft's messages, and bring back each peer's own figure.
 */
final class LatencyProbes {
  /** The worst latency within one interval, and where it arose. */
  record Sample(double millis, SlowResource resource) {}

  /** A node's {@link SlowNodeDetector} figure, which is negative until it has one. */
  record NodeLatency(double latencyMillis, boolean slow) {
    static final NodeLatency UNKNOWN = new NodeLatency(-1, false);
  }

  /** {@code needed} asks the receiver to measure too, so that the sender can compare. */
  private record Probe(boolean needed) {}

  private static final RpcMethod<Probe, NodeLatency> PROBE =
      new RpcMethod<>("latency", Probe.class, NodeLatency.class, true);

  /** No divisor of the 100 ms over which Linux throttles a container. */
  private static final long GAP_MILLIS = 70;

  private static final long TIMEOUT_MILLIS = 4_000;
  private static final long WANTED_MILLIS = 2_000;

  private static final class Target {
    boolean waiting;
    long sentNanos;
    long slowestNanos;
    @Nullable NodeLatency latency;
  }

  private final Clock clock;
  private final Timers timers;
  private final RpcEndpoint rpc;
  private final ResourceMeter resources;
  private final Map<Long, Target> targets = new LinkedHashMap<>();
  private NodeLatency own = NodeLatency.UNKNOWN;
  private boolean needed;
  private boolean running;
  private long wantedUntilMillis = Long.MIN_VALUE;
  private long latestTimerNanos;

  LatencyProbes(Clock clock, Timers timers, RpcEndpoint rpc, ResourceMeter resources) {
    this.clock = clock;
    this.timers = timers;
    this.rpc = rpc;
    this.resources = resources;
    rpc.serve(
        PROBE,
        probe -> {
          if (probe.needed()) {
            wantedUntilMillis = timers.nowMillis() + WANTED_MILLIS;
          }
          return own;
        });
  }

  boolean isWantedByAPeer() {
    return timers.nowMillis() < wantedUntilMillis;
  }

  /** Probes these nodes from now on; with none, it stops. */
  void aimAt(List<Long> nodes, boolean neededHere) {
    needed = neededHere;
    targets.keySet().retainAll(nodes);
    nodes.forEach(node -> targets.computeIfAbsent(node, _ -> new Target()));
    if (!running) {
      probeAll();
    }
  }

  void publish(NodeLatency latency) {
    own = latency;
  }

  List<NodeLatency> peerLatencies() {
    return targets.values().stream()
        .map(target -> target.latency)
        .filter(Objects::nonNull)
        .filter(latency -> latency.latencyMillis() >= 0)
        .toList();
  }

  /**
   * Ends an interval. The lower median over the peers leaves out a peer that is slow itself. Peers
   * that seem gone do not count, since the loss of a zone can take most of them at once.
   */
  Sample takeSample(LongPredicate seemsGone) {
    double[] roundTrips =
        targets.entrySet().stream()
            .filter(target -> !seemsGone.test(target.getKey()))
            .mapToDouble(target -> slowestMillis(target.getValue()))
            .sorted()
            .toArray();
    targets.values().forEach(target -> target.slowestNanos = 0);
    double network = roundTrips.length == 0 ? 0 : roundTrips[(roundTrips.length - 1) / 2];
    double disk = resources.takeSlowestSyncMillis();
    double cpu = latestTimerNanos / 1e6;
    latestTimerNanos = 0;
    double worst = Math.max(cpu, Math.max(network, disk));
    // Waiting for a core lengthens the other two as well, a few times over.
    return new Sample(
        worst,
        3 * cpu >= worst
            ? SlowResource.CPU
            : disk > network ? SlowResource.DISK : SlowResource.NETWORK);
  }

  private double slowestMillis(Target target) {
    return Math.max(target.slowestNanos, target.waiting ? clock.nanos() - target.sentNanos : 0)
        / 1e6;
  }

  private void probeAll() {
    running = !targets.isEmpty();
    if (running) {
      targets.forEach(this::probe);
      // On a fixed beat, or the timer would fall in step with the moments when this thread runs.
      long delayMillis = GAP_MILLIS - Math.floorMod(timers.nowMillis(), GAP_MILLIS);
      long dueNanos = clock.nanos() + delayMillis * 1_000_000;
      timers.after(
          delayMillis,
          () -> {
            latestTimerNanos = Math.max(latestTimerNanos, clock.nanos() - dueNanos);
            probeAll();
          });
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
          target.slowestNanos = Math.max(target.slowestNanos, clock.nanos() - target.sentNanos);
          target.latency = latency;
        });
  }
}
