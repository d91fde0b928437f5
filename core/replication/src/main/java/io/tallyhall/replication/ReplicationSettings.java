package io.tallyhall.replication;

/**
 * The host's bounds on memory, disk and bandwidth.
 *
 * @param checkpointBytes the log between checkpoints, unless twice the last checkpoint is more, or
 *     it grows very fast
 * @param keptLogBytes entries kept in memory, by all groups together, for followers that lag
 * @param snapshotBytesPerSecond for all the snapshots that a node sends
 * @param snapshotsAtOnce how many a node sends, and how many it receives, at one time, not counting
 *     the place that is kept for an urgent one
 * @param pinnedLogBytes further entries kept for a group while its image is being sent
 * @param leaderSearchesAtOnce how many leaderless replicas ask for votes or answers at one time,
 *     not counting those that a peer has called; and how many sleepers a peer's failure wakes in a
 *     tick
 * @param applyBytesPerStep a replica that is catching up must not hold up the groups that its node
 *     leads
 * @param keepLeftRecordsMillis how long a range's records outlast its replica, so that those of
 *     ranges which leave together are cut out together
 * @param tombstones beyond so many dropped replicas, the older half are forgotten
 */
public record ReplicationSettings(
    long checkpointBytes,
    long keptLogBytes,
    long snapshotBytesPerSecond,
    int snapshotsAtOnce,
    long pinnedLogBytes,
    int leaderSearchesAtOnce,
    int applyBytesPerStep,
    long keepLeftRecordsMillis,
    int tombstones) {
  private static final int TOMBSTONES = 1 << 16;
  private static final long KEEP_LEFT_RECORDS_MILLIS = 20_000;
  private static final long PINNED_LOG_BYTES = 256 << 20;
  private static final int LEADER_SEARCHES_AT_ONCE = 256;
  private static final int APPLY_BYTES_PER_STEP = 64 << 10;

  public static final ReplicationSettings DEFAULTS =
      new ReplicationSettings(48 << 20, 48 << 20, 1 << 30, 4);

  /** For tests: a few requests reach checkpoints and snapshots. */
  public static final ReplicationSettings TINY =
      new ReplicationSettings(8 << 10, 8 << 10, 256 << 10, 2);

  public ReplicationSettings(
      long checkpointBytes, long keptLogBytes, long snapshotBytesPerSecond, int snapshotsAtOnce) {
    this(
        checkpointBytes,
        keptLogBytes,
        snapshotBytesPerSecond,
        snapshotsAtOnce,
        PINNED_LOG_BYTES,
        LEADER_SEARCHES_AT_ONCE,
        APPLY_BYTES_PER_STEP,
        KEEP_LEFT_RECORDS_MILLIS,
        TOMBSTONES);
  }

  /** A snapshot is urgent if its group cannot commit without it. */
  public int snapshotPlaces(boolean urgent) {
    return snapshotsAtOnce + (urgent ? 1 : 0);
  }

  /** Smaller where the heap is. A restart holds the whole log since the checkpoint in memory. */
  public ReplicationSettings within(long heapBytes) {
    return new ReplicationSettings(
        Math.min(checkpointBytes, heapBytes / 40),
        Math.min(keptLogBytes, heapBytes / 16),
        snapshotBytesPerSecond,
        snapshotsAtOnce,
        Math.min(pinnedLogBytes, heapBytes / 16),
        leaderSearchesAtOnce,
        applyBytesPerStep,
        keepLeftRecordsMillis,
        tombstones);
  }
}
