package io.tallyhall.cluster.routes;

import io.tallyhall.replication.ReplicaView;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** This node's replicas as last reported, and its peers: the nodes it shares a group with. */
public final class LocalReplicas {
  private final long self;
  private final Map<Long, ReplicaView> views = new LinkedHashMap<>();
  private @Nullable Set<Long> peers;

  public LocalReplicas(long self) {
    this.self = self;
  }

  public void changed(ReplicaView view) {
    views.put(view.group(), view);
    peers = null;
  }

  public void dropped(long group) {
    views.remove(group);
    peers = null;
  }

  public @Nullable ReplicaView view(long group) {
    return views.get(group);
  }

  public boolean leads(long group) {
    ReplicaView view = views.get(group);
    return view != null && view.serving();
  }

  /** With the directory's, if it is here. */
  public List<ReplicaView> all() {
    return List.copyOf(views.values());
  }

  /** The groups that this node serves, the directory included. */
  public List<RangeDescriptor> led() {
    return views.values().stream()
        .filter(ReplicaView::serving)
        .map(RangeDescriptor::of)
        .filter(Objects::nonNull)
        .toList();
  }

  public Set<Long> peers() {
    if (peers == null) {
      Set<Long> nodes = new TreeSet<>();
      for (ReplicaView view : views.values()) {
        nodes.addAll(view.voters());
        nodes.addAll(view.learners());
      }
      nodes.remove(self);
      peers = Collections.unmodifiableSet(nodes);
    }
    return peers;
  }
}
