package io.tallyhall.cluster.placement;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;

/** Lets a test hold up the last step of a move or a split, on the range's leader. */
public interface HandoffHook {
  /** Asked again and again while the move is ready for its last step. */
  boolean holdsUp(Move move);

  /** Runs {@code spread}, now or later, for a slice that a split has just made. */
  void sliceMade(long group, Bounds slice, Runnable spread);

  /** Whether that workspace's slices will be held up, so that all must be made at once. */
  boolean stallsSlicesOf(Position workspace);

  /** Whether the slice still waits to be spread. */
  boolean holdsUpSlice(long group);
}
