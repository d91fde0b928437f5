package io.tallyhall.cluster.placement;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.cluster.wiring.Wiring;
import io.tallyhall.replication.LedRange;
import io.tallyhall.replication.ReplicaHost;
import io.tallyhall.replication.ReplicaView;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Splits the ranges that this node leads, and deals out the slices' leadership afterwards. */
public final class Splitter {
  /**
   * Asks a range's leader to split it. The reply says what that node knows of the range's bounds.
   *
   * @param stalled the workspace whose new ranges answer {@code moving} for {@code stallMillis}
   */
  public record Order(
      long group, Bounds bounds, List<Position> points, Position stalled, long stallMillis) {}

  /** The answer to an order; {@code noMemory} if the range's nodes cannot take more replicas. */
  public record Receipt(RangePage page, boolean noMemory) {}

  public static final RpcMethod<Order, Receipt> SPLIT =
      new RpcMethod<>("split", Order.class, Receipt.class);

  private static final long PATIENCE_MILLIS = 5_000;

  private record Proposed(Order order, long untilMillis) {}

  private final Wiring node;
  private final ReplicaHost host;
  private final LocalRanges ranges;
  private final LeadershipTransfer handover;

  /** By the first position of each range that a proposed split will make or narrow. */
  private final Map<Position, Proposed> proposed = new TreeMap<>();

  private final Set<Long> stalled = new HashSet<>();

  Splitter(Wiring node, ReplicaHost host, LocalRanges ranges, LeadershipTransfer handover) {
    this.node = node;
    this.host = host;
    this.ranges = ranges;
    this.handover = handover;
    node.calls()
        .serve(
            SPLIT,
            order -> {
              boolean noMemory = !propose(order) && lacksMemory(order);
              return new Receipt(
                  node.routes()
                      .page(
                          node.routes().within(order.bounds(), 2 * ReplicaHost.MAX_SPLIT_CHILDREN)),
                  noMemory);
            });
  }

  boolean split(RangeDescriptor range, List<Position> points) {
    return propose(new Order(range.group(), range.bounds(), points, Position.MIN, 0));
  }

  boolean isSplitting(long group) {
    proposed.values().removeIf(split -> split.untilMillis() < node.nowMillis());
    return stalled.contains(group)
        || proposed.values().stream().anyMatch(split -> split.order().group() == group);
  }

  void changed(ReplicaView view) {
    Bounds bounds = view.bounds();
    Proposed split = bounds == null ? null : proposed.get(bounds.first());
    if (split == null
        || bounds == null
        || bounds.equals(split.order().bounds())
        || !view.serving()) {
      return;
    }
    proposed.remove(bounds.first());
    Order order = split.order();
    LedRange led = ranges.led(view.group());
    if (!SplitPoints.isSlice(bounds) || led == null) {
      return;
    }
    boolean whole = bounds.equals(Bounds.ofWorkspace(bounds.first()));
    Runnable deal = whole ? () -> {} : () -> handover.deal(view);
    if (order.stallMillis() > 0 && bounds.first().workspace() == order.stalled().workspace()) {
      led.stall(order.stallMillis());
      stalled.add(view.group());
      node.after(
          order.stallMillis(),
          () -> {
            stalled.remove(view.group());
            deal.run();
          });
    } else {
      deal.run();
    }
  }

  private boolean lacksMemory(Order order) {
    ReplicaView view = host.view(order.group());
    Bounds bounds = view == null || !view.serving() ? null : view.bounds();
    int children = bounds == null ? 0 : SplitPoints.inside(bounds, order.points()).size();
    return children > 0 && !host.memory().fitsSplit(order.group(), children);
  }

  private boolean propose(Order order) {
    ReplicaView view = host.view(order.group());
    Bounds bounds = view == null ? null : view.bounds();
    List<Position> points = bounds == null ? List.of() : SplitPoints.inside(bounds, order.points());
    if (bounds == null || points.isEmpty() || !host.split(order.group(), points)) {
      return false;
    }
    Proposed split =
        new Proposed(
            new Order(order.group(), bounds, points, order.stalled(), order.stallMillis()),
            node.nowMillis() + PATIENCE_MILLIS);
    proposed.put(bounds.first(), split);
    points.forEach(point -> proposed.put(point, split));
    return true;
  }
}
