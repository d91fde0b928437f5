package io.tallyhall.wire;

/**
 * The cluster that a node belongs to, as its hello tells it.
 *
 * @param id 0 while the node has joined none
 * @param epoch rises when the cluster is adopted or restored
 */
public record ClusterName(long id, long epoch) {
  public static final ClusterName NONE = new ClusterName(0, 0);
}
