package io.tallyhall.simulation.world;

import io.tallyhall.replication.ReplicaProgress;
import io.tallyhall.replication.ReplicaView;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The state of every group, read from the replicas themselves and not from any report. */
final class ClusterTruth {
  /**
   * One group, which is remembered while all its nodes are down.
   *
   * @param view of the newest generation that any replica has applied
   * @param applied the last entry that any replica has applied
   */
  record Group(ReplicaView view, long applied) {
    long id() {
      return view.group();
    }

    private Group newest(Group other) {
      return new Group(
          other.view.generation() > view.generation() ? other.view : view,
          Math.max(applied, other.applied));
    }
  }

  record Replica(SimulatedProcess process, ReplicaView view, ReplicaProgress progress) {}

  private final Map<Long, Group> groups = new TreeMap<>();
  private final Map<Long, Map<Long, Replica>> replicasByGroup = new TreeMap<>();

  void look(Collection<Machine> machines) {
    replicasByGroup.clear();
    for (Machine machine : machines) {
      SimulatedProcess process = machine.process();
      if (process != null) {
        machine.replicas().forEach(view -> note(process, view));
      }
    }
  }

  Collection<Group> groups() {
    return groups.values();
  }

  Collection<Replica> replicasOf(long group) {
    return replicasByGroup.getOrDefault(group, Map.of()).values();
  }

  @Nullable Replica replica(long group, long node) {
    return replicasByGroup.getOrDefault(group, Map.of()).get(node);
  }

  private void note(SimulatedProcess process, ReplicaView view) {
    ReplicaProgress progress = process.node().progress(view.group());
    if (progress == null) {
      return;
    }
    replicasByGroup
        .computeIfAbsent(view.group(), _ -> new TreeMap<>())
        .put(process.id(), new Replica(process, view, progress));
    if (view.bounds() != null) {
      groups.merge(view.group(), new Group(view, progress.applied()), Group::newest);
    }
  }
}
