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
 * The order of events in which an old disk is most dangerous, which independent faults almost never
 * draw. A range splits, one machine falls behind, and the victim forgets the split. As it applies
 * the split again, it is left alone with the laggard.
 */
final class OldDiskAtSplit {
  private final World world;
  private final SimulatedCluster cluster;
  private final Machine victim;
  private final Machine laggard;
  private final List<Runnable> repairs = new ArrayList<>();
  private boolean armed;
  private boolean over;

  OldDiskAtSplit(
      World world, SimulatedCluster cluster, DiskLoss diskLoss, Machine victim, Machine laggard) {
    this.world = world;
    this.cluster = cluster;
    this.victim = victim;
    this.laggard = laggard;
    SeededRandom random = world.newRandom();
    diskLoss.takeBackup(victim);
    long lagsAfter = random.between(50 * MILLI, 300 * MILLI);
    world.after(lagsAfter, () -> cutFromTheRest(laggard));
    world.after(
        lagsAfter + random.between(100 * MILLI, 600 * MILLI),
        () -> {
          if (!over) {
            diskLoss.restore(victim);
            armed = true;
            victim.start();
          }
        });
  }

  void reached(FaultPoint point, Machine machine) {
    if (armed && point == FaultPoint.SPLIT && machine.equals(victim)) {
      armed = false;
      world.reached("an old disk applied a split again");
      cutFromTheRest(victim);
    }
  }

  void end() {
    over = true;
    repairs.forEach(Runnable::run);
  }

  private void cutFromTheRest(Machine one) {
    for (Machine other : cluster.machines()) {
      if (!over && !other.equals(victim) && !other.equals(laggard)) {
        repairs.add(cluster.network().cut(one, other));
        repairs.add(cluster.network().cut(other, one));
      }
    }
  }
}
