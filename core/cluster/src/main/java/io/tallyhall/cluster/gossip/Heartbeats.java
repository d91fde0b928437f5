package io.tallyhall.cluster.gossip;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.load.RangeLoad;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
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
public final class Heartbeats {
  /** {@code led} lists the sender's ranges that the receiver has a replica of. */
  private record Heartbeat(
      long wallMillis,
      boolean clockTrusted,
      long latestStampMillis,
      Load load,
      StateMemory.Use memory,
      List<RangeLoad> led,
      long settingsVersion) {}

  private static final RpcMethod<Heartbeat, Heartbeat> HEARTBEAT =
      new RpcMethod<>("pulse", Heartbeat.class, Heartbeat.class);
  private static final long TIMEOUT_MILLIS = 900;
  private static final int SPARE_WITNESSES = 4;
  private static final long SPARE_PATIENCE_MILLIS = 30_000;

  private final Environment environment;
  private final Wiring node;
  private final NodeLoadMeter meter;
  private final StateMemory memory;
  private final PeerLoads peerLoads;
  private final Set<Long> spares = new TreeSet<>();

  public Heartbeats(Wiring node, NodeLoadMeter meter, StateMemory memory, PeerLoads peerLoads) {
    this.environment = node.environment();
    this.node = node;
    this.meter = meter;
    this.memory = memory;
    this.peerLoads = peerLoads;
    node.calls()
        .serve(
            HEARTBEAT,
            (caller, heartbeat, reply) -> {
              hear(caller.id(), heartbeat);
              reply.accept(heartbeatFor(caller.id()));
            });
  }

  public void sendAll() {
    Set<Long> witnesses = witnesses();
    node.clock().tally(witnesses);
    if (node.replicas().peers().size() < 2
        && peerLoads.overview().members() == 0
        && !node.directory().relays().isEmpty()) {
      // Its first bulletin will name witnesses. Every joiner asking the directory would swamp it.
      return;
    }
    long asked = node.nowMillis();
    for (long witness : witnesses) {
      node.calls()
          .call(
              witness,
              HEARTBEAT,
              heartbeatFor(witness),
              TIMEOUT_MILLIS,
              heartbeat -> {
                if (heartbeat != null) {
                  hear(witness, heartbeat);
                  node.clock()
                      .sample(witness, heartbeat.wallMillis(), heartbeat.clockTrusted(), asked);
                  if (!node.clock().isKnown()) {
                    node.clock().tally(witnesses());
                  }
                }
              });
    }
  }

  /** The companions, or for a node with too few to outvote it, any others that it knows of. */
  private Set<Long> witnesses() {
    Set<Long> witnesses = new TreeSet<>(node.replicas().peers());
    if (witnesses.size() >= 2) {
      spares.clear();
      return witnesses;
    }
    spares.removeIf(
        spare ->
            !node.book().isReachable(spare)
                && node.book().silenceMillis(spare) > SPARE_PATIENCE_MILLIS);
    peerLoads.all().keySet().stream()
        .filter(neighbour -> !spares.contains(neighbour))
        .limit(SPARE_WITNESSES - spares.size())
        .toList()
        .forEach(spares::add);
    witnesses.addAll(spares);
    RangeDescriptor directory = node.routes().get(ReplicaHost.DIRECTORY);
    if (witnesses.size() < 2 && directory != null) {
      witnesses.addAll(directory.voters());
      witnesses.remove(node.self());
    }
    return witnesses;
  }

  private Heartbeat heartbeatFor(long receiver) {
    List<RangeLoad> shared =
        node.replicas().led().stream()
            .filter(range -> range.nodes().contains(receiver))
            .map(range -> new RangeLoad(range.group(), Math.rint(meter.rate(range.group())), 0))
            .toList();
    return new Heartbeat(
        environment.clock().wallMillis(),
        node.clock().trustsOwnClock(),
        node.clock().latestStampMillis(),
        meter.expected(),
        memory.use(),
        shared,
        node.settings().current().version());
  }

  private void hear(long from, Heartbeat heartbeat) {
    peerLoads.hear(from, heartbeat.load());
    memory.hear(from, heartbeat.memory());
    meter.hear(heartbeat.led());
    node.clock().hearStamp(heartbeat.latestStampMillis());
    node.settings().hear(heartbeat.settingsVersion(), from);
  }
}
