package io.tallyhall.simulation.world;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.replication.ReplicaProgress;
import io.tallyhall.replication.ReplicaView;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ranges that must wait for a dead machine: rot has cost a voter key records, and too few of the
 * others can do without the snapshot that it cannot give.
 */
public final class StrandedRanges {
  private StrandedRanges() {}

  public static Set<Long> of(SimulatedCluster cluster) {
    return new TreeSet<>(views(cluster).map(ReplicaView::group).toList());
  }

  /** The directory's bounds cover every position, since any call may need it to find its range. */
  public static long countOutside(SimulatedCluster cluster, List<Position> positions) {
    List<Bounds> stranded =
        views(cluster).map(ReplicaView::bounds).filter(Objects::nonNull).toList();
    return positions.stream()
        .filter(position -> stranded.stream().noneMatch(bounds -> bounds.contains(position)))
        .count();
  }

  private static Stream<ReplicaView> views(SimulatedCluster cluster) {
    return cluster.machines().stream()
        .filter(Machine::hasHadRot)
        .flatMap(
            machine ->
                machine.replicas().stream().filter(view -> isStranded(cluster, machine, view)));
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
