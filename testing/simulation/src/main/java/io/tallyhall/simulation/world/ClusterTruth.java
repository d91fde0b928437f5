package io.tallyhall.simulation.world;

import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.node.Node;
import io.tallyhall.replication.ReplicaProgress;
import io.tallyhall.replication.ReplicaView;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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

  record Replica(
      SimulatedProcess process, long member, ReplicaView view, ReplicaProgress progress) {}

  private final Map<Long, Group> groups = new TreeMap<>();
  private final Set<Long> absorbed = new HashSet<>();
  private final Map<Long, Map<Long, Replica>> replicasByGroup = new TreeMap<>();

  void look(Collection<Machine> machines) {
    replicasByGroup.clear();
    for (Machine machine : machines) {
      SimulatedProcess process = machine.process();
      for (int lane = 0;
          process != null && process.hasOpened() && lane < process.lanes().count();
          lane++) {
        Node node = process.lanes().lane(lane);
        machine.replicasIn(lane).values().forEach(view -> note(process, node, view));
      }
    }
    List<RangeDescriptor> merged =
        groups.values().stream()
            .map(Group::view)
            .filter(view -> view.mergedAt() > 0)
            .map(view -> requireNonNull(RangeDescriptor.of(view)))
            .toList();
    for (Group group : groups.values()) {
      RangeDescriptor range = requireNonNull(RangeDescriptor.of(group.view()));
      if (merged.stream().anyMatch(later -> later.supersedes(range))) {
        absorbed.add(group.id());
      }
    }
    groups.keySet().removeAll(absorbed);
  }

  boolean isAbsorbed(long group) {
    return absorbed.contains(group);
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

  private void note(SimulatedProcess process, Node node, ReplicaView view) {
    ReplicaProgress progress = node.progress(view.group());
    if (progress == null) {
      return;
    }
    replicasByGroup
        .computeIfAbsent(view.group(), _ -> new TreeMap<>())
        .put(node.id(), new Replica(process, node.id(), view, progress));
    if (view.bounds() != null) {
      groups.merge(view.group(), new Group(view, progress.applied()), Group::newest);
    }
  }
}
