package io.tallyhall.replication.local;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The followers that wait for a snapshot from this node, longest wait first, each at most once. */
public final class SnapshotRequests {
  public record Request(long group, long node) {}

  private final LinkedHashSet<Request> waiting = new LinkedHashSet<>();

  public void add(long group, long node) {
    waiting.add(new Request(group, node));
  }

  public void remove(Request request) {
    waiting.remove(request);
  }

  public int size() {
    return waiting.size();
  }

  public List<Request> all() {
    return List.copyOf(waiting);
  }

  public @Nullable Request poll(Predicate<Request> eligible) {
    for (Request request : waiting) {
      if (eligible.test(request)) {
        waiting.remove(request);
        return request;
      }
    }
    return null;
  }
}
