package io.tallyhall.node;

import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.replication.RangeMessenger;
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
 * @param expiringAtOnce how many of a range's expired holds may be on their way through its log,
 *     beside half as many that wait for home
 * @param wrapMessenger applied to what carries messages between ranges
 */
public record Tuning(
    StorageSettings storage,
    ReplicationSettings replication,
    PlacementSettings placement,
    UnaryOperator<StateMachine.Factory> wrapRanges,
    ReplicaListener observer,
    int expiringAtOnce,
    UnaryOperator<RangeMessenger> wrapMessenger) {
  private static final int EXPIRING_AT_ONCE = 2_000;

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

  public Tuning(
      StorageSettings storage,
      ReplicationSettings replication,
      PlacementSettings placement,
      UnaryOperator<StateMachine.Factory> wrapRanges,
      ReplicaListener observer) {
    this(
        storage,
        replication,
        placement,
        wrapRanges,
        observer,
        EXPIRING_AT_ONCE,
        UnaryOperator.identity());
  }

  public Tuning mergingAfter(long millis) {
    return with(storage, replication, placement.mergingAfter(millis));
  }

  /** With buffers that fit the heap, and that much memory outside it for the records' filters. */
  public Tuning within(long heapBytes, long indexMemoryBytes) {
    return with(
        storage.within(heapBytes).withMemoryBytes(indexMemoryBytes),
        replication.within(heapBytes),
        placement);
  }

  private Tuning with(
      StorageSettings storage, ReplicationSettings replication, PlacementSettings placement) {
    return new Tuning(
        storage, replication, placement, wrapRanges, observer, expiringAtOnce, wrapMessenger);
  }
}
