package io.tallyhall.simulation.faults;

import static io.tallyhall.simulation.world.World.MILLI;

import io.tallyhall.simulation.world.FaultPoint;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.List;

/**
 * A leader hands over, its last frames are held up, and it returns with a disk from before. Once it
 * has recovered, one peer is cut off while the rest elect. The frames arrive when the fault ends.
 */
final class ForgottenHandover {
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
