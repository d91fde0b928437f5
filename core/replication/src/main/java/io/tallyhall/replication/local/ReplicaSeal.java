package io.tallyhall.replication.local;

import io.tallyhall.raft.Raft;
import io.tallyhall.raft.Seal;
import io.tallyhall.replication.persistence.ReplicaLogRecord.Sealed;
import org.jspecify.annotations.Nullable;

/** Keeps one replica's {@link Seal} in the log, for as long as some run might redeem it. */
public final class ReplicaSeal {
  private final HostContext host;
  private final long group;
  private @Nullable Sealed unspent;

  ReplicaSeal(HostContext host, long group) {
    this.host = host;
    this.group = group;
  }

  void store(Seal seal) {
    host.replicaLog().write(new Sealed(group, seal, wallMillis()));
  }

  /**
   * The holder may run 0.4.0, which keeps a seal for ever, or its clocks may have stood still. So
   * this node's time of day must allow it too.
   */
  void found(Sealed stored, Raft raft, boolean damaged) {
    if (!stored.seal().equals(Seal.SPENT)) {
      boolean expired =
          stored.wallMillis() == Sealed.UNDATED
              || Seal.hasExpired(stored.wallMillis(), wallMillis());
      unspent = stored;
      raft.restartedFrom(stored.seal(), !damaged && !expired);
    }
  }

  /**
   * Gives a seal of 0.4.0 the time of the node's last entry, since the stop came no earlier. That
   * is stored, or an entry that this run logs could lengthen the seal's life on a later start.
   */
  void dateIfUndated(Raft raft, boolean damaged) {
    if (unspent != null && unspent.wallMillis() == Sealed.UNDATED && !damaged) {
      long stampMs = Math.max(host.machines().ranges().latestStampMs(), Sealed.UNDATED + 1);
      found(new Sealed(group, unspent.seal(), stampMs), raft, false);
      if (host.replicaLog().hasRoom()) {
        logAgain();
      }
    }
  }

  void spent() {
    unspent = null;
    if (host.replicaLog().hasRoom()) {
      host.replicaLog().write(new Sealed(group, Seal.SPENT, Sealed.UNDATED));
    }
  }

  /** For a checkpoint, which drops the log: a later run must still know which holder to outwait. */
  public void logAgain() {
    if (unspent != null) {
      host.replicaLog().write(unspent);
    }
  }

  private long wallMillis() {
    return host.environment().clock().wallMillis();
  }
}
