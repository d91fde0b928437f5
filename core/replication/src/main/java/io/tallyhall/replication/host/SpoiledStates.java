package io.tallyhall.replication.host;

import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.replication.local.HostContext;
import io.tallyhall.replication.local.LocalReplica;
import io.tallyhall.replication.local.ReplicaRegistry;
import io.tallyhall.replication.persistence.LastGoodStates;
import io.tallyhall.replication.state.AppliedState;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.log.SharedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each stopped replica its last good state back, from the disk. Only then can the node take
 * checkpoints again, and so drop its log.
 */
final class SpoiledStates {
  private static final Logger LOG = LoggerFactory.getLogger(SpoiledStates.class);
  private static final long RETRY_MILLIS = 1_000;

  /** The disk has then failed, and a restart finds out what it has lost. */
  private static final int MOST_FAILURES = 30;

  private final HostContext host;
  private final SharedLog log;
  private final ReplicaRegistry replicas;
  private int failures;

  SpoiledStates(HostContext host, SharedLog log, ReplicaRegistry replicas) {
    this.host = host;
    this.log = log;
    this.replicas = replicas;
  }

  boolean exist() {
    return !spoiled().isEmpty();
  }

  /** Whether the last try has. */
  boolean haveFailed() {
    return failures > 0;
  }

  /** Makes one try. No checkpoint may be under way until {@code done} has run. */
  void replace(Runnable done) {
    Map<Long, Long> lastApplied = new HashMap<>();
    spoiled().forEach(each -> lastApplied.put(each.group(), each.raft().applied().index()));
    host.replicaLog().whenDurable(() -> read(lastApplied, done));
  }

  private List<LocalReplica> spoiled() {
    return replicas.stopped().stream().filter(LocalReplica::isSpoiled).toList();
  }

  private void read(Map<Long, Long> lastApplied, Runnable done) {
    Environment environment = host.environment();
    var reader = new LastGoodStates(environment.disk(), host.self(), log.files(), host.machines());
    environment.submitContained(
        Workers.Lane.EXPORT,
        "A stopped range's last good state is delayed",
        () -> reader.read(lastApplied),
        states -> take(states, lastApplied, done),
        cause -> failed(cause, done));
  }

  private void take(Map<Long, AppliedState> states, Map<Long, Long> lastApplied, Runnable done) {
    boolean lacksOne = false;
    for (LocalReplica replica : spoiled()) {
      // It may have taken a snapshot meanwhile, and stopped again.
      if (lastApplied.getOrDefault(replica.group(), 0L) == replica.raft().applied().index()) {
        AppliedState state = states.get(replica.group());
        if (state == null) {
          lacksOne = true;
        } else {
          Throwable unread = state.unreadBecause();
          if (unread != null) {
            host.environment().faults().contain("A stopped range cannot be backed up", unread);
          }
          replica.regain(state);
        }
      }
    }
    if (lacksOne) {
      failed(new DamagedException("the checkpoint and the log do not lead to it"), done);
    } else {
      failures = 0;
      done.run();
    }
  }

  private void failed(IOException cause, Runnable done) {
    if (++failures == MOST_FAILURES) {
      throw new UncheckedIOException("cannot read a stopped range's last good state", cause);
    }
    LOG.warn("Cannot read a stopped range's last good state: {}", cause.getMessage());
    host.environment().timers().after(RETRY_MILLIS, done);
  }
}
