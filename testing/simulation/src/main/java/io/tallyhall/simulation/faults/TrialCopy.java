package io.tallyhall.simulation.faults;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.api.Amounts;
import io.tallyhall.api.LimitSpec;
import io.tallyhall.api.PeriodKind;
import io.tallyhall.api.Request;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.replication.ReplicaProgress;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.simulation.history.History;
import io.tallyhall.simulation.load.SimulatedCaller;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * Snapshots of all folders run as a trial in a world of their own, under the same addresses. One of
 * them then takes its node's place for a while. It must take no part, and must say why.
 */
final class TrialCopy {
  private static final long TO_NOTICE = 4 * SECOND;
  private static final long TIMEOUT_MS = 2_000;
  private static final long MOST_KEYS = 200;
  private static final String WORKSPACE = "trial";
  private static final String METER = "tokens";

  private final World world;
  private final SimulatedCluster cluster;
  private final SeededRandom random;
  private final LongConsumer startLoad;
  private final Machine victim;

  /** By group, the end of the longest log that was copied. */
  private final Map<Long, Long> copiedThrough = new TreeMap<>();

  /** By group, what the victim's copy had applied when the trial ended. */
  private final Map<Long, Long> triedThrough = new TreeMap<>();

  private MemoryDisk tried;
  private long trialNanos;

  TrialCopy(World world, SimulatedCluster cluster, LongConsumer startLoad, Machine victim) {
    this.world = world;
    this.cluster = cluster;
    this.random = world.newRandom();
    this.startLoad = startLoad;
    this.victim = victim;
    this.tried = victim.disk();
  }

  /** Runs the world, on a cluster that is ready and has no other fault. */
  void run() {
    startLoad.accept(SECOND);
    world.runFor(random.between(0, 2 * SECOND));
    for (Machine machine : cluster.machinesInService()) {
      progressOf(machine)
          .forEach((group, it) -> copiedThrough.merge(group, it.lastIndex(), Math::max));
    }
    world.branch(world.epochMillis(), _ -> false, this::runTrial);
    if (random.chance(0.4)) {
      restart(cluster.machinesInService());
    }
    startLoad.accept(trialNanos);
    world.runFor(trialNanos + SECOND);
    List<Machine> peers = cluster.machinesInService().stream().filter(this::sharesAGroup).toList();
    boolean canTell = !peers.isEmpty() && peers.stream().allMatch(this::hasGoneAnotherWay);
    // Time for the last of those commits to be logged.
    world.runFor(SECOND);
    if (canTell) {
      putBack(random.some(peers, random.pickInt(0, 1, 2) / 2.0));
    } else {
      world.reached("a trial that some node could not tell from the cluster");
    }
  }

  private void runTrial(World apart) {
    SimulatedCluster trial = cluster.copyInto(apart);
    trial.machines().forEach(Machine::start);
    apart.runUntil(trial::isReady, 10 * SECOND);
    var caller = new SimulatedCaller(apart, trial, new History());
    var spec = LimitSpec.of(METER, PeriodKind.LIFETIME);
    var put = new Request.PutLimit(WORKSPACE, METER, spec, MOST_KEYS, null, 1);
    caller.call(put, true, TIMEOUT_MS, _ -> {});
    long duration = random.scaleBetween(100 * MILLI, 4 * SECOND);
    for (long key = random.scaleBetween(1, MOST_KEYS); key > 0; key--) {
      Request charge = Request.Decide.charge(WORKSPACE, "k" + key, Amounts.of(METER, 1));
      apart.after(
          random.between(0, duration), () -> caller.call(charge, true, TIMEOUT_MS, _ -> {}));
    }
    apart.runFor(duration / 2);
    Machine copy = trial.at(victim.settings().peer());
    if (random.chance(0.5)) {
      copy.input(node -> node.admin(new AdminRequest.Split(WORKSPACE, 2, null, 0), _ -> {}));
    }
    apart.runFor(duration / 2);
    progressOf(copy).forEach((group, it) -> triedThrough.put(group, it.applied()));
    // A turn may have applied what only the next one syncs.
    apart.runFor(50 * MILLI);
    copy.cutPower();
    tried = copy.disk();
    trialNanos = apart.nanos();
  }

  private void putBack(List<Machine> restartedPeers) {
    world.reached("a trial's folder was put back");
    victim.cutPower();
    restart(restartedPeers);
    Machine stranger = cluster.standInFor(victim, tried);
    for (int start = random.pickInt(1, 2); start > 0; start--) {
      stranger.start();
      Map<Long, ReplicaProgress> atStart = progressOf(stranger, triedThrough.keySet());
      long nanos = TO_NOTICE + random.between(0, 8 * SECOND);
      startLoad.accept(nanos);
      if (world.runUntil(() -> takesPart(stranger, atStart), nanos)) {
        throw violation("a folder from a trial takes part", stranger);
      }
      if (stranger.replicas().stream().noneMatch(it -> it.waitsFor() == ReplicaView.Wait.RIVALS)) {
        throw violation("a folder from a trial names no rival", stranger);
      }
      stranger.kill();
    }
    cluster.endStandIn(stranger, victim);
  }

  private static boolean takesPart(Machine stranger, Map<Long, ReplicaProgress> atStart) {
    Map<Long, ReplicaProgress> now = progressOf(stranger, atStart.keySet());
    return stranger.isReady()
        || stranger.replicas().stream().anyMatch(ReplicaView::serving)
        || atStart.entrySet().stream()
            .anyMatch(
                then ->
                    now.getOrDefault(then.getKey(), then.getValue()).applied()
                        > then.getValue().applied());
  }

  private boolean sharesAGroup(Machine peer) {
    return !peer.equals(victim) && !progressOf(peer, triedThrough.keySet()).isEmpty();
  }

  /** Otherwise that peer is an earlier state of the trial, and nothing can keep the two apart. */
  private boolean hasGoneAnotherWay(Machine peer) {
    Map<Long, ReplicaProgress> real = progressOf(peer);
    return copiedThrough.entrySet().stream()
        .anyMatch(
            copied -> {
              ReplicaProgress now = real.get(copied.getKey());
              long both =
                  Math.min(
                      now == null ? 0 : now.applied(),
                      triedThrough.getOrDefault(copied.getKey(), 0L));
              return both > copied.getValue();
            });
  }

  private void restart(List<Machine> machines) {
    machines.forEach(random.chance(0.5) ? Machine::kill : Machine::cutPower);
    machines.forEach(Machine::start);
  }

  private static Map<Long, ReplicaProgress> progressOf(Machine machine) {
    return progressOf(machine, machine.replicas().stream().map(ReplicaView::group).toList());
  }

  private static Map<Long, ReplicaProgress> progressOf(Machine machine, Iterable<Long> groups) {
    Map<Long, ReplicaProgress> found = new TreeMap<>();
    for (long group : groups) {
      ReplicaProgress progress = machine.progress(group);
      if (progress != null) {
        found.put(group, progress);
      }
    }
    return found;
  }

  private Violation violation(String what, Machine stranger) {
    return new Violation("history", what + ": " + stranger.replicas() + cluster.describe());
  }
}
