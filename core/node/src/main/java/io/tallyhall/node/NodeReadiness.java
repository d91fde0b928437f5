package io.tallyhall.node;

import io.tallyhall.cluster.Service;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/**
 * Whether a node is ready, from what its lanes say. Its first readiness lets the next node be taken
 * away, so that waits for every lane. Afterwards it is ready while it can decide anything, as one
 * lane is. Lanes that join later, as all do at the end of an upgrade, therefore take no node out.
 */
public final class NodeReadiness {
  /**
   * One lane at one instant.
   *
   * @param behind it may have a range to make up, which it can learn of after it became ready
   */
  public record OfLane(
      boolean joined, boolean ready, boolean behind, boolean hasRanges, Service service) {}

  private final BooleanSupplier admitsLanes;
  private final AtomicBoolean hasBeenReady;

  NodeReadiness(BooleanSupplier admitsLanes, AtomicBoolean hasBeenReady) {
    this.hasBeenReady = hasBeenReady;
    this.admitsLanes = admitsLanes;
  }

  boolean judge(List<OfLane> lanes) {
    if (!hasBeenReady.get()) {
      boolean allMayJoin = admitsLanes.getAsBoolean();
      if (!lanes.getFirst().ready()
          || lanes.stream().anyMatch(OfLane::behind)
          || lanes.stream().anyMatch(lane -> !lane.ready() && (lane.joined() || allMayJoin))) {
        return false;
      }
      hasBeenReady.set(true);
    }
    List<OfLane> deciding = lanes.stream().filter(OfLane::hasRanges).toList();
    return deciding.isEmpty()
        ? lanes.getFirst().ready()
        : deciding.stream().anyMatch(OfLane::ready);
  }

  /** A node that is not ready serves all the same if it waits only for ranges with no leader. */
  boolean serves(List<OfLane> lanes) {
    return judge(lanes)
        || (lanes.stream().noneMatch(lane -> lane.service() == Service.CATCHES_UP)
            && lanes.stream()
                .anyMatch(lane -> lane.hasRanges() && lane.service() == Service.SERVES));
  }
}
