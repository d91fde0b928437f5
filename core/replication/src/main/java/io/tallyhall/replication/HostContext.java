package io.tallyhall.replication;

import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Peers;
import io.tallyhall.storage.records.RecordStore;
import java.util.concurrent.TimeUnit;

/** What all the parts of a {@link ReplicaHost} share. */
record HostContext(
    Environment environment,
    Peers peers,
    RecordStore records,
    ReplicaLog replicaLog,
    StateMachineFactories machines,
    ReplicationSettings settings) {

  long self() {
    return peers.self();
  }

  long nanos() {
    return environment.clock().nanos();
  }

  boolean hasPassed(long millis, long sinceNanos) {
    return nanos() - sinceNanos >= TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
