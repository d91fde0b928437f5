package io.tallyhall.cluster;

import io.tallyhall.cluster.identity.PlaceClaims;
import io.tallyhall.cluster.membership.Siblings;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.LaneVerdicts;
import java.util.concurrent.atomic.AtomicLong;

/** What the {@link Cluster} of each of a node's lanes shares with the others. */
public record NodeMembership(
    Siblings siblings, PlaceClaims claims, LaneVerdicts verdicts, AtomicLong latestStampMs) {
  public static NodeMembership of(int lanes, Disk folder) {
    return new NodeMembership(
        new Siblings(lanes, folder), new PlaceClaims(), new LaneVerdicts(), new AtomicLong());
  }

  /** The latest of any lane, since one that has decided nothing would believe any clock. */
  long shareStamp(long ownMs) {
    return siblings.count() == 1 ? ownMs : latestStampMs.accumulateAndGet(ownMs, Math::max);
  }
}
