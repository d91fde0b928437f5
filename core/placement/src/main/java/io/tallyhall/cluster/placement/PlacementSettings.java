package io.tallyhall.cluster.placement;

/**
 * When placement acts.
 *
 * @param minSplitRate requests a second below which no range is split for its load
 * @param maxRangeBytes records above which a range is split, for each day of retention
 * @param deadAfterMillis silence after which a node's replicas are rebuilt elsewhere
 * @param balance false to leave leaders and replicas where they are, short of repairs and drains
 */
public record PlacementSettings(
    int rangesPerFounder,
    double minSplitRate,
    long maxRangeBytes,
    long deadAfterMillis,
    boolean balance) {
  public static final PlacementSettings DEFAULTS =
      new PlacementSettings(4, 200, 2L << 30, 30_000, true);
}
