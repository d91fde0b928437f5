package io.tallyhall.wire;

/**
 * The cluster that a node belongs to, as its hello tells it.
 *
 * @param id 0 while the node has joined none
 * @param givenByAll whether every node of that cluster tells it, which those of 0.4.0 do not
 */
public record ClusterName(long id, boolean givenByAll) {
  public static final ClusterName NONE = new ClusterName(0, false);
}
