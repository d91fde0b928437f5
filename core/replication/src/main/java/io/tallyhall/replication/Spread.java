package io.tallyhall.replication;

/**
 * A workspace's ranges, as one node sees them. Each has a copy of the workspace's limits.
 *
 * @param ranges in the whole cluster, with those of a split that is under way here
 * @param copiesHereBytes what the copies in the {@code rangesHere} take
 * @param freeBytes on the fullest node of the ranges that are here
 */
public record Spread(
    int ranges, int rangesHere, long copiesHereBytes, long freeBytes, PartyRows rowsHere) {
  /** Consensus, routes and a leader's queues, which a replica has beside its state. */
  public static final long REPLICA_BYTES = 16 << 10;

  /**
   * How much more the workspace takes here with that many ranges and copies of that size. The
   * ranges on other nodes count, since no node knows the others' room and a repair may bring any of
   * them.
   */
  public long bytesToCome(int newRanges, long copyBytes) {
    return Math.max(
        0, (newRanges - rangesHere) * REPLICA_BYTES + newRanges * copyBytes - copiesHereBytes);
  }
}
