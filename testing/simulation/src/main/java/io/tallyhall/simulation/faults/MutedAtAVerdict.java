package io.tallyhall.simulation.faults;

import io.tallyhall.simulation.world.FaultPoint;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.RangeMessages;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * As home gives a verdict, the holder's peers stop hearing it, so it tells its caller a verdict
 * that it cannot log. No claim reaches home afterwards.
 */
final class MutedAtAVerdict {
  private final World world;
  private final SimulatedCluster cluster;
  private final List<Runnable> repairs = new ArrayList<>();

  MutedAtAVerdict(World world, SimulatedCluster cluster) {
    this.world = world;
    this.cluster = cluster;
  }

  void reached(FaultPoint point, Machine home) {
    Machine victim = cluster.rangeMessages().lastClaimant();
    if (point == FaultPoint.VERDICT
        && repairs.isEmpty()
        && victim != null
        && !home.equals(victim)) {
      world.trace(() -> "FAULT nobody hears " + victim.name() + ", and claims are lost");
      cluster.machines().forEach(peer -> repairs.add(cluster.network().cut(victim, peer)));
      repairs.add(cluster.rangeMessages().lose(Set.of(RangeMessages.Kind.CLAIMS)));
    }
  }

  void end() {
    repairs.forEach(Runnable::run);
  }
}
