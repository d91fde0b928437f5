package io.tallyhall.simulation;

import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.node.Tuning;
import io.tallyhall.replication.ReplicaListener;
import io.tallyhall.replication.ReplicationSettings;
import io.tallyhall.simulation.watch.ReplicaWatch;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.storage.StorageSettings;

/** Sizes so small that a few hundred requests reach seals, merges, checkpoints and snapshots. */
final class SmallSizes implements SimulatedCluster.Tuner {
  /** A node that is given up for dead counts as lost, and only a minority may be lost at once. */
  private static final long LONGER_THAN_ANY_OUTAGE_MS = 12_000;

  private final StorageSettings storage;
  private final ReplicationSettings replication;
  private final PlacementSettings placement;
  private final int expiringAtOnce;
  private final ReplicaWatch watch;

  SmallSizes(SeededRandom random, Scenario scenario, ReplicaWatch watch) {
    this.watch = watch;
    StorageSettings tiny = StorageSettings.TINY;
    storage =
        new StorageSettings(
            tiny.minSegmentBytes(),
            tiny.maxSegmentBytes(),
            random.pickInt(4, 8, 32, 256),
            tiny.blockBytes(),
            tiny.memoryBytes(),
            tiny.reserveBytes());
    replication =
        new ReplicationSettings(
            random.scaleBetween(1 << 10, 64 << 10),
            random.scaleBetween(1 << 8, 64 << 10),
            random.scaleBetween(64 << 10, 4 << 20),
            random.pickInt(1, 2),
            ReplicationSettings.DEFAULTS.pinnedLogBytes(),
            random.pickInt(2, 8, 256, 256),
            random.pickInt(1, 256, 64 << 10, 64 << 10),
            random.pickInt(0, 0, 4_000),
            ReplicationSettings.DEFAULTS.tombstones());
    var withoutMerges =
        new PlacementSettings(
            random.pickInt(1, 1, 2),
            random.chance(0.2) ? 20 : PlacementSettings.DEFAULTS.minSplitRate(),
            random.chance(0.2) ? 4 << 10 : PlacementSettings.DEFAULTS.maxRangeBytes(),
            scenario.usesUpTheMinority()
                ? LONGER_THAN_ANY_OUTAGE_MS
                : random.scaleBetween(1_000, 12_000),
            random.chance(0.7));
    expiringAtOnce = random.pickInt(1, 4, Tuning.DEFAULTS.expiringAtOnce());
    int mergeAfterMs = random.pickInt(0, 100, 400, 2_000);
    // From no draw of its own, so that recorded seeds keep their faults.
    placement =
        withoutMerges
            .mergingAfter(mergeAfterMs)
            .withCallsPerLane(mergeAfterMs % 400 == 0 ? mergeAfterMs / 2.0 : 0);
  }

  @Override
  public Tuning tune(Machine machine, ReplicaListener listener) {
    return new Tuning(
        storage.withMemoryBytes(machine.indexMemoryBytes()),
        replication,
        placement,
        ranges -> watch.watch(machine, ranges),
        listener,
        expiringAtOnce,
        messenger -> machine.rangeMessages().around(machine, messenger));
  }
}
