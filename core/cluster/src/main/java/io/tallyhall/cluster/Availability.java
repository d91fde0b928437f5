package io.tallyhall.cluster;

import io.tallyhall.cluster.clock.MajorityClock;
import io.tallyhall.cluster.gossip.NodeReporter;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.host.ReplicaHost;

/** Whether a running node is in touch with a part of the cluster that can decide. */
final class Availability {
  /** Longer than an election, so that a load balancer keeps the node during a failover. */
  private static final long GRACE_MILLIS = 2_000;

  private final Timers timers;
  private final MajorityClock agreedClock;
  private final LocalReplicas replicas;
  private final ReplicaHost host;
  private final NodeReporter reporter;
  private long lastAvailableMillis;

  Availability(
      Timers timers,
      MajorityClock agreedClock,
      LocalReplicas replicas,
      ReplicaHost host,
      NodeReporter reporter) {
    this.timers = timers;
    this.agreedClock = agreedClock;
    this.replicas = replicas;
    this.host = host;
    this.reporter = reporter;
    this.lastAvailableMillis = timers.nowMillis();
  }

  void check() {
    if (agreedClock.isKnown() && seesALeader()) {
      lastAvailableMillis = timers.nowMillis();
    }
  }

  boolean isAvailable() {
    check();
    return timers.nowMillis() - lastAvailableMillis <= GRACE_MILLIS;
  }

  private boolean seesALeader() {
    return replicas.hasRanges() ? host.anyRangeIsInTouch() : reporter.wasAnswered();
  }
}
