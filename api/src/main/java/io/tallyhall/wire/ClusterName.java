package io.tallyhall.wire;

/**
 * The cluster that a node belongs to, as its hello tells it.
 *
 * @param id 0 while the node has joined none
 */
public record ClusterName(long id) {
  public static final ClusterName NONE = new ClusterName(0);
}
