package io.tallyhall.cluster.placement;

import io.tallyhall.api.Position;
import io.tallyhall.replication.ReplicaView;
import java.util.HashMap;
import java.util.Map;

/**
 * What it adds to a node's part of a workspace to lead its home. One thread there judges all the
 * other slices' claims, and they all wait if it is full. See journal/scarce-capacity.md.
 */
final class Judging {
  /** To judge a claim takes that part of the work of making it. */
  private static final double WIDTH = 0.125;

  /** Of home's traffic, which counts each claim that it judges as that part of one. */
  private static final double LEAST_CLAIMS = 4_000;

  /** A budget that is scarce in each minute must not move slices in each. */
  private static final long REMEMBERED_MILLIS = 300_000;

  private final Site site;
  private final Map<Position, Long> untilMillis = new HashMap<>();

  Judging(Site site) {
    this.site = site;
  }

  double widthOf(Position home, ReplicaView itsRange) {
    if (site.meter().traffic(itsRange.group()).claims() >= LEAST_CLAIMS) {
      untilMillis.put(home, site.nowMillis() + REMEMBERED_MILLIS);
    }
    return untilMillis.containsKey(home) ? WIDTH : 0;
  }

  void tick() {
    untilMillis.values().removeIf(until -> until < site.nowMillis());
  }
}
