package io.tallyhall.simulation.world;

import static java.util.Objects.requireNonNull;

import io.tallyhall.platform.Peers;
import io.tallyhall.replication.Groups;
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

  /** A child whose split no running node has heard of counts as a part of its parent. */
  Collection<Group> groups() {
    return groups.values().stream().filter(group -> !isKnownOnlyToTheDead(group)).toList();
  }

  private boolean isKnownOnlyToTheDead(Group child) {
    return child.id() != Groups.DIRECTORY
        && replicasOf(child.id()).isEmpty()
        && replicasByGroup.values().stream()
            .flatMap(replicas -> replicas.values().stream())
            .anyMatch(replica -> hasMissedTheSplit(replica, child.view()));
  }

  private static boolean hasMissedTheSplit(Replica replica, ReplicaView child) {
    ReplicaView parent = replica.view();
    return parent.group() != Groups.DIRECTORY
        && child.voters().contains(replica.process().id())
        && parent.leader() == Peers.NOBODY
        && parent.bounds() != null
        && parent.bounds().covers(requireNonNull(child.bounds()));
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
