package io.tallyhall.cli.backup;

import java.io.InterruptedIOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Spreads a run's reading over the nodes, and bounds how much of it one node does. Thread-safe. */
final class SourceSlots {
  /** A node serves 4 exports. That leaves one for a proof, or for a lost {@code Close}. */
  static final int PER_NODE = 3;

  private final int perNode;
  private final Map<String, Integer> taken = new HashMap<>();

  SourceSlots(int perNode) {
    this.perNode = perNode;
  }

  /** Waits for a slot on the least busy of those nodes; of equals, the first. */
  synchronized String take(List<String> nodes) throws InterruptedIOException {
    while (true) {
      String node = Collections.min(nodes, Comparator.comparingInt(this::takenOn));
      if (takenOn(node) < perNode) {
        taken.merge(node, 1, Integer::sum);
        return node;
      }
      try {
        wait();
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for " + node);
      }
    }
  }

  synchronized void giveBack(String node) {
    taken.merge(node, -1, Integer::sum);
    notifyAll();
  }

  private int takenOn(String node) {
    return taken.getOrDefault(node, 0);
  }
}
