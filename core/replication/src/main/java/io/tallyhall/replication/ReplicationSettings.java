package io.tallyhall.replication;

/**
 * The host's bounds on memory, disk and bandwidth.
 *
 * @param checkpointBytes a group is checkpointed after about this much log
 * @param logBytes above this much shared log, the groups that pin its oldest part are checkpointed
 * @param snapshotBytesPerSecond for all the snapshots that a node sends
 * @param snapshotsAtOnce how many a node sends, and how many it receives, at one time
 */
public record ReplicationSettings(
    long checkpointBytes, long logBytes, long snapshotBytesPerSecond, int snapshotsAtOnce) {
  public static final ReplicationSettings DEFAULTS =
      new ReplicationSettings(16 << 20, 48 << 20, 64 << 20, 2);
}
