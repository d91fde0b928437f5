package io.tallyhall.cluster.routes;

/**
 * What a cluster is for life. An only voter has nobody to ask whether its disk is old, so it may
 * trust that disk only where no range can ever have moved on without it.
 */
public enum ClusterKind {
  /** Each range has one replica. It admits no node and moves no replica. */
  SINGLE,

  /** Founded by three or more. An only voter is an accident there, and needs an operator. */
  REPLICATED;

  public static final int FEWEST_REPLICATED = 3;

  public static ClusterKind foundedBy(int founders) {
    return founders < FEWEST_REPLICATED ? SINGLE : REPLICATED;
  }
}
