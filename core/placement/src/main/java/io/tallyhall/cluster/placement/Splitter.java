package io.tallyhall.cluster.placement;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.net.RpcMethod;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.cluster.routes.RangePage;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.LedRange;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Splits the ranges that this node leads. Every range costs its replicas something in each turn, so
 * a hot one gives up a slice at a time, each once the last has found a taker.
 */
public final class Splitter {
  /**
   * Asks a range's leader to split it. The reply says what that node knows of the range's bounds.
   */
  public record SplitRequest(long group, Bounds bounds, List<Position> points) {}

  /** The answer to an order; {@code noMemory} if the new ranges would not fit. */
  public record SplitReply(RangePage page, boolean noMemory) {}

  /** How soon the slices of a split should leave. */
  public enum Haste {
    /** When balancing comes to them. */
    NONE,
    /** A hot range that its node carries: one at a time, so that no caller notices. */
    STEADY,
    /** Load has just set in, and may be far more than its node has let in: all at once. */
    SUDDEN
  }

  /** Where slices go. */
  public interface Spreading {
    /** A split has made a slice on this node. */
    void spread(long slice, Haste haste);

    /** Whether every slice here has a taker, or should stay. */
    boolean isReadyForASlice();
  }

  public static final RpcMethod<SplitRequest, SplitReply> SPLIT =
      new RpcMethod<>("split", SplitRequest.class, SplitReply.class);

  /** After this long, what is left of an order is cut at once. */
  private static final long SLICING_MILLIS = 20_000;

  /** An order of more cuts would take too long by slices. */
  private static final int MOST_SLICED = 65;

  private static final long SLICE_GAP_MILLIS = 60;
  private static final long POLL_MILLIS = 10;
  private static final long DRAIN_POLL_MILLIS = 1;
  private static final long APPLY_TIMEOUT_MILLIS = 5_000;

  /** The cuts that are still to be made in what was one range. */
  private static final class Order {
    final NavigableSet<Position> points;
    final Haste haste;
    final long slicingUntilMillis;
    long group;
    Position first = Position.MIN;
    List<Position> proposed = List.of();
    long proposedMillis;

    Order(List<Position> points, Haste haste, boolean bySlices, long nowMillis) {
      this.points = new TreeSet<>(points);

      this.haste = haste;
      this.slicingUntilMillis = nowMillis + (bySlices ? SLICING_MILLIS : 0);
      this.proposedMillis = nowMillis - SLICE_GAP_MILLIS;
    }
  }

  private final Site site;
  private final HandoffHook hook;
  private final List<Order> orders = new ArrayList<>();
  private @Nullable Spreading spreading;

  public Splitter(Site site, HandoffHook hook) {
    this.site = site;
    this.hook = hook;
    site.rpc()
        .serve(
            SPLIT,
            order -> {
              // Judged whole, so that an order of more cuts than one entry has is not left half
              // done.
              boolean noMemory = !isSplitting(order.group()) && lacksMemory(order);
              if (!noMemory) {
                split(order.group(), order.points(), false);
              }
              return new SplitReply(
                  site.routes()
                      .page(site.routes().within(order.bounds(), 2 * Groups.MAX_SPLIT_CHILDREN)),
                  noMemory);
            });
  }

  public void spreadBy(Spreading balancer) {
    spreading = balancer;
  }

  /** False unless a cut has been proposed, or is about to be. */
  boolean split(long group, List<Position> points, boolean forSuddenLoad) {
    Bounds bounds = ledBounds(group);
    List<Position> inside = bounds == null ? List.of() : SplitPoints.inside(bounds, points);
    if (inside.isEmpty() || orders.stream().anyMatch(order -> order.group == group)) {
      return false;
    }
    Haste haste = forSuddenLoad ? Haste.SUDDEN : isHot(group) ? Haste.STEADY : Haste.NONE;
    boolean bySlices =
        haste == Haste.STEADY
            && inside.size() <= MOST_SLICED
            && !hook.stallsSlicesOf(inside.getFirst());
    Order order = new Order(inside, haste, bySlices, site.nowMillis());
    orders.add(order);
    advance(order);
    return orders.contains(order);
  }

  boolean isSplitting(long group) {
    return hook.holdsUpSlice(group) || orders.stream().anyMatch(order -> order.group == group);
  }

  private void advance(Order order) {
    long pauseMillis = step(order);
    if (pauseMillis < 0) {
      orders.remove(order);
    } else {
      site.timers().after(pauseMillis, () -> advance(order));
    }
  }

  /** Returns when to look again, or -1 if the order is done or is no longer this node's. */
  private long step(Order order) {
    long sinceProposal = site.nowMillis() - order.proposedMillis;
    if (!order.proposed.isEmpty()) {
      if (!site.routes().isBoundary(order.proposed.getFirst())) {
        boolean mayApply =
            site.replicas().leads(order.group) && sinceProposal < APPLY_TIMEOUT_MILLIS;
        return mayApply ? DRAIN_POLL_MILLIS : -1;
      }
      announceSlices(order);
      order.proposed.forEach(order.points::remove);
      order.proposed = List.of();
    }

    RangeDescriptor range =
        order.points.isEmpty() ? null : site.routes().owner(order.points.last());
    Bounds bounds = range == null ? null : ledBounds(range.group());
    if (range == null || bounds == null) {
      return -1;
    }
    order.group = range.group();
    List<Position> cuts = SplitPoints.inside(bounds, order.points);
    if (goesBySlices(order)) {
      if (sinceProposal < SLICE_GAP_MILLIS
          || !site.meter().isKnown(order.group)
          || !requireNonNull(spreading).isReadyForASlice()) {
        return POLL_MILLIS;
      }
      cuts = nextCuts(cuts);
    }

    if (cuts.isEmpty() || !site.host().split(order.group, cuts)) {
      LedRange led = site.ranges().led(order.group);
      return led != null && led.isDrainingForSplit() ? DRAIN_POLL_MILLIS : -1;
    }
    order.first = bounds.first();
    order.proposed = cuts;
    order.proposedMillis = site.nowMillis();
    return DRAIN_POLL_MILLIS;
  }

  /** An overloaded leader cannot wait for takers one by one. */
  private boolean goesBySlices(Order order) {
    return site.nowMillis() < order.slicingUntilMillis
        && !site.meter().isOverloaded()
        && (isHot(order.group) || !site.meter().isKnown(order.group));
  }

  private boolean isHot(long group) {
    return site.meter().traffic(group).rate() >= NodeLoadMeter.LEAST_HOT_RATE;
  }

  private void announceSlices(Order order) {
    Stream.concat(Stream.of(order.first), order.proposed.stream())
        .map(site.routes()::owner)
        .filter(range -> range != null && range.bounds().withinOneWorkspace())
        .forEach(
            slice ->
                hook.sliceMade(
                    slice.group(),
                    slice.bounds(),
                    () -> requireNonNull(spreading).spread(slice.group(), order.haste)));
  }

  /** First the workspace's own edges. Then slices from the top, so that its home stays here. */
  private static List<Position> nextCuts(List<Position> cuts) {
    List<Position> edges = cuts.stream().filter(cut -> cut.equals(cut.firstOfWorkspace())).toList();
    return edges.isEmpty() ? cuts.subList(Math.max(0, cuts.size() - 1), cuts.size()) : edges;
  }

  private @Nullable Bounds ledBounds(long group) {
    ReplicaView view = site.host().view(group);
    return view == null || !view.serving() ? null : view.bounds();
  }

  private boolean lacksMemory(SplitRequest order) {
    Bounds bounds = ledBounds(order.group());
    return bounds != null
        && !SplitPoints.inside(bounds, order.points()).isEmpty()
        && !site.host().memory().fitsSplit(order.group(), order.points());
  }
}
