package io.tallyhall.cluster.load;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.platform.Clock;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.LedRange;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleBinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The request rate of each replica here: measured if this node leads it, and otherwise as its
 * leader last said. A new leader's own measure starts from nothing, so for a while it keeps what it
 * was told.
 */
public final class NodeLoadMeter {
  private static final long WARM_UP_MILLIS = 2_000;
  private static final double SMOOTHING = 0.4;
  private static final double LASTING_SMOOTHING = 0.04;
  private static final double SURGE = 1.25;

  /** Any server has time to spare for a range with fewer requests a second. */
  private static final double LEAST_HOT_RATE = 20_000;

  /** Balancing cannot even out a range that has this many times a mean node's led load. */
  private static final double HOT_TIMES_THE_MEAN = 1.5;

  /** An overload that begins this soon after a copy is put down to the copy. */
  private static final long COPY_AFTERMATH_MILLIS = 2_000;

  /** Longer than a brief overload and the handovers there and back that it causes. */
  private static final long RECENT_MILLIS = 5_000;

  /** For this long after a split, the load is taken as it is: it was there before. */
  private static final long SPREAD_MILLIS = 8_000;

  /** Of the applied load. A smaller range's split hardly changes what this node seems to have. */
  private static final double LARGE_SPLIT = 0.1;

  /** A lower rate is taken for none. */
  private static final double LEAST_RATE = 0.1;

  /**
   * Leaders name only their active ranges, so one that has not been named for this long is idle.
   */
  private static final long UNNAMED_MILLIS = 5_000;

  private record Past(Load load, long atMillis) {}

  private static final class Gauge {
    double rate;

    /** Falls with the rate at once, and rises over several seconds. */
    double lasting;

    boolean leading;
    long roleSinceMillis;
    long heardMillis;
    @Nullable Bounds bounds;

    boolean isSurging() {
      return rate > SURGE * lasting;
    }
  }

  /** An agreed change that the views do not show yet. */
  private record PendingChange(double rate, boolean leads, boolean hosts, long untilMillis) {}

  private final Clock clock;
  private final LocalReplicas replicas;
  private final LocalRanges ranges;
  private final ResourceMeter resources;
  private final Focus focus;
  private final Map<Long, Gauge> gauges = new LinkedHashMap<>();

  /** The gauges that may show a rate. Only these are ever walked. */
  private final Map<Long, Gauge> active = new LinkedHashMap<>();

  private final Map<Long, PendingChange> pending = new LinkedHashMap<>();
  private final Queue<Past> recent = new ArrayDeque<>();
  private int leaders;
  private int emptyReplicas;
  private long splitMillis;
  private double recentLedRate;
  private long spreadMillis = Long.MIN_VALUE;
  private long copiesOverMillis = Long.MIN_VALUE;
  private boolean overloadedByRequests;
  private double hotRate = LEAST_HOT_RATE;
  private @Nullable SlowResource slow;
  private BooleanSupplier willing = () -> false;

  public NodeLoadMeter(
      Clock clock, LocalReplicas replicas, LocalRanges ranges, ResourceMeter resources) {
    this.resources = resources;
    this.clock = clock;
    this.replicas = replicas;
    this.ranges = ranges;
    this.focus = new Focus(replicas);
    this.splitMillis = clock.monotonicMillis();
  }

  /** Sets what {@link Load#open} depends on, beside the disk. */
  public void openWhile(BooleanSupplier condition) {
    willing = condition;
  }

  public void setSlow(@Nullable SlowResource resource) {
    slow = resource;
  }

  public void changed(ReplicaView view) {
    if (view.group() == Groups.DIRECTORY) {
      return;
    }
    long now = clock.monotonicMillis();
    Gauge gauge = gauges.get(view.group());
    if (gauge == null) {
      PendingChange change = pending.get(view.group());
      gauge = new Gauge();
      gauge.rate = change == null ? 0 : change.rate();
      gauge.roleSinceMillis = now;
      gauges.put(view.group(), gauge);
      active.put(view.group(), gauge);
      count(gauge, 1);
    }
    if (gauge.bounds != null && !gauge.bounds.equals(view.bounds())) {
      if (gauge.rate >= LARGE_SPLIT * actual().applied()) {
        splitMillis = now;
      }
      gauge.rate = 0;
      gauge.roleSinceMillis = now;
      spreadMillis = now + SPREAD_MILLIS;
    }
    if (gauge.leading != view.serving()) {
      gauge.roleSinceMillis = now;
    }
    count(gauge, -1);
    gauge.leading = view.serving();
    gauge.bounds = view.bounds();
    count(gauge, 1);
  }

  public void dropped(long group) {
    Gauge gauge = gauges.remove(group);
    if (gauge != null) {
      count(gauge, -1);
    }
    active.remove(group);
    pending.remove(group);
  }

  private void count(Gauge gauge, int change) {
    leaders += gauge.leading ? change : 0;
    emptyReplicas += gauge.bounds == null ? change : 0;
  }

  /** Call a few times a second. */
  public void measure(double meanLed) {
    hotRate = Math.max(LEAST_HOT_RATE, HOT_TIMES_THE_MEAN * meanLed);
    long now = clock.monotonicMillis();
    if (replicas.anyHasLearners() || arriving() > 0) {
      copiesOverMillis = now + COPY_AFTERMATH_MILLIS;
    }
    overloadedByRequests =
        ranges.isOverloaded() && (overloadedByRequests || now >= copiesOverMillis);
    resources.measure(overloadedByRequests);
    pending.values().removeIf(change -> change.untilMillis() < now);
    ranges.active().forEach(group -> active.computeIfAbsent(group, gauges::get));
    active.forEach(
        (group, gauge) -> {
          LedRange led = ranges.led(group);
          boolean warmingUp = now - gauge.roleSinceMillis < WARM_UP_MILLIS;
          if (led != null) {
            double measured = led.requestsPerSecond();
            gauge.rate =
                warmingUp
                    ? Math.max(gauge.rate, measured)
                    : gauge.rate + SMOOTHING * (measured - gauge.rate);
          }
          if (gauge.rate < LEAST_RATE || hasGoneUnnamed(group, gauge, now)) {
            gauge.rate = 0;
          }
          double rise = (warmingUp ? 1 : LASTING_SMOOTHING) * (gauge.rate - gauge.lasting);
          gauge.lasting = Math.min(gauge.rate, gauge.lasting + rise);
        });
    active.values().removeIf(gauge -> gauge.rate == 0);
    recentLedRate = Math.max(actual().led(), (1 - SMOOTHING) * recentLedRate);
    recent.removeIf(past -> now - past.atMillis() > RECENT_MILLIS);
    recent.add(new Past(expected(), now));
  }

  /** A range that waits for an election keeps its rate, which repair goes by. */
  private boolean hasGoneUnnamed(long group, Gauge gauge, long now) {
    ReplicaView view = replicas.view(group);
    if (gauge.leading || view == null || view.waitsFor() != ReplicaView.Wait.NOTHING) {
      gauge.heardMillis = now;
    }
    return now - Math.max(gauge.heardMillis, gauge.roleSinceMillis) > UNNAMED_MILLIS;
  }

  /**
   * Whether this node refuses requests, and did before its present copies began. Hurrying copies
   * that have caused an overload would only deepen it.
   */
  public boolean isOverloadedByRequests() {
    return overloadedByRequests;
  }

  /** Takes a leader's rates for replicas here. */
  public void hear(List<RangeLoad> loads) {
    for (RangeLoad load : loads) {
      Gauge gauge = gauges.get(load.group());
      if (gauge != null && !gauge.leading) {
        gauge.rate = load.rate();
        gauge.heardMillis = clock.monotonicMillis();
        active.put(load.group(), gauge);
      }
    }
  }

  /** Counts this node as leading and hosting the range, or not, for that long. */
  public void expect(long group, double rate, boolean leads, boolean hosts, long forMillis) {
    pending.put(group, new PendingChange(rate, leads, hosts, clock.monotonicMillis() + forMillis));
  }

  public void stopExpecting(long group) {
    pending.remove(group);
  }

  /** The led rate, without the dip while new ranges are not measured yet. */
  public double recentLedRate() {
    return recentLedRate;
  }

  public double rate(long group) {
    Gauge gauge = gauges.get(group);
    return gauge == null ? 0 : gauge.rate;
  }

  /** Whether the range alone makes its leader far busier than a mean node. */
  public boolean isHot(long group) {
    return rate(group) > hotRate;
  }

  /** Whether a led range's rate is well above what it has kept up for the last several seconds. */
  public boolean isSurging(long group) {
    Gauge gauge = gauges.get(group);
    return gauge != null && gauge.isSurging();
  }

  /** Whether the replica has had its present role and bounds for long enough to be measured. */
  public boolean isSteady(long group) {
    Gauge gauge = gauges.get(group);
    return gauge != null && clock.monotonicMillis() - gauge.roleSinceMillis >= WARM_UP_MILLIS;
  }

  /** False soon after a large split, while the children's rates are still too low. */
  public boolean isSteady() {
    return clock.monotonicMillis() - splitMillis >= WARM_UP_MILLIS;
  }

  /** Replicas that were agreed to or begun, and do not vote yet. */
  public long arriving() {
    return pending.entrySet().stream()
            .filter(entry -> entry.getValue().hosts() && !gauges.containsKey(entry.getKey()))
            .count()
        + emptyReplicas;
  }

  /** What placement walks in place of all replicas, so that idle ones cost it nothing. */
  public List<ReplicaView> inFocus() {
    return focus.with(active.keySet());
  }

  /** Brings other idle replicas into focus. */
  public void shiftFocus() {
    focus.shift();
  }

  /** The ranges served here that have a rate. */
  public Stream<RangeDescriptor> activeLed() {
    return active.keySet().stream()
        .filter(replicas::leads)
        .map(group -> RangeDescriptor.of(requireNonNull(replicas.view(group))))
        .filter(Objects::nonNull);
  }

  /** Of ranges that are served here, without the directory. */
  public List<RangeLoad> loadsOf(Stream<RangeDescriptor> led) {
    return led.filter(range -> range.group() != Groups.DIRECTORY)
        .map(
            range ->
                new RangeLoad(
                    range.group(),
                    Math.rint(rate(range.group())),
                    ranges.bytesWithin(range.bounds())))
        .toList();
  }

  /** As it is now. */
  public Load actual() {
    double led = 0;
    double applied = 0;
    for (Gauge gauge : active.values()) {
      led += gauge.leading ? gauge.rate : 0;
      applied += gauge.rate;
    }
    return new Load(
        led,
        applied,
        leaders,
        gauges.size(),
        willing.getAsBoolean() && ranges.hasRoom(),
        resources.busy(),
        resources.fixedWorkNanos(),
        slow);
  }

  /**
   * The load that this node has had throughout the last few seconds. A replica that has just come
   * counts at once, since unlike leadership it will not go back.
   */
  public Load recentLow() {
    Load present = expected();
    if (clock.monotonicMillis() < spreadMillis) {
      return present;
    }
    double surges =
        active.values().stream()
            .filter(Gauge::isSurging)
            .mapToDouble(gauge -> gauge.rate - gauge.lasting)
            .sum();
    Load low = recentExtreme(Math::min);
    return low.less(0, low.applied() - (present.applied() - surges));
  }

  /** The most that it has had in those seconds. */
  public Load recentHigh() {
    return recentExtreme(Math::max);
  }

  private Load recentExtreme(DoubleBinaryOperator pick) {
    Load load = expected();
    for (Past past : recent) {
      load = load.combine(past.load(), pick);
    }
    return load;
  }

  /** As it will be once the agreed changes are made. */
  public Load expected() {
    Load load = actual();
    for (Map.Entry<Long, PendingChange> entry : pending.entrySet()) {
      PendingChange change = entry.getValue();
      Gauge gauge = gauges.get(entry.getKey());
      load =
          load.plus(
              gauge == null ? change.rate() : gauge.rate,
              Boolean.compare(change.leads(), gauge != null && gauge.leading),
              Boolean.compare(change.hosts(), gauge != null));
    }
    return load;
  }
}
