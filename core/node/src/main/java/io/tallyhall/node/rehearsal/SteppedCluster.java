package io.tallyhall.node.rehearsal;

import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.net.Member;
import io.tallyhall.node.Node;
import io.tallyhall.node.NodeSettings;
import io.tallyhall.node.Tuning;
import io.tallyhall.platform.AlertReceiver;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Timers;
import io.tallyhall.platform.Zones;
import io.tallyhall.platform.inmemory.ManualClock;
import io.tallyhall.platform.inmemory.ManualWorkers;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Whole nodes on one thread and one clock. What is sent in one step arrives in the next. */
public final class SteppedCluster {
  private record Running(Node node, ManualWorkers workers) {}

  private final ManualClock clock = new ManualClock();
  private final Map<String, Running> running = new TreeMap<>();
  private final Queue<Runnable> inTransit = new ArrayDeque<>();
  private final List<String> founders;
  private final Tuning tuning;
  private final Zones zones;
  private Consumer<byte[]> frameListener = _ -> {};
  private AlertReceiver alerts = AlertReceiver.NONE;

  /** Nothing runs yet. A node's name is also its address. */
  public SteppedCluster(List<String> founders, Tuning tuning, Zones zones) {
    this.founders = founders;
    this.tuning = tuning;
    this.zones = zones;
  }

  public ManualClock clock() {
    return clock;
  }

  public void onFrame(Consumer<byte[]> listener) {
    frameListener = listener;
  }

  public void sendAlertsTo(AlertReceiver receiver) {
    alerts = receiver;
  }

  public void start(String name, Disk disk, RandomGenerator random) throws IOException {
    var settings =
        new NodeSettings(
            name,
            name,
            name,
            name,
            Member.UNNAMED_ZONE,
            name,
            founders,
            founders.size(),
            3,
            NodeSettings.MIN_RETENTION_MS,
            true);
    var workers = new ManualWorkers();
    var environment =
        new Environment(
                clock, new Timers(clock), random, (to, _, frame) -> send(to, frame), disk, workers)
            .withAlerts((alert, taken) -> alerts.send(alert, taken));
    running.put(
        name, new Running(Node.open(settings, environment.withZones(zones), tuning), workers));
  }

  /** Drops the node with its timers and unfinished jobs. */
  public void kill(String name) {
    running.remove(name);
  }

  public boolean isRunning(String name) {
    return running.containsKey(name);
  }

  public Node node(String name) {
    return requireNonNull(running.get(name)).node();
  }

  /** Those that are running, in order of name. */
  public List<Node> nodes() {
    return running.values().stream().map(Running::node).toList();
  }

  public boolean isReady() {
    return nodes().stream().allMatch(Node::isReady);
  }

  public void inNextStep(Runnable arrival) {
    inTransit.add(arrival);
  }

  public void step(long millis) {
    clock.advanceMillis(millis);
    for (int due = inTransit.size(); due > 0; due--) {
      inTransit.remove().run();
    }
    for (Running each : running.values()) {
      each.workers().runAll();
      each.node().turn();
    }
  }

  private void send(String to, byte[] frame) {
    frameListener.accept(frame);
    inNextStep(
        () -> {
          if (isRunning(to)) {
            node(to).receive(frame);
          }
        });
  }
}
