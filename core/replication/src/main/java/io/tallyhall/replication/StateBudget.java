package io.tallyhall.replication;

import io.tallyhall.api.Position;

/** What a range's leader may know of the heap that its replicas' nodes have for their state. */
public interface StateBudget {
  /**
   * How much the group's state may grow before one of its nodes has used that share of its budget.
   * Negative if one already has.
   */
  long freeBytes(long group, double share);

  /** What this node's replicas take whose ranges lie wholly inside the position's workspace. */
  long bytesOfSlices(Position position);
}
