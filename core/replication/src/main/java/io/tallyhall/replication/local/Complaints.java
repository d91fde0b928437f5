package io.tallyhall.replication.local;

import java.util.HashMap;
import java.util.Map;

/** The nodes that have lately said one thing of their replicas. They repeat it while it is true. */
final class Complaints {
  private final HostContext host;
  private final long lastMillis;

  /** Empty for nearly all replicas, so it is replaced and not changed. */
  private Map<Long, Long> heardNanos = Map.of();

  Complaints(HostContext host, long lastMillis) {
    this.host = host;
    this.lastMillis = lastMillis;
  }

  void hear(long node) {
    heardNanos = new HashMap<>(heardNanos);
    heardNanos.values().removeIf(nanos -> host.hasPassed(lastMillis, nanos));
    heardNanos.put(node, host.nanos());
  }

  boolean include(long node) {
    Long nanos = heardNanos.get(node);
    return nanos != null && !host.hasPassed(lastMillis, nanos);
  }
}
