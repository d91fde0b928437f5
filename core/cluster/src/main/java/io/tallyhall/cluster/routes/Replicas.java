package io.tallyhall.cluster.routes;


/** How many voters a group should have. */
public final class Replicas {
  private Replicas() {}

  /** The configured number, or the largest odd number that the cluster has nodes for. */
  public static int wanted(int members, int configured) {
    return Math.clamp(members % 2 == 0 ? members - 1 : members, 1, configured);
  }
}
