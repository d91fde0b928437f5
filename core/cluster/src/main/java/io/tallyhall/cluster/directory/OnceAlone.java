package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.net.Member;
import java.util.ArrayList;
import java.util.List;

/**
 * The last few nodes that have had the directory's only replica, each as it was then. A disk from
 * that time may know no other node. It is kept after the node has left.
 */
final class OnceAlone {
  private static final int MAX_NODES = 8;

  private final List<Member> nodes = new ArrayList<>();

  void add(Member node) {
    if (nodes.stream().noneMatch(old -> old.id() == node.id() && old.peer().equals(node.peer()))) {
      nodes.add(node);
    }
    if (nodes.size() > MAX_NODES) {
      nodes.removeFirst();
    }
  }

  List<Member> all() {
    return List.copyOf(nodes);
  }
}
