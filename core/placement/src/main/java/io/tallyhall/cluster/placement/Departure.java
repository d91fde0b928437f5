package io.tallyhall.cluster.placement;

/** Why a node gives away its replicas, whatever its load. */
public enum Departure {
  NONE,
  /** To any node that takes them. */
  DRAINING,
  /** Only to nodes that are well, and that keep the range's replicas as far apart. */
  SLOW
}
