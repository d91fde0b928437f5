package io.tallyhall.replication.local;

import io.tallyhall.replication.persistence.ReplicaLogRecord.Recovered;

/**
 * Logs which replicas have recovered. A boot note shows only that nothing was forgotten since the
 * lineage began, and the disk may have been old by then. So only these replicas are resumed.
 */
final class RecoveryMarks {
  private final HostContext host;
  private boolean mayLog;

  RecoveryMarks(HostContext host) {
    this.host = host;
  }

  /** True once, when the cluster's format first allows marks. */
  boolean becomePossible() {
    boolean before = mayLog;
    mayLog = host.peers().allReadFormat6();
    return mayLog && !before;
  }

  /** An old disk may have forgotten the children of an older split, which must still recover. */
  void markIfRecovered(LocalReplica replica) {
    if (mayLog
        && !replica.isMarkedRecovered
        && replica.raft().hasRecovered()
        && replica.hasAppliedAllOlderSplits()) {
      mark(replica);
    }
  }

  void mark(LocalReplica replica) {
    if (mayLog) {
      replica.isMarkedRecovered = true;
      logAgain(replica);
    }
  }

  /** For a checkpoint, which drops the log. */
  void logAgain(LocalReplica replica) {
    if (replica.isMarkedRecovered) {
      host.replicaLog().write(new Recovered(replica.group(), host.replicaLog().lineage()));
    }
  }
}
