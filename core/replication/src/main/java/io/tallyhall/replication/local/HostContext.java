package io.tallyhall.replication.local;

import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Peers;
import io.tallyhall.raft.RaftClock;
import io.tallyhall.replication.ReplicationSettings;
import io.tallyhall.replication.persistence.ReplicaLog;
import io.tallyhall.replication.state.StateMachineFactories;
import io.tallyhall.storage.records.RecordStore;
import java.util.concurrent.TimeUnit;

/** What all the parts of a replica host share. */
public record HostContext(
    Environment environment,
    Peers peers,
    RecordStore records,
    ReplicaLog replicaLog,
    NodeRoom room,
    StateMachineFactories machines,
    ReplicationSettings settings,
    RaftClock raftClock) {

  public long self() {
    return peers.self();
  }

  public long nanos() {
    return environment.clock().nanos();
  }

  public boolean hasPassed(long millis, long sinceNanos) {
    return nanos() - sinceNanos >= TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
