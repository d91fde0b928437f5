package io.tallyhall.cluster.routes;

import io.tallyhall.platform.Peers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This node's replicas as last reported, and its peers: the nodes it shares a group with. What is
 * asked often is kept up to date at each change, so that a question costs nothing for idle ranges.
 */
public final class LocalReplicas {
  private final long self;
  private final Map<Long, ReplicaView> views = new LinkedHashMap<>();
  private final Map<Long, ReplicaView> waiting = new LinkedHashMap<>();

  /** In the order of their first group, so that one range's members come together. */
  private final Map<Long, Integer> groupsByPeer = new LinkedHashMap<>();

  private int withLearners;
  private int withOneVoter;
  private int rangesWithLeader;
  private @Nullable List<ReplicaView> all;
  private @Nullable List<RangeDescriptor> led;
  private @Nullable Set<Long> peers;

  public LocalReplicas(long self) {
    this.self = self;
  }

  public void changed(ReplicaView view) {
    count(view, 1);
    ReplicaView before = views.put(view.group(), view);
    if (before != null) {
      count(before, -1);
    }
    if (view.waitsFor() == ReplicaView.Wait.NOTHING) {
      waiting.remove(view.group());
    } else {
      waiting.put(view.group(), view);
    }
  }

  public void dropped(long group) {
    ReplicaView last = views.remove(group);
    if (last != null) {
      count(last, -1);
      waiting.remove(group);
    }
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
    if (all == null) {
      all = List.copyOf(views.values());
    }
    return all;
  }

  /** Those that know no leader, or may not vote yet. */
  public List<ReplicaView> waiting() {
    return List.copyOf(waiting.values());
  }

  /** The groups that this node serves, the directory included. */
  public List<RangeDescriptor> led() {
    if (led == null) {
      led =
          views.values().stream()
              .filter(ReplicaView::serving)
              .map(RangeDescriptor::of)
              .filter(Objects::nonNull)
              .toList();
    }
    return led;
  }

  public boolean anyHasLearners() {
    return withLearners > 0;
  }

  public boolean anyHasOneVoter() {
    return withOneVoter > 0;
  }

  /** Leaves out the directory. */
  public boolean anyRangeHasALeader() {
    return rangesWithLeader > 0;
  }

  public boolean hasRanges() {
    return views.size() > (views.containsKey(Groups.DIRECTORY) ? 1 : 0);
  }

  public Set<Long> peers() {
    if (peers == null) {
      peers = Collections.unmodifiableSet(new TreeSet<>(groupsByPeer.keySet()));
    }
    return peers;
  }

  /** The same, with the members of one range together. */
  public Stream<Long> peersByRange() {
    return groupsByPeer.keySet().stream();
  }

  private void count(ReplicaView view, int change) {
    all = null;
    led = view.serving() ? null : led;
    withLearners += view.learners().isEmpty() ? 0 : change;
    withOneVoter += view.voters().size() == 1 ? change : 0;
    boolean isLedRange = view.group() != Groups.DIRECTORY && view.leader() != Peers.NOBODY;
    rangesWithLeader += isLedRange ? change : 0;
    view.voters().forEach(node -> countPeer(node, change));
    view.learners().forEach(node -> countPeer(node, change));
  }

  private void countPeer(long node, int change) {
    if (node != self) {
      int before = groupsByPeer.size();
      groupsByPeer.merge(node, change, (had, added) -> had + added == 0 ? null : had + added);
      peers = groupsByPeer.size() == before ? peers : null;
    }
  }
}
