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
 * others can do without the snapshot that it cannot give. Or a slow voter was silent for so long
 * that it was removed. A range whose sound, running voters are a majority is never excused.
 */
public final class StrandedRanges {
  private StrandedRanges() {}

  public static Set<Long> of(SimulatedCluster cluster) {
    return new TreeSet<>(views(cluster).map(ReplicaView::group).toList());
  }

  public static long countOutside(SimulatedCluster cluster, List<Position> positions) {
    List<Bounds> stranded =
        views(cluster).map(ReplicaView::bounds).filter(Objects::nonNull).toList();
    return positions.stream()
        .filter(position -> stranded.stream().noneMatch(bounds -> bounds.contains(position)))
        .count();
  }

  private static Stream<ReplicaView> views(SimulatedCluster cluster) {
    return cluster.machines().stream()
        .flatMap(
            machine ->
                machine.replicas().stream()
                    .filter(
                        view ->
                            (machine.hasHadRot() && isStranded(cluster, machine, view))
                                || hasGivenUpASlowVoter(cluster, view)));
  }

  /** The removal is logged, and so counts, but lacks the majority to be committed. */
  private static boolean hasGivenUpASlowVoter(SimulatedCluster cluster, ReplicaView view) {
    return cluster.passingForDead().stream()
            .anyMatch(slow -> slow.isAmong(view.voters()) && !slow.isAmong(view.electors()))
        && 2 * cluster.machines().stream().filter(m -> m.isAmong(view.electors())).count()
            <= view.electors().size();
  }

  private static boolean isStranded(SimulatedCluster cluster, Machine rotten, ReplicaView view) {
    ReplicaProgress own = isRunningVoter(rotten, view) ? progressOn(rotten, view) : null;
    List<Machine> running =
        cluster.machines().stream().filter(machine -> isRunningVoter(machine, view)).toList();
    List<ReplicaProgress> replicas =
        running.stream().map(m -> progressOn(m, view)).filter(Objects::nonNull).toList();
    return own != null && mustWait(own, replicas, running.size(), view.voters().size());
  }

  /**
   * @param replicas those of the running voters, {@code rotten} among them. A voter may have none.
   */
  static boolean mustWait(
      ReplicaProgress rotten, List<ReplicaProgress> replicas, int running, int voters) {
    long sound = running - replicas.stream().filter(ReplicaProgress::lostRecords).count();
    var current = replicas.stream().filter(voter -> voter.lastIndex() >= rotten.base()).toList();
    // A sound voter with all that was committed could lead, and send the snapshots.
    return rotten.lostRecords()
        && 2 * sound <= voters
        && 2 * current.size() <= voters
        && current.stream()
            .allMatch(voter -> voter.lostRecords() || voter.lastIndex() < rotten.applied());
  }

  private static boolean isRunningVoter(Machine machine, ReplicaView view) {
    return machine.isAmong(view.voters());
  }

  private static @Nullable ReplicaProgress progressOn(Machine running, ReplicaView view) {
    return running.progress(view.group());
  }
}
