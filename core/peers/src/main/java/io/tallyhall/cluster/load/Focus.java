package io.tallyhall.cluster.load;

import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The replicas that one round of placement looks at: the active ones, and a few idle ones. */
final class Focus {
  private static final int IDLE_AT_ONCE = 256;

  /** Steps of the golden ratio reach every replica, also for a caller that skips some rounds. */
  private static final double STEP = 0.6180339887498949;

  private final LocalReplicas replicas;
  private double offset;

  Focus(LocalReplicas replicas) {
    this.replicas = replicas;
  }

  void shift() {
    offset = (offset + STEP) % 1;
  }

  List<ReplicaView> with(Collection<Long> active) {
    List<ReplicaView> all = replicas.all();
    if (all.size() <= active.size() + IDLE_AT_ONCE) {
      return all;
    }
    Map<Long, ReplicaView> chosen = new LinkedHashMap<>();
    active.forEach(group -> chosen.computeIfAbsent(group, replicas::view));
    chosen.computeIfAbsent(Groups.DIRECTORY, replicas::view);
    int first = (int) (offset * all.size());
    for (int i = 0; i < IDLE_AT_ONCE; i++) {
      ReplicaView view = all.get((first + i) % all.size());
      chosen.put(view.group(), view);
    }
    return List.copyOf(chosen.values());
  }
}
