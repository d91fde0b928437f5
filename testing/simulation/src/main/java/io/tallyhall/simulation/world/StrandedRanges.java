package io.tallyhall.simulation.world;

import io.tallyhall.replication.ReplicaProgress;
import io.tallyhall.replication.ReplicaView;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Ranges that must wait for a dead machine: rot has cost a voter key records, and too few of the
 * others can do without the snapshot that it cannot give.
 */
public final class StrandedRanges {
  private StrandedRanges() {}

  public static Set<Long> of(SimulatedCluster cluster) {
    Set<Long> stranded = new TreeSet<>();
    for (Machine machine : cluster.machines()) {
      if (machine.hasHadRot()) {
        machine.replicas().stream()
            .filter(view -> isStranded(cluster, machine, view))
            .forEach(view -> stranded.add(view.group()));
      }
    }
    return stranded;
  }

  private static boolean isStranded(SimulatedCluster cluster, Machine rotten, ReplicaView view) {
    ReplicaProgress own = voterOn(rotten, view);
    if (own == null || !own.lostRecords()) {
      return false;
    }
    var current =
        cluster.machines().stream()
            .map(machine -> voterOn(machine, view))
            .filter(Objects::nonNull)
            .filter(voter -> voter.lastIndex() >= own.base())
            .toList();
    // A sound voter with all that was committed could lead, and send the snapshots.
    return 2 * current.size() <= view.voters().size()
        && current.stream()
            .allMatch(voter -> voter.lostRecords() || voter.lastIndex() < own.applied());
  }

  private static @Nullable ReplicaProgress voterOn(Machine machine, ReplicaView view) {
    SimulatedProcess process = machine.process();
    return process != null && view.voters().contains(process.id())
        ? process.node().progress(view.group())
        : null;
  }
}
