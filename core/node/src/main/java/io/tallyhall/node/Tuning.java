package io.tallyhall.node;

import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.replication.ReplicaListener;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.ReplicationSettings;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.storage.StorageSettings;
import java.util.function.UnaryOperator;

/**
 * A node's sizes and thresholds. Simulation shrinks the sizes, and watches through the hooks.
 *
 * @param wrapRanges applied to the factory of range state machines before the host gets it
 * @param observer told of every change to a replica, after the node itself
 */
public record Tuning(
    StorageSettings storage,
    ReplicationSettings replication,
    PlacementSettings placement,
    UnaryOperator<StateMachine.Factory> wrapRanges,
    ReplicaListener observer) {
  public static final ReplicaListener NO_OBSERVER =
      new ReplicaListener() {
        @Override
        public void changed(ReplicaView replica) {}

        @Override
        public void dropped(ReplicaView last) {}
      };

  public static final Tuning DEFAULTS =
      new Tuning(
          StorageSettings.DEFAULT,
          ReplicationSettings.DEFAULTS,
          PlacementSettings.DEFAULTS,
          UnaryOperator.identity(),
          NO_OBSERVER);

  public Tuning withIndexMemory(long bytes) {
    return new Tuning(storage.withMemoryBytes(bytes), replication, placement, wrapRanges, observer);
  }
}
