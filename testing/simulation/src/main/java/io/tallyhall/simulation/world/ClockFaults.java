package io.tallyhall.simulation.world;

import io.tallyhall.replication.ReplicaView;
import java.util.List;
import java.util.function.Function;

/**
 * Where wrong clocks have ceased to be a minority, as when nodes share a host or others have gone.
 * The answers must stay right there too, but deciding goes on only as the manual says.
 */
public final class ClockFaults {
  private final SimulatedCluster cluster;

  ClockFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /** If not, a node that starts may have no time until an operator sets the clocks. */
  public boolean mostAreRight() {
    return areMostRightOf(Machine::name) && areMostRightOf(machine -> machine.settings().host());
  }

  public boolean areWrongOnMostOfARange() {
    return haveMostOfARange(cluster.machines().stream().filter(Machine::hasAWrongClock).toList());
  }

  /** A learner may be about to vote. */
  static boolean haveMostOfARange(List<Machine> machines) {
    return machines.stream()
        .flatMap(machine -> machine.replicas().stream())
        .anyMatch(view -> 2 * countIn(view, machines) > Math.max(1, view.voters().size()));
  }

  private static long countIn(ReplicaView view, List<Machine> machines) {
    return machines.stream()
        .filter(machine -> machine.isAmong(view.voters()) || machine.isAmong(view.learners()))
        .count();
  }

  private boolean areMostRightOf(Function<Machine, String> domain) {
    List<Machine> all = cluster.machinesInService();
    long right = all.stream().filter(m -> !m.hasAWrongClock()).map(domain).distinct().count();
    return 2 * right > all.stream().map(domain).distinct().count();
  }
}
