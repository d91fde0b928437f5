package io.tallyhall.cluster.placement;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.directory.SharedSettingsCache;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.LocalRanges;
import io.tallyhall.cluster.load.NodeLoadMeter;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.platform.Timers;
import io.tallyhall.replication.LedRange;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.replication.host.ReplicaHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a led range is split automatically. A range may carry about a third of a mean node's
 * load, which is fine enough to balance with and no finer, since ranges never merge. A hot
 * workspace gets ranges of its own.
 */
public final class SplitPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(SplitPolicy.class);
  private static final double SHARE_OF_MEAN = 0.35;

  /** Pieces are cut to this part of the limit, so that noise does not split them again. */
  private static final double HEADROOM = 0.8;

  /**
   * Growth of the mean by this factor means that load is setting in, and the measured rates lag.
   */
  private static final double RISE = 1.2;

  private static final long RISE_MILLIS = 2_000;

  /** Meanwhile only a range this many times over the limit is split, and coarsely. */
  private static final double CLEAR_EXCESS = 3;

  /** Without it, noise would sooner or later split a steady range that is just under the limit. */
  private static final double SETTLED_MARGIN = 1.15;

  /**
   * The margin applies once neither the mean nor the ranges led here have changed for this long.
   */
  private static final long SETTLED_AFTER_MILLIS = 5_000;

  /** How many times its median range a node's mean range may be, with none of them hot. */
  private static final double MOST_SKEW = 4;

  private static final double OVERLOAD = 1.1;

  /** Callers that resend inflate a rate for a second or two, and a split cannot be undone. */
  private static final long PATIENCE_MILLIS = 3_000;

  private static final long CLEAR_PATIENCE_MILLIS = 750;
  private static final long SIZE_CHECK_MILLIS = 2_000;

  /** Keeps a range's accounts small enough to move to another node, and to copy in memory. */
  private static final int RANGES_PER_STATE_BUDGET = 8;

  /**
   * Every usage read asks every slice, so only a rate that could saturate a node justifies more.
   */
  private static final int USUAL_MOST_WAYS = 64;

  private static final int USUAL_MOST_LED = 64;
  private static final double SATURATING_RATE = 20_000;

  private final Timers timers;
  private final LocalReplicas replicas;
  private final SharedSettingsCache sharedSettings;
  private final ReplicaHost host;
  private final NodeLoadMeter meter;
  private final PeerLoads peerLoads;
  private final Splitter splitter;
  private final LocalRanges ranges;
  private final PlacementSettings settings;
  private final Map<Long, Long> hotSinceMillis = new HashMap<>();
  private long nextSizeCheckMillis;
  private double calmMean;
  private int ledRanges;
  private long changedMillis;
  private long risingUntilMillis = Long.MIN_VALUE;

  public SplitPolicy(
      Timers timers,
      LocalReplicas replicas,
      SharedSettingsCache sharedSettings,
      ReplicaHost host,
      NodeLoadMeter meter,
      PeerLoads peerLoads,
      Splitter splitter,
      LocalRanges ranges,
      PlacementSettings settings) {
    this.timers = timers;
    this.replicas = replicas;
    this.sharedSettings = sharedSettings;
    this.host = host;
    this.meter = meter;
    this.peerLoads = peerLoads;
    this.splitter = splitter;
    this.ranges = ranges;
    this.settings = settings;
    this.nextSizeCheckMillis = timers.nowMillis();
  }

  void tick() {
    if (!sharedSettings.isUpToDate()) {
      return;
    }
    long now = timers.nowMillis();
    boolean checkSize = now >= nextSizeCheckMillis;
    nextSizeCheckMillis = checkSize ? now + SIZE_CHECK_MILLIS : nextSizeCheckMillis;
    Load own = meter.actual();
    PeerLoads.Mean means = peerLoads.mean(own);
    double mean = means.led();
    if (mean > RISE * calmMean) {
      risingUntilMillis = now + RISE_MILLIS;
    }
    if (now < risingUntilMillis || own.leaders() != ledRanges) {
      ledRanges = own.leaders();
      changedMillis = now;
    }
    calmMean = mean > RISE * calmMean ? mean : Math.min(calmMean, mean);
    hotSinceMillis.keySet().removeIf(group -> !replicas.leads(group));
    for (ReplicaView view : meter.inFocus()) {
      RangeDescriptor range = view.serving() ? RangeDescriptor.of(view) : null;
      LedRange led = ranges.led(view.group());
      if (range != null
          && led != null
          && !splitter.isSplitting(range.group())
          && !sharedSettings.isPinned(range.bounds())) {
        checkLoad(range, led, own, means);
        if (checkSize && ranges.bytesWithin(range.bounds()) > settings.maxRangeBytes()) {
          split(range, bySize(range.bounds()), "size");
        } else if (checkSize) {
          long most = host.memory().use().budgetBytes() / RANGES_PER_STATE_BUDGET;
          led.accountsMidpoint(most).ifPresent(home -> split(range, List.of(home), "accounts"));
        }
      }
    }
  }

  private void checkLoad(RangeDescriptor range, LedRange led, Load own, PeerLoads.Mean means) {
    long now = timers.nowMillis();
    double mean = means.led();
    double rate = meter.traffic(range.group()).rate();
    if (rate <= settings.minSplitRate()) {
      hotSinceMillis.remove(range.group());
      return;
    }
    boolean rising = now < risingUntilMillis;
    // While load sets in, the mean lags behind; this node's other ranges are a fresher measure.
    double share = rising ? Math.max(mean, otherLoad(own, rate)) : mean;
    double limit = Math.max(settings.minSplitRate(), SHARE_OF_MEAN * share);
    limit = own.leaders() < USUAL_MOST_LED ? limit : Math.max(limit, SATURATING_RATE);
    double margin = now - changedMillis > SETTLED_AFTER_MILLIS ? SETTLED_MARGIN : 1;
    boolean clearlyOver = rate > CLEAR_EXCESS * limit;
    boolean over =
        meter.isKnown(range.group()) && (clearlyOver || (!rising && rate > margin * limit));
    if (!over || peerLoads.overview().members() == 1) {
      hotSinceMillis.remove(range.group());
    } else if (now - hotSinceMillis.computeIfAbsent(range.group(), _ -> now)
        >= (clearlyOver ? CLEAR_PATIENCE_MILLIS : PATIENCE_MILLIS)) {
      boolean inTheWay = own.cost() > margin * OVERLOAD * means.cost() || rate > margin * 2 * limit;
      split(range, byLoad(range.bounds(), led, rate, rising ? 2 * limit : limit, inTheWay), "load");
    }
  }

  /** Bounded by the median range, or two hot ones here would each make the other look usual. */
  private double otherLoad(Load own, double rate) {
    double[] rates =
        replicas.led().stream()
            .mapToDouble(range -> meter.traffic(range.group()).rate())
            .sorted()
            .toArray();
    return Math.min(own.led() - rate, MOST_SKEW * rates.length * rates[(rates.length - 1) / 2]);
  }

  private void split(RangeDescriptor range, List<Position> points, String cause) {
    if (splitter.split(range.group(), points)) {
      hotSinceMillis.remove(range.group());
      LOG.debug("Splitting range {} for its {}, at {} points", range.group(), cause, points.size());
    }
  }

  /** A hot workspace is always isolated; other cuts are made only where they can help balance. */
  private static List<Position> byLoad(
      Bounds bounds, LedRange led, double rate, double limit, boolean inTheWay) {
    if (bounds.isSlice()) {
      return SplitPoints.evenly(bounds, inTheWay ? ways(rate, limit, bounds.width()) : 1);
    }
    List<Position> points = new ArrayList<>();
    for (LedRange.HotWorkspace hot : led.hotWorkspaces()) {
      if (hot.share() * rate > limit / 2 && bounds.contains(hot.home())) {
        points.addAll(SplitPoints.spread(hot.home(), ways(hot.share() * rate, limit, 1)));
      }
    }
    return points.isEmpty() && inTheWay ? led.loadMidpoint().stream().toList() : points;
  }

  /** A power of two, so that later cuts and an operator's fall on the same points. */
  private static int ways(double rate, double limit, double width) {
    int ways = 1;
    while (rate / ways > HEADROOM * limit
        && ways < USUAL_MOST_WAYS
        && (2 * ways <= width * USUAL_MOST_WAYS || rate / ways > SATURATING_RATE)) {
      ways *= 2;
    }
    return ways;
  }

  private List<Position> bySize(Bounds bounds) {
    if (bounds.isSlice()) {
      return SplitPoints.evenly(bounds, 2);
    }
    return ranges
        .midpoint(bounds)
        .map(Position::firstOfWorkspace)
        .map(
            home ->
                home.equals(bounds.first())
                        || ranges.bytesWithin(Bounds.ofWorkspace(home))
                            > settings.maxRangeBytes() / 4
                    ? SplitPoints.spread(home, 1)
                    : List.of(home))
        .orElse(List.of());
  }
}
