package io.tallyhall.cluster.placement;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.net.RpcEndpoint;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.cluster.routes.RouteCache;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.LedRange;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Splits the ranges that this node leads, and spreads the slices' leadership afterwards. */
public final class Splitter {
  /**
   * Asks a range's leader to split it. The reply says what that node knows of the range's bounds.
   */
  public record SplitRequest(long group, Bounds bounds, List<Position> points) {}

  /** The answer to an order; {@code noMemory} if the new ranges would not fit. */
  public record SplitReply(RangePage page, boolean noMemory) {}

  public static final RpcMethod<SplitRequest, SplitReply> SPLIT =
      new RpcMethod<>("split", SplitRequest.class, SplitReply.class);

  private static final long TIMEOUT_MILLIS = 5_000;
  private static final long DRAIN_POLL_MILLIS = 1;

  private record Proposed(SplitRequest order, long untilMillis) {}

  private final Timers timers;
  private final ReplicaHost host;
  private final LocalRanges ranges;
  private final LeadershipTransfer handover;
  private final HandoffHook hook;

  /** By the first position of each range that a proposed split will make or narrow. */
  private final Map<Position, Proposed> proposed = new TreeMap<>();

  private final Set<Long> draining = new HashSet<>();

  public Splitter(
      Timers timers,
      RpcEndpoint rpc,
      RouteCache routes,
      ReplicaHost host,
      LocalRanges ranges,
      LeadershipTransfer handover,
      HandoffHook hook) {
    this.timers = timers;
    this.host = host;
    this.ranges = ranges;
    this.handover = handover;
    this.hook = hook;
    rpc.serve(
        SPLIT,
        order -> {
          // Judged whole, so that an order of more cuts than one entry has is not left half done.
          boolean noMemory = lacksMemory(order);
          if (!noMemory) {
            propose(order);
          }
          return new SplitReply(
              routes.page(routes.within(order.bounds(), 2 * Groups.MAX_SPLIT_CHILDREN)), noMemory);
        });
  }

  boolean split(RangeDescriptor range, List<Position> points) {
    return propose(new SplitRequest(range.group(), range.bounds(), points));
  }

  boolean isSplitting(long group) {
    proposed.values().removeIf(split -> split.untilMillis() < timers.nowMillis());
    return hook.holdsUpSlice(group)
        || draining.contains(group)
        || proposed.values().stream().anyMatch(split -> split.order().group() == group);
  }

  public void changed(ReplicaView view) {
    Bounds bounds = view.bounds();
    Proposed split = bounds == null ? null : proposed.get(bounds.first());
    if (split == null
        || bounds == null
        || bounds.equals(split.order().bounds())
        || !view.serving()) {
      return;
    }
    proposed.remove(bounds.first());
    if (!SplitPoints.isSlice(bounds) || ranges.led(view.group()) == null) {
      return;
    }
    boolean whole = bounds.equals(Bounds.ofWorkspace(bounds.first()));
    Runnable spread = whole ? () -> {} : () -> handover.assignChild(view);
    hook.beforeSpreading(view.group(), bounds, spread);
  }

  private void retryIfDraining(SplitRequest order) {
    LedRange led = ranges.led(order.group());
    if (led != null && led.isDrainingForSplit() && draining.add(order.group())) {
      timers.after(
          DRAIN_POLL_MILLIS,
          () -> {
            draining.remove(order.group());
            propose(order);
          });
    }
  }

  private boolean lacksMemory(SplitRequest order) {
    ReplicaView view = host.view(order.group());
    Bounds bounds = view == null || !view.serving() ? null : view.bounds();
    return bounds != null
        && !SplitPoints.inside(bounds, order.points()).isEmpty()
        && !host.memory().fitsSplit(order.group(), order.points());
  }

  private boolean propose(SplitRequest order) {
    ReplicaView view = host.view(order.group());
    Bounds bounds = view == null ? null : view.bounds();
    List<Position> points = bounds == null ? List.of() : SplitPoints.inside(bounds, order.points());
    if (bounds == null || points.isEmpty()) {
      return false;
    }
    if (!host.split(order.group(), points)) {
      retryIfDraining(order);
      return false;
    }
    Proposed split =
        new Proposed(
            new SplitRequest(order.group(), bounds, points), timers.nowMillis() + TIMEOUT_MILLIS);
    proposed.put(bounds.first(), split);
    points.forEach(point -> proposed.put(point, split));
    return true;
  }
}
