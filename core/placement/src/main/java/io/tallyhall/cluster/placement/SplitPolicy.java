package io.tallyhall.cluster.placement;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.directory.SharedSettingsCache;
import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.load.Storage;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.LedRange;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a led range is split automatically. A range may carry about a third of a mean node's
 * load, which is fine enough to balance with and no finer. A hot workspace gets ranges of its own.
 */
public final class SplitPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(SplitPolicy.class);
  private static final String SUDDEN_LOAD = "sudden load";
  private static final double SHARE_OF_MEAN = 0.35;

  /** Pieces are cut to this part of the limit, so that noise does not split them again. */
  private static final double HEADROOM = 0.8;

  /** A range this many times over the limit is split at once, and coarsely. */
  private static final double CLEAR_EXCESS = 3;

  /** Or a burst of a second would cut a workspace of an idle cluster into 64 ranges. */
  private static final double LEAST_CLEAR_LIMIT = 2_500;

  /** How many times its median range a node's mean range may be, with none of them hot. */
  private static final double MOST_SKEW = 4;

  /** A node with this many shares is in the way of balance. */
  private static final double OVERLOAD = 1.1;

  /** Without it, noise would sooner or later split a resting range that is just under the limit. */
  private static final double MARGIN_AT_REST = 1.25;

  /** Callers that resend inflate a rate for a second or two, and a split lasts an hour. */
  private static final long PATIENCE_MILLIS = 3_000;

  private static final long CLEAR_PATIENCE_MILLIS = 750;
  private static final long SIZE_CHECK_MILLIS = 2_000;

  /** Keeps a range's accounts small enough to move to another node, and to copy in memory. */
  private static final int RANGES_PER_STATE_BUDGET = 8;

  /** About two million subjects, whose rows a move ships and loads in a second or two. */
  private static final long MOST_SUBJECT_BYTES = 256 << 20;

  /**
   * Every usage read asks every slice, so only a rate that could saturate a node justifies more.
   */
  private static final int USUAL_MOST_WAYS = 64;

  /** Only ranges with requests count, since the others cost a node nothing. */
  private static final int USUAL_MOST_LED = 64;

  /** Ranges grow with the retention, but one must still be copied in a few minutes. */
  private static final int MOST_DAYS_IN_A_RANGE = 8;

  private static final int RANGES_PER_FULL_NODE = 16;

  private static final double SATURATING_RATE = 20_000;

  private final Site site;
  private final SharedSettingsCache sharedSettings;
  private final Splitter splitter;
  private final Tolerance tolerance;
  private final PlacementSettings settings;
  private final Map<Long, Long> hotSinceMillis = new HashMap<>();
  private long nextSizeCheckMillis;
  private long activeLed;

  public SplitPolicy(
      Site site,
      SharedSettingsCache sharedSettings,
      Splitter splitter,
      Tolerance tolerance,
      PlacementSettings settings) {
    this.site = site;
    this.sharedSettings = sharedSettings;
    this.splitter = splitter;
    this.tolerance = tolerance;
    this.settings = settings;
    this.nextSizeCheckMillis = site.nowMillis();
  }

  void tick() {
    if (!sharedSettings.isUpToDate()) {
      return;
    }
    long now = site.nowMillis();
    boolean checkSize = now >= nextSizeCheckMillis;
    nextSizeCheckMillis = checkSize ? now + SIZE_CHECK_MILLIS : nextSizeCheckMillis;
    Load own = site.meter().actual();
    activeLed = site.meter().activeLed().count();
    PeerLoads.Mean means = site.peerLoads().mean(own);
    hotSinceMillis.keySet().removeIf(group -> !site.replicas().leads(group));
    for (ReplicaView view : site.meter().inFocus()) {
      RangeDescriptor range = view.serving() ? RangeDescriptor.of(view) : null;
      LedRange led = site.ranges().led(view.group());
      if (range != null
          && led != null
          && !splitter.isSplitting(range.group())
          && !sharedSettings.isPinned(range.bounds())) {
        checkLoad(range, led, own, means);
        if (checkSize && site.ranges().bytesWithin(range.bounds()) > mostBytes(view, own)) {
          split(range, bySize(range.bounds(), mostBytes(view, own)), "size");
        } else if (checkSize) {
          long most = site.host().memory().use().budgetBytes() / RANGES_PER_STATE_BUDGET;
          led.accountsMidpoint(most).ifPresent(home -> split(range, List.of(home), "accounts"));
          led.subjectsMidpoint(Math.min(most, MOST_SUBJECT_BYTES))
              .ifPresent(row -> split(range, around(row, range.bounds()), "subjects"));
        }
      }
    }
  }

  /** No range is split for its load while it has fewer requests a second. */
  double mostRate() {
    return Math.max(
        settings.minSplitRate(),
        SHARE_OF_MEAN * site.peerLoads().mean(site.meter().actual()).led());
  }

  /** No range is split for its state while that takes less. */
  long mostHeapBytes() {
    return Math.min(
        site.host().memory().use().budgetBytes() / RANGES_PER_STATE_BUDGET, MOST_SUBJECT_BYTES);
  }

  /** A range on a nearly full node must be small enough to even out the room that others have. */
  long mostBytes(ReplicaView view, Load own) {
    double days = (double) sharedSettings.current().retentionMs() / TimeUnit.DAYS.toMillis(1);
    long most = (long) (settings.maxRangeBytes() * Math.clamp(days, 1, MOST_DAYS_IN_A_RANGE));
    Storage fullest = own.storage();
    Storage emptiest = null;
    for (PeerLoads.MemberLoad node : site.peerLoads().all().values()) {
      Storage storage = node.load().storage();
      if (view.voters().contains(node.member().id())) {
        fullest = storage.fill() > fullest.fill() ? storage : fullest;
      } else if (node.load().open() && storage.capacity() > 0) {
        emptiest = emptiest == null || storage.fill() < emptiest.fill() ? storage : emptiest;
      }
    }
    if (emptiest == null || !fullest.isNearlyFull()) {
      return most;
    }
    long piece = emptiest.capacity() / RANGES_PER_FULL_NODE;
    return emptiest.plus(piece).fill() < fullest.fill() ? Math.min(most, piece) : most;
  }

  private void checkLoad(RangeDescriptor range, LedRange led, Load own, PeerLoads.Mean mean) {
    long group = range.group();
    double rate = site.meter().traffic(group).rate();
    double limit = limit(mean.led());
    double margin = tolerance.isAtRest(false) ? MARGIN_AT_REST : 1;
    if (rate <= margin * limit
        || !site.meter().isKnown(group)
        || site.peerLoads().overview().members() == 1) {
      hotSinceMillis.remove(group);
      return;
    }

    long lasted = site.nowMillis() - hotSinceMillis.computeIfAbsent(group, _ -> site.nowMillis());
    // While load sets in, the mean lags behind; this node's other ranges are a fresher measure.
    double freshLimit = Math.max(Math.max(limit, LEAST_CLEAR_LIMIT), limit(otherLoad(own, rate)));
    if (lasted >= PATIENCE_MILLIS) {
      boolean inTheWay = own.cost() > margin * OVERLOAD * mean.cost() || rate > margin * 2 * limit;
      split(range, byLoad(range.bounds(), led, rate, limit, inTheWay), "load");
    } else if (lasted >= CLEAR_PATIENCE_MILLIS && rate > CLEAR_EXCESS * freshLimit) {
      split(range, byLoad(range.bounds(), led, rate, 2 * freshLimit, true), SUDDEN_LOAD);
    }
  }

  private double limit(double ledByANode) {
    double least = activeLed < USUAL_MOST_LED ? 0 : SATURATING_RATE;
    return Math.max(Math.max(least, settings.minSplitRate()), SHARE_OF_MEAN * ledByANode);
  }

  /** Bounded by the median range, or two hot ones here would each make the other look usual. */
  private double otherLoad(Load own, double rate) {
    double[] rates =
        site.replicas().led().stream()
            .mapToDouble(range -> site.meter().traffic(range.group()).rate())
            .sorted()
            .toArray();
    return Math.min(own.led() - rate, MOST_SKEW * rates.length * rates[(rates.length - 1) / 2]);
  }

  private void split(RangeDescriptor range, List<Position> points, String cause) {
    if (splitter.split(range.group(), points, cause.equals(SUDDEN_LOAD))) {
      hotSinceMillis.remove(range.group());
      LOG.debug("Splitting range {} for its {}, at {} points", range.group(), cause, points.size());
    }
  }

  /** A hot workspace is always isolated; other cuts are made only where they can help balance. */
  private static List<Position> byLoad(
      Bounds bounds, LedRange led, double rate, double limit, boolean inTheWay) {
    if (bounds.withinOneWorkspace()) {
      double indivisible =
          led.hotWorkspaces().stream().mapToDouble(LedRange.HotWorkspace::indivisibleShare).sum();
      return SplitPoints.evenly(
          bounds, inTheWay ? ways((1 - indivisible) * rate, limit, bounds.width()) : 1);
    }
    List<Position> points = new ArrayList<>();
    for (LedRange.HotWorkspace hot : led.hotWorkspaces()) {
      if (hot.share() * rate > limit / 2 && bounds.contains(hot.home())) {
        double divisible = hot.share() - hot.indivisibleShare();
        points.addAll(SplitPoints.spread(hot.home(), ways(divisible * rate, limit, 1)));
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

  private static List<Position> around(Position row, Bounds bounds) {
    return bounds.withinOneWorkspace()
        ? SplitPoints.evenly(bounds, 2)
        : SplitPoints.spread(row.firstOfWorkspace(), 1);
  }

  private List<Position> bySize(Bounds bounds, long mostBytes) {
    if (bounds.withinOneWorkspace()) {
      // No cut divides a subject, so halving around a large one would only make empty ranges.
      Position middle = site.ranges().midpoint(bounds).orElse(bounds.first());
      Bounds subject = new Bounds(middle.firstOfSubject(), middle.lastOfSubject());
      long divisible = site.ranges().bytesWithin(bounds) - site.ranges().bytesWithin(subject);
      return SplitPoints.evenly(bounds, divisible > mostBytes / 2 ? 2 : 1);
    }
    return site.ranges()
        .midpoint(bounds)
        .map(Position::firstOfWorkspace)
        .map(
            home ->
                home.equals(bounds.first())
                        || site.ranges().bytesWithin(Bounds.ofWorkspace(home)) > mostBytes / 4
                    ? SplitPoints.spread(home, 1)
                    : List.of(home))
        .orElse(List.of());
  }
}
