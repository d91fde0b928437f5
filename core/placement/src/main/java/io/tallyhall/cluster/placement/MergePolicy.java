package io.tallyhall.cluster.placement;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cluster.directory.SharedSettingsCache;
import io.tallyhall.replication.ReplicaView;
import org.jspecify.annotations.Nullable;

/**
 * Decides which neighbours may merge: those that, as one range, would have stayed clear of every
 * reason for a split for a long while.
 */
public final class MergePolicy {
  /** What a range has, or may still take. {@code peak} is as in {@link Peaks}. */
  record Weight(double peak, long recordBytes, long heapBytes) {
    boolean fitsIn(Weight room) {
      return peak <= room.peak && recordBytes <= room.recordBytes && heapBytes <= room.heapBytes;
    }
  }

  /** A new cluster's ranges have 0.7 under even load, and must be able to grow together again. */
  private static final double MOST_PEAK = 0.9;

  /** A workspace's slices surge together, and are cut to 0.8. */
  private static final double MOST_PEAK_OF_SLICES = 0.5;

  private final Site site;
  private final SharedSettingsCache sharedSettings;
  private final SplitPolicy splits;
  private final PlacementSettings settings;
  final Peaks peaks;

  public MergePolicy(
      Site site,
      SharedSettingsCache sharedSettings,
      SplitPolicy splits,
      PlacementSettings settings) {
    this.site = site;
    this.sharedSettings = sharedSettings;
    this.splits = splits;
    this.settings = settings;
    peaks = new Peaks(site, settings.mergeAfterMillis());
  }

  boolean isOn() {
    return settings.mergeAfterMillis() > 0;
  }

  long coolingMillis() {
    return settings.mergeAfterMillis();
  }

  void tick() {
    peaks.tick(splits.mostRate());
  }

  /** Whole workspaces absorb whole workspaces, and a home absorbs its slices. */
  boolean mayGrow(Bounds left) {
    Position next = left.last().next();
    return sharedSettings.isUpToDate()
        && !left.last().equals(Position.MAX)
        && beginsAWorkspace(left.first())
        && (beginsAWorkspace(next) || left.withinOneWorkspace())
        && !sharedSettings.keepsItsCuts(left.last())
        && !sharedSettings.keepsItsCuts(next);
  }

  /** Given that its left neighbour {@link #mayGrow}. */
  boolean mayBeAbsorbed(Bounds right) {
    return sharedSettings.isUpToDate()
        && !sharedSettings.keepsItsCuts(right.first())
        && !isLasting(right)
        && (beginsAWorkspace(right.first())
            ? right.last().equals(right.last().lastOfWorkspace())
            : right.withinOneWorkspace());
  }

  /**
   * Whether it has a position at which a range would begin if the cluster were founded now. These
   * stay, so an idle cluster is left with as many ranges as a new one.
   */
  boolean isLasting(Bounds bounds) {
    int lanes = site.book().self().lanes();
    long ranges =
        (long) Math.ceilDiv(settings.rangesPerFounder(), lanes)
            * lanes
            * site.peerLoads().overview().members();
    long step = Long.divideUnsigned(-1, Math.max(1, ranges));
    long index = Math.min(Long.divideUnsigned(bounds.last().workspace(), step), ranges - 1);
    return bounds.contains(new Position(step * index, 0, 0));
  }

  Weight weightOf(ReplicaView view) {
    return new Weight(
        peaks.of(view),
        site.ranges().bytesWithin(requireNonNull(view.bounds())),
        site.host().memory().bytesOf(view.group()));
  }

  /** Null if it has none. */
  @Nullable Weight roomIn(ReplicaView left) {
    Weight own = weightOf(left);
    var room =
        new Weight(
            mostPeak(left) - own.peak,
            splits.mostBytes(left, site.meter().actual()) / 2 - own.recordBytes,
            splits.mostHeapBytes() / 2 - own.heapBytes);
    return new Weight(0, 0, 0).fitsIn(room) ? room : null;
  }

  /** Load may have set in while the replicas were brought together. */
  boolean areStillCold(ReplicaView left, long right) {
    double rate = site.meter().traffic(left.group()).rate() + site.meter().traffic(right).rate();
    return rate <= mostPeak(left) * splits.mostRate();
  }

  private static double mostPeak(ReplicaView left) {
    return beginsAWorkspace(requireNonNull(left.bounds()).last().next())
        ? MOST_PEAK
        : MOST_PEAK_OF_SLICES;
  }

  private static boolean beginsAWorkspace(Position position) {
    return position.equals(position.firstOfWorkspace());
  }
}
