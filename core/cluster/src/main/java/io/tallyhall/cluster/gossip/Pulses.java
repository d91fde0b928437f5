package io.tallyhall.cluster.gossip;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.LoadMeter;
import io.tallyhall.cluster.load.Neighbourhood;
import io.tallyhall.cluster.load.RangeLoad;
import io.tallyhall.cluster.net.Method;
import io.tallyhall.cluster.routes.Descriptor;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.platform.Environment;
import io.tallyhall.replication.ReplicaHost;
import io.tallyhall.replication.StateMemory;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * A question and reply with each companion once a second, carrying time of day, load, memory and
 * the settings' version. This is all that the clock and leader balancing need, directory or not.
 */
public final class Pulses {
  /** {@code led} lists the sender's ranges that the receiver has a replica of. */
  private record Pulse(
      long wallMillis,
      boolean clockTrusted,
      long latestStampMillis,
      Load load,
      StateMemory.Use memory,
      List<RangeLoad> led,
      long settingsVersion) {}

  private static final Method<Pulse, Pulse> PULSE = new Method<>("pulse", Pulse.class, Pulse.class);
  private static final long TIMEOUT_MILLIS = 900;
  private static final int SPARE_WITNESSES = 4;
  private static final long SPARE_PATIENCE_MILLIS = 30_000;

  private final Environment environment;
  private final Wiring node;
  private final LoadMeter meter;
  private final StateMemory memory;
  private final Neighbourhood neighbourhood;
  private final Set<Long> spares = new TreeSet<>();

  public Pulses(Wiring node, LoadMeter meter, StateMemory memory, Neighbourhood neighbourhood) {
    this.environment = node.environment();
    this.node = node;
    this.meter = meter;
    this.memory = memory;
    this.neighbourhood = neighbourhood;
    node.calls()
        .serve(
            PULSE,
            (caller, pulse, reply) -> {
              hear(caller.id(), pulse);
              reply.accept(pulseFor(caller.id()));
            });
  }

  public void sendAll() {
    Set<Long> witnesses = witnesses();
    node.clock().tally(witnesses);
    if (node.replicas().companions().size() < 2
        && neighbourhood.overview().members() == 0
        && !node.directory().relays().isEmpty()) {
      // Its first bulletin will name witnesses. Every joiner asking the directory would swamp it.
      return;
    }
    long asked = node.nowMillis();
    for (long witness : witnesses) {
      node.calls()
          .call(
              witness,
              PULSE,
              pulseFor(witness),
              TIMEOUT_MILLIS,
              pulse -> {
                if (pulse != null) {
                  hear(witness, pulse);
                  node.clock().sample(witness, pulse.wallMillis(), pulse.clockTrusted(), asked);
                  if (!node.clock().isKnown()) {
                    node.clock().tally(witnesses());
                  }
                }
              });
    }
  }

  /** The companions, or for a node with too few to outvote it, any others that it knows of. */
  private Set<Long> witnesses() {
    Set<Long> witnesses = new TreeSet<>(node.replicas().companions());
    if (witnesses.size() >= 2) {
      spares.clear();
      return witnesses;
    }
    spares.removeIf(
        spare ->
            !node.book().isReachable(spare)
                && node.book().silenceMillis(spare) > SPARE_PATIENCE_MILLIS);
    neighbourhood.all().keySet().stream()
        .filter(neighbour -> !spares.contains(neighbour))
        .limit(SPARE_WITNESSES - spares.size())
        .toList()
        .forEach(spares::add);
    witnesses.addAll(spares);
    Descriptor directory = node.routes().get(ReplicaHost.DIRECTORY);
    if (witnesses.size() < 2 && directory != null) {
      witnesses.addAll(directory.voters());
      witnesses.remove(node.self());
    }
    return witnesses;
  }

  private Pulse pulseFor(long receiver) {
    List<RangeLoad> shared =
        node.replicas().led().stream()
            .filter(range -> range.nodes().contains(receiver))
            .map(range -> new RangeLoad(range.group(), Math.rint(meter.rate(range.group())), 0))
            .toList();
    return new Pulse(
        environment.clock().wallMillis(),
        node.clock().trustsOwnClock(),
        node.clock().latestStampMillis(),
        meter.expected(),
        memory.use(),
        shared,
        node.settings().current().version());
  }

  private void hear(long from, Pulse pulse) {
    neighbourhood.hear(from, pulse.load());
    memory.hear(from, pulse.memory());
    meter.hear(pulse.led());
    node.clock().hearStamp(pulse.latestStampMillis());
    node.settings().hear(pulse.settingsVersion(), from);
  }
}
