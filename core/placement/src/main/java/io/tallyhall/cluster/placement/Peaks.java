package io.tallyhall.cluster.placement;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.replication.ReplicaView;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The highest load that each replica here has had lately, as a share of the load at which a range
 * is split. Followers keep it too, so it outlasts a change of leader.
 */
final class Peaks {
  /** A peak is forgotten up to one such part of the span late. */
  private static final int PARTS = 4;

  /** About as long as load must last to split a range. */
  private static final double SMOOTHING_MILLIS = 3_000;

  private static final class Watch {
    final double[] byPart = new double[PARTS + 1];
    final long sinceMillis;
    Bounds bounds;
    double smoothed;
    long seenMillis;

    Watch(Bounds bounds, long nowMillis) {
      this.bounds = bounds;
      sinceMillis = nowMillis;
      seenMillis = nowMillis;
    }
  }

  private final Site site;
  private final long spanMillis;
  private final Map<Long, Watch> watches = new HashMap<>();
  private long tickedMillis;

  Peaks(Site site, long spanMillis) {
    this.site = site;
    this.spanMillis = spanMillis;
    tickedMillis = site.nowMillis();
  }

  /** A range with requests is always in focus. */
  void tick(double splitRate) {
    double weight = Math.min(1, (site.nowMillis() - tickedMillis) / SMOOTHING_MILLIS);
    tickedMillis = site.nowMillis();
    for (ReplicaView view : site.meter().inFocus()) {
      Bounds bounds = view.bounds();
      if (bounds != null) {
        Watch watch = watches.get(view.group());
        if (watch == null || !bounds.covers(watch.bounds)) {
          watch = new Watch(bounds, site.nowMillis());
          watches.put(view.group(), watch);
        }
        watch.bounds = bounds;
        double share = site.meter().traffic(view.group()).rate() / splitRate;
        watch.smoothed = share == 0 ? 0 : watch.smoothed + weight * (share - watch.smoothed);
        int part = age(watch);
        watch.byPart[part] = Math.max(watch.byPart[part], watch.smoothed);
      }
    }
  }

  /** Infinite unless it has been watched for the whole span, with no split. */
  double of(ReplicaView view) {
    Watch watch = watches.get(view.group());
    if (watch == null
        || site.nowMillis() - watch.sinceMillis < spanMillis
        || !requireNonNull(view.bounds()).covers(watch.bounds)) {
      return Double.POSITIVE_INFINITY;
    }
    age(watch);
    return Arrays.stream(watch.byPart).max().orElseThrow();
  }

  /** The range has absorbed one with that peak. */
  void add(long group, double peak) {
    Watch watch = watches.get(group);
    if (watch != null) {
      Arrays.setAll(watch.byPart, part -> watch.byPart[part] + peak);
    }
  }

  void dropped(long group) {
    watches.remove(group);
  }

  /** Empties the parts that have begun anew, and returns the present one. */
  private int age(Watch watch) {
    long partMillis = Math.max(1, spanMillis / PARTS);
    long now = Math.floorDiv(site.nowMillis(), partMillis);
    long begun = Math.min(now - Math.floorDiv(watch.seenMillis, partMillis), watch.byPart.length);
    for (int i = 0; i < begun; i++) {
      watch.byPart[Math.floorMod(now - i, watch.byPart.length)] = 0;
    }
    watch.seenMillis = site.nowMillis();
    return Math.floorMod(now, watch.byPart.length);
  }
}
