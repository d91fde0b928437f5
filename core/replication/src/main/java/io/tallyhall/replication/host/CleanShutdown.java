package io.tallyhall.replication.host;

import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import java.util.function.LongBinaryOperator;

/**
 * Stops every replica and stores its seal, so that the next start need not hear from every peer.
 */
public final class CleanShutdown {
  private static final long POLL_MILLIS = 5;

  /** A replica that no peer has answered by then restarts as after a crash. */
  private static final long NEAR_TIMEOUT_MILLIS = 1_000;

  private static final long LONGEST_TIMEOUT_MILLIS = 4_500;

  private final HostContext host;
  private final ReplicaRegistry replicas;
  private final Runnable done;
  private final long sinceNanos;
  private final long timeoutMillis;

  public CleanShutdown(
      HostContext host, ReplicaRegistry replicas, LongBinaryOperator stretch, Runnable done) {
    this.host = host;
    this.replicas = replicas;
    this.done = done;
    this.sinceNanos = host.nanos();
    long forFarthest =
        replicas.all().stream()
            .flatMap(replica -> replica.raft().membership().voters().stream())
            .mapToLong(node -> stretch.applyAsLong(node, NEAR_TIMEOUT_MILLIS))
            .max()
            .orElse(NEAR_TIMEOUT_MILLIS);
    this.timeoutMillis = Math.min(forFarthest, LONGEST_TIMEOUT_MILLIS);
  }

  public void run() {
    boolean allSealed = true;
    for (LocalReplica replica : replicas.all()) {
      allSealed &= replica.stopCleanly();
    }
    if (allSealed || host.hasPassed(timeoutMillis, sinceNanos)) {
      host.replicaLog().whenDurable(done);
    } else {
      host.environment().timers().after(POLL_MILLIS, this::run);
    }
  }
}
