package io.tallyhall.cluster.placement;

/**
 * When placement acts.
 *
 * @param minSplitRate requests a second below which no range is split for its load
 * @param maxRangeBytes records above which a range is split, for each day of retention
 * @param deadAfterMillis silence after which a node's replicas are rebuilt elsewhere
 * @param balance false to leave leaders and replicas where they are, short of repairs and drains
 * @param mergeAfterMillis how long neighbours must have been cold to merge; 0 merges none
 * @param callsPerLane a second; a node opens a further lane for each this many. 0 uses all lanes.
 */
public record PlacementSettings(
    int rangesPerFounder,
    double minSplitRate,
    long maxRangeBytes,
    long deadAfterMillis,
    boolean balance,
    long mergeAfterMillis,
    double callsPerLane) {
  public static final PlacementSettings DEFAULTS =
      new PlacementSettings(4, 200, 2L << 30, 30_000, true, 3_600_000, 300_000);

  /** With no merges, and every lane in use. */
  public PlacementSettings(
      int rangesPerFounder,
      double minSplitRate,
      long maxRangeBytes,
      long deadAfterMillis,
      boolean balance) {
    this(rangesPerFounder, minSplitRate, maxRangeBytes, deadAfterMillis, balance, 0, 0);
  }

  public PlacementSettings mergingAfter(long millis) {
    return new PlacementSettings(
        rangesPerFounder,
        minSplitRate,
        maxRangeBytes,
        deadAfterMillis,
        balance,
        millis,
        callsPerLane);
  }

  public PlacementSettings withCallsPerLane(double calls) {
    return new PlacementSettings(
        rangesPerFounder,
        minSplitRate,
        maxRangeBytes,
        deadAfterMillis,
        balance,
        mergeAfterMillis,
        calls);
  }
}
