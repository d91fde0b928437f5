package io.tallyhall.simulation.faults;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static java.util.Objects.requireNonNull;

import io.tallyhall.replication.ReplicaView;
import io.tallyhall.simulation.world.FaultPoint;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader hands over, its last frames are held up, and it returns with a disk from before. Once it
 * has recovered, one peer is cut off while the rest elect. The frames arrive when the fault ends.
 */
final class ForgottenHandover {
  /** Raft elects only for every such term, and passes the others on without votes. */
  private static final long ELECTION_STRIDE = 32;

  private final World world;
  private final SimulatedCluster cluster;
  private final DiskLoss diskLoss;
  private final Machine victim;
  private final Machine peer;
  private final SeededRandom random;
  private final List<Runnable> repairs = new ArrayList<>();
  private boolean struck;
  private boolean over;

  ForgottenHandover(
      World world, SimulatedCluster cluster, DiskLoss diskLoss, Machine victim, Machine peer) {
    this.world = world;
    this.cluster = cluster;
    this.diskLoss = diskLoss;
    this.victim = victim;
    this.peer = peer;
    this.random = world.newRandom();
    diskLoss.takeBackup(victim);
  }

  /**
   * Passes a range among its replicas until the victim's next handover needs an election, and
   * returns what begins that handover. Null if it does not get there.
   */
  @Nullable Runnable passOnUntilAnElection(SimulatedOperator operator) {
    Long group =
        victim.replicas().stream()
            .map(ReplicaView::group)
            .filter(shared -> viewOn(peer, shared) != null)
            .findFirst()
            .orElse(null);
    for (int tries = 0; group != null && tries < 3 * ELECTION_STRIDE; tries++) {
      Machine leader = leaderOf(group);
      if (leader == null) {
        world.runFor(100 * MILLI);
        continue;
      }
      long term = requireNonNull(viewOn(leader, group)).term();
      long termsLeft = ELECTION_STRIDE - term % ELECTION_STRIDE;
      if (termsLeft == 1 && leader.equals(victim)) {
        return () -> operator.handOver(group, victim, peer, () -> {});
      }
      Machine successor = successor(group, leader, termsLeft);
      if (successor == null) {
        return null;
      }
      boolean[] answered = {false};
      operator.handOver(group, leader, successor, () -> answered[0] = true);
      world.runUntil(() -> answered[0], SECOND);
    }
    return null;
  }

  private @Nullable Machine successor(long group, Machine leader, long termsLeft) {
    return cluster.machinesInService().stream()
        .filter(other -> !other.equals(leader) && viewOn(other, group) != null)
        .filter(other -> other.equals(victim) == (termsLeft == 2))
        .findFirst()
        .orElse(null);
  }

  private @Nullable Machine leaderOf(long group) {
    return cluster.machinesInService().stream()
        .filter(
            machine -> machine.replicas().stream().anyMatch(v -> v.group() == group && v.serving()))
        .findFirst()
        .orElse(null);
  }

  private static @Nullable ReplicaView viewOn(Machine machine, long group) {
    return machine.replicas().stream().filter(v -> v.group() == group).findAny().orElse(null);
  }

  void reached(FaultPoint point, Machine machine) {
    if (!struck && point == FaultPoint.HANDOVER && machine.equals(victim)) {
      struck = true;
      world.reached("a leader forgot its handover");
      long restartsAfter = random.between(2 * MILLI, 10 * MILLI);
      repairs.add(cluster.network().holdBack(victim, restartsAfter));
      world.after(restartsAfter, this::restore);
    }
  }

  void end() {
    over = true;
    repairs.forEach(Runnable::run);
  }

  private void restore() {
    if (over) {
      return;
    }
    victim.cutPower();
    diskLoss.restore(victim);
    victim.start();
    world.after(
        random.between(50 * MILLI, 250 * MILLI),
        () -> {
          if (!over) {
            repairs.add(cluster.isolate(peer));
          }
        });
  }
}
