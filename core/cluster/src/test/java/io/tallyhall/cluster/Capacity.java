package io.tallyhall.cluster;

import io.tallyhall.api.Bounds;
import io.tallyhall.replication.ReplicaView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * A test node's two threads as queues of fluid, at the prices measured on servers of four cores
 * (journal/capacity.md). Work is in seconds of a usual machine's thread, for each second.
 */
final class Capacity {
  static final double HANDOVER_SECONDS = 0.04;

  private static final double IO_BASE = 0.10;
  private static final double IO_FRAME = 17e-6;
  private static final double IO_CALL = 0.9e-6;
  private static final double IO_HANDSHAKE = 0.3e-3;
  private static final double DECISION_BASE = 0.16;
  private static final double DECISION_PEER = 0.012;
  private static final double DECISION_GROUP = 0.003;
  private static final double DECISION_LED_CALL = 0.5e-6;
  private static final double DECISION_APPLIED_CALL = 0.5e-6;
  private static final double DECISION_COPY = 0.04;

  /** A thread waits for a core for 0.7 of the time that it runs. */
  private static final double WITH_WAITS_FOR_A_CORE = 1.7;

  /** A thread that is short of time takes turns up to this many times as long, and so fewer. */
  private static final double LONGEST_TURNS = 2;

  private static final double MOST_FRAMES_OF_A_CALLER = 65;
  private static final double SEND_NANOS = 15_000;
  private static final double SAMPLE_NOISE = 0.3;
  private static final double CONNECTING_SECONDS = 0.2;
  private static final double DRIFT = 0.08;
  private static final double DRIFT_SECONDS = 10;

  /** How many times as long as a usual machine it takes for the same work. */
  double slowness = 1;

  /** The share of its time that its host takes. */
  double stolen;

  private final TestNode node;
  private final FakeDemand demand;
  private final RandomGenerator random;
  private final Set<FakeDemand.Callers> connected = new HashSet<>();
  private final Set<Long> takenOver = new HashSet<>();
  private Set<Long> led = Set.of();
  private double handshakesDue;
  private double drift;
  private double fullness;
  private double demanded;
  private double backlogSeconds;

  Capacity(TestNode node, FakeDemand demand, RandomGenerator random) {
    this.node = node;
    this.demand = demand;
    this.random = random;
  }

  void pass(double seconds) {
    drift +=
        -drift * seconds / DRIFT_SECONDS
            + DRIFT * Math.sqrt(2 * seconds / DRIFT_SECONDS) * random.nextGaussian();
    Map<FakeDemand.Callers, Double> calls = new HashMap<>();
    Set<Long> nowLed = new HashSet<>();
    double turns = DECISION_BASE + DECISION_PEER * node.cluster.replicas().peers().size();
    double decision = 0;

    double handedOverCalls = 0;
    takenOver.clear();
    for (ReplicaView view : node.cluster.replicas().all()) {
      Bounds bounds = view.bounds();
      decision += bounds == null || isSending(view) ? DECISION_COPY : 0;
      double rate = bounds == null || view.group() == 0 ? 0 : demand.rate(bounds);
      if (rate > 0) {
        FakeDemand.Callers callers = demand.callers(bounds);
        handshakesDue += connected.add(callers) ? callers.count() : 0;
        turns += DECISION_GROUP;
        decision += rate * DECISION_APPLIED_CALL;
        if (view.serving()) {
          decision += rate * DECISION_LED_CALL;
          calls.merge(callers, rate, Double::sum);
          nowLed.add(view.group());
          if (view.term() > 1 && !led.contains(view.group())) {
            takenOver.add(view.group());
            handedOverCalls += rate * HANDOVER_SECONDS;
          }
        }
      }
    }
    led = nowLed;

    double frames = 0;
    double allCalls = 0;
    for (Map.Entry<FakeDemand.Callers, Double> from : calls.entrySet()) {
      frames += Math.min(from.getValue(), from.getKey().count() * MOST_FRAMES_OF_A_CALLER);
      allCalls += from.getValue();
    }
    double price = slowness * Math.exp(drift);
    double io = frames * IO_FRAME + allCalls * IO_CALL;
    double stretch = price * WITH_WAITS_FOR_A_CORE / (1 - stolen);
    fullness = Math.max(IO_BASE + io, turns + decision) * stretch;
    demanded = Math.max(IO_BASE / LONGEST_TURNS + io, turns / LONGEST_TURNS + decision) * stretch;
    double handshakes = handshakesDue * Math.min(1, seconds / CONNECTING_SECONDS);
    handshakesDue -= handshakes;
    double burst = handshakes * IO_HANDSHAKE + handedOverCalls * 2 * IO_CALL;
    backlogSeconds = Math.max(0, backlogSeconds + (demanded - 1) * seconds + burst * stretch);
    showTheNode(seconds, frames, price);
  }

  private static boolean isSending(ReplicaView view) {
    return view.serving() && !view.learners().isEmpty();
  }

  private void showTheNode(double seconds, double frames, double price) {
    node.ranges.overloaded = backlogSeconds > 0.075;
    node.ranges.surge = Math.min(1, 1 / demanded);
    node.turnDelayNanos = (long) (Math.min(backlogSeconds, 0.02) * 1e9 * Math.min(1, stolen * 4));
    int sends = (int) (frames * seconds);
    double noise = Math.exp(SAMPLE_NOISE * random.nextGaussian());
    node.cluster.resources().sent(sends, (long) (sends * SEND_NANOS * price * noise));
    long sleptNanos = (long) (seconds * 1e9);
    node.cluster.resources().slept(sleptNanos, (long) (sleptNanos * Math.min(0.9, stolen * noise)));
  }

  boolean hasJustTakenOver(long group) {
    return takenOver.contains(group);
  }

  double handoverMillis() {
    return waitMillis() + 1_000 * HANDOVER_SECONDS;
  }

  /** Near the p99 of a call that this node leads, with the network's own tail. */
  double waitMillis() {
    return 30 + 12 / (1 - Math.min(fullness, 0.85)) + 100 * stolen + 1_000 * backlogSeconds;
  }

  double backlogMillis() {
    return 1_000 * backlogSeconds;
  }
}
