package io.tallyhall.simulation;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static java.util.stream.Collectors.toCollection;

import io.tallyhall.replication.ReplicaView;
import io.tallyhall.simulation.faults.Nemesis;
import io.tallyhall.simulation.load.RandomWorkload;
import io.tallyhall.simulation.watch.ReplicaWatch;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.SimulatedProcess;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * A spell with no calls, in which every replica must fall asleep. Faults then strike the sleeping
 * cluster, and it must mend with no call to wake it.
 */
final class Lull {
  /** An election's timeout, and time for a few split votes. */
  private static final long FAILOVER = 3 * SECOND;

  /** Longer than the cluster may take to fall asleep. */
  private static final long HOLD_MS = 90_000;

  private final World world;
  private final SimulatedCluster cluster;
  private final Nemesis nemesis;
  private final ProgressWatch progress;
  private final SeededRandom random;

  Lull(World world, SimulatedCluster cluster, Nemesis nemesis, ProgressWatch progress) {
    this.world = world;
    this.cluster = cluster;
    this.nemesis = nemesis;
    this.progress = progress;
    this.random = world.newRandom();
  }

  /** On a healed cluster, which it leaves healed. */
  void run(RandomWorkload workload, ReplicaWatch watch) {
    LongSupplier left = random.chance(0.5) ? workload.leaveHolds(HOLD_MS) : () -> 0;
    progress.demand("falling asleep", () -> workload.isIdle() && isAsleep());
    world.reached("whole cluster asleep");
    if (left.getAsLong() > 0) {
      long others = watch.openHolds() - left.getAsLong();
      cluster.skipTime(HOLD_MS * MILLI);
      progress.demand("ending holds with no call", () -> watch.openHolds() <= others);
      progress.demand("falling asleep once holds have ended", this::isAsleep);
    }
    if (random.chance(0.5)) {
      progress.demand(
          "ending slow disk calls", () -> processes().noneMatch(SimulatedProcess::awaitsASlowDisk));
      silenceALeader(random.pick(cluster.machinesInService()));
    } else {
      long duration = random.between(SECOND, 6 * SECOND);
      nemesis.start((int) random.scaleBetween(1, 10), duration);
      world.runFor(duration);
      nemesis.heal();
    }
    progress.demand(
        "mending with no call", () -> cluster.isWhole() && cluster.unserved(allGroups()) == 0);
    progress.demand("falling asleep again", this::isAsleep);
  }

  private void silenceALeader(Machine leader) {
    List<Long> running = processes().map(SimulatedProcess::id).toList();
    Set<Long> orphans =
        groups(
            leader.replicas().stream()
                .filter(ReplicaView::serving)
                .filter(view -> view.voters().size() > 2 && running.containsAll(view.voters())));
    world.trace(() -> "FAULT silence at " + leader.name());
    Runnable end = random.chance(0.5) ? leader.pause() : cluster.isolate(leader);
    if (!world.runUntil(() -> servedBesides(leader).containsAll(orphans), FAILOVER)) {
      throw new Violation(
          "failover", leader.name() + " was not replaced in " + orphans + cluster.describe());
    }
    world.runFor(random.between(0, 3 * SECOND));
    end.run();
  }

  private boolean isAsleep() {
    return processes().mapToInt(SimulatedProcess::sleepingReplicas).sum()
        == cluster.machines().stream().mapToInt(machine -> machine.replicas().size()).sum();
  }

  private Set<Long> allGroups() {
    return groups(cluster.machines().stream().flatMap(machine -> machine.replicas().stream()));
  }

  private Set<Long> servedBesides(Machine leftOut) {
    return groups(
        cluster.machines().stream()
            .filter(machine -> !machine.equals(leftOut))
            .flatMap(machine -> machine.replicas().stream())
            .filter(ReplicaView::serving));
  }

  private Stream<SimulatedProcess> processes() {
    return cluster.machines().stream().flatMap(machine -> Stream.ofNullable(machine.process()));
  }

  private static Set<Long> groups(Stream<ReplicaView> replicas) {
    return replicas.map(ReplicaView::group).collect(toCollection(TreeSet::new));
  }
}
