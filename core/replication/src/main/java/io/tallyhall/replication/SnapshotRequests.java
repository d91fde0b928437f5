package io.tallyhall.replication;

import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The followers that wait for a snapshot from this node, longest wait first, each at most once. */
final class SnapshotRequests {
  record Request(long group, long node) {}

  private final LinkedHashSet<Request> waiting = new LinkedHashSet<>();

  void add(long group, long node) {
    waiting.add(new Request(group, node));
  }

  void remove(Request request) {
    waiting.remove(request);
  }

  List<Request> all() {
    return List.copyOf(waiting);
  }

  @Nullable Request poll() {
    return waiting.isEmpty() ? null : waiting.removeFirst();
  }
}
