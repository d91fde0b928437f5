package io.tallyhall.cluster;

import io.tallyhall.cluster.gossip.NodeReporter;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.platform.Peers;
import io.tallyhall.replication.ReplicaHost;
import io.tallyhall.replication.ReplicaView;
import java.util.List;

/** Whether a running node is in touch with a part of the cluster that can decide. */
final class Availability {
  /** Longer than an election, so that a failover takes no node out of a load balancer. */
  private static final long GRACE_MILLIS = 2_000;

  private final Wiring node;
  private final NodeReporter reporter;
  private long lastAvailableMillis;

  Availability(Wiring node, NodeReporter reporter) {
    this.node = node;
    this.reporter = reporter;
    this.lastAvailableMillis = node.nowMillis();
  }

  void check() {
    if (node.clock().isKnown() && seesALeader()) {
      lastAvailableMillis = node.nowMillis();
    }
  }

  boolean isAvailable() {
    check();
    return node.nowMillis() - lastAvailableMillis <= GRACE_MILLIS;
  }

  private boolean seesALeader() {
    List<ReplicaView> ranges =
        node.replicas().all().stream()
            .filter(view -> view.group() != ReplicaHost.DIRECTORY)
            .toList();
    return ranges.isEmpty()
        ? reporter.wasAnswered()
        : ranges.stream().anyMatch(view -> view.leader() != Peers.NOBODY);
  }
}
