package io.tallyhall.cluster;

import io.tallyhall.cluster.identity.PlaceClaims;
import io.tallyhall.cluster.load.LaneLoads;
import io.tallyhall.cluster.membership.Siblings;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.LaneVerdicts;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What the {@link Cluster} of each of a node's lanes shares with the others.
 *
 * @param hasBeenReady the whole node, which is later than its lanes one by one
 */
public record NodeMembership(
    Siblings siblings,
    LaneLoads loads,
    PlaceClaims claims,
    LaneVerdicts verdicts,
    AtomicLong latestStampMs,
    AtomicBoolean hasBeenReady) {
  public static NodeMembership of(int lanes, Disk folder) {
    return new NodeMembership(
        new Siblings(lanes, folder),
        new LaneLoads(lanes),
        new PlaceClaims(),
        new LaneVerdicts(),
        new AtomicLong(),
        new AtomicBoolean());
  }

  /** The latest of any lane, since one that has decided nothing would believe any clock. */
  long shareStamp(long ownMs) {
    return siblings.count() == 1 ? ownMs : latestStampMs.accumulateAndGet(ownMs, Math::max);
  }
}
