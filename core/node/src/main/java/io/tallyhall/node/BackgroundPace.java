package io.tallyhall.node;

import io.tallyhall.cluster.Cluster;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers.Lane;
import io.tallyhall.replication.host.ReplicaHost;
import io.tallyhall.storage.records.RecordStore;
import java.util.function.ObjDoubleConsumer;

/**
 * The one rule for work that no caller waits for: flushes, checkpoints, merges, copies and backups.
 * The fuller the node, the longer it rests between its pieces; the further behind it is, the
 * shorter. See journal/background-work.md.
 */
final class BackgroundPace {
  /** Each from 0, while that work keeps up, to 1, at which it gets no rest. */
  record Arrears(double flushes, double merges, double copies) {}

  /** Up to this share of the decision thread's time, nothing rests. */
  private static final double AMPLE_ROOM = 0.2;

  /** From this share on, calls queue behind any other work. */
  private static final double NO_ROOM = 0.7;

  /** Leaves each lane a tenth of a core, which is several times what a full node's records need. */
  private static final double LONGEST_REST = 9;

  /** Other threads seal and send what an export reads, which costs twice as much again. */
  private static final double EXPORT_COST = 3;

  private static final long INTERVAL_MILLIS = 250;

  private BackgroundPace() {}

  static void keep(
      Environment environment, Cluster cluster, ReplicaHost host, RecordStore records) {
    Runnable adjust =
        () -> {
          double busy = cluster.resources().busy();
          // Copies are what ends an overload.
          double copies = host.sendsUrgentSnapshot() || cluster.isOverloaded() ? 1 : 0;
          var arrears = new Arrears(records.flushArrears(), records.mergeArrears(), copies);
          set(environment.workers()::pace, cluster.isReady(), busy, arrears);
          host.setFullness(cluster.load().slow() == null ? busy : 1);
        };
    environment.timers().every(INTERVAL_MILLIS, adjust);
  }

  /**
   * {@code busy} counts the time that the decision thread waits for a core. A node that is not
   * ready has no callers to spare, and resting would only keep it from catching up.
   */
  static void set(
      ObjDoubleConsumer<Lane> restPerWork, boolean ready, double busy, Arrears arrears) {
    double fullness = Math.clamp((busy - AMPLE_ROOM) / (NO_ROOM - AMPLE_ROOM), 0, 1);
    double rest = ready ? LONGEST_REST * fullness * fullness : 0;
    restPerWork.accept(Lane.FLUSH, rest * (1 - arrears.flushes()));
    restPerWork.accept(Lane.MERGE, rest * (1 - arrears.merges()));
    restPerWork.accept(Lane.EXPORT, EXPORT_COST * rest * (1 - arrears.copies()));
  }
}
