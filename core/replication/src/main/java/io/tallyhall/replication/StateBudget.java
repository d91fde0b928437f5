package io.tallyhall.replication;

import io.tallyhall.api.Position;

/**
 * What a range's leader may know of the room that its replicas' nodes have, mainly in their heaps.
 */
public interface StateBudget {
  /** The share of a budget beyond which nothing is admitted, for any workspace. */
  double MOST_ADMITTED = 1.25;

  /**
   * How much the group's state may grow before one of its nodes has used that share of its budget.
   * Negative if one already has. What a node has reserved counts as used, unless it has reserved
   * more than it has, as after an upgrade.
   */
  long freeBytes(long group, double share);

  /** The same, with all that is reserved counted, for what will itself reserve more. */
  long unreservedBytes(long group, double share);

  /** Of this node; see {@link Overbooking}. */
  boolean isOverbooked();

  /** What this node has reserved for the position's workspace; see {@link #workspaceBytes}. */
  long reservedBytes(long group, Position position, long inRange);

  /**
   * What the position's workspace takes, over all of its ranges, on the one of the group's nodes
   * where that is most.
   *
   * @param inRange what it takes in the group's own state
   */
  long workspaceBytes(long group, Position position, long inRange);

  /**
   * What would stay free on the fullest of this node and its peers, were one workspace to take
   * twice what any of them uses. No {@link #workspaceBytes} is more than that.
   */
  long spareBytes();

  /** The ranges of the position's workspace, of which the group is one. It visits each replica. */
  Spread spread(long group, Position position);

  /** False while so many of the group's nodes lack room for records that new keys must wait. */
  default boolean followersTakeNewKeys(long group) {
    return true;
  }

  /** For {@code status}, since the figures alone do not show whether anyone is refused. */
  default void noteRefusedWorkspace() {}

  /** A workspace may grow for as long as it then takes no more than is then free. */
  static boolean fitsShare(long takenBytes, long addedBytes, long freeBytes) {
    return takenBytes + addedBytes <= freeBytes - addedBytes;
  }
}
