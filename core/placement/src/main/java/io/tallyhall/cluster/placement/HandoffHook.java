package io.tallyhall.cluster.placement;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.routes.RangeDescriptor;
import java.util.List;
import java.util.function.Consumer;

/** Lets a test hold up the last step of a move or a split, on the range's leader. */
public interface HandoffHook {
  /** Asked again and again while the move is ready for its last step. */
  boolean holdsUp(Move move);

  /** Passes on the ids of the slices that a split has just made, now or later. */
  void slicesMade(List<RangeDescriptor> slices, Consumer<List<Long>> deal);

  /** Whether that workspace's slices will be held up, so that all must be made at once. */
  boolean stallsSlicesOf(Position workspace);

  /** Whether the slice still waits to be spread. */
  boolean holdsUpSlice(long group);
}
