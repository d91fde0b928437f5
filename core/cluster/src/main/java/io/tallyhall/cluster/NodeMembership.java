package io.tallyhall.cluster;

import io.tallyhall.cluster.identity.PlaceClaims;
import io.tallyhall.cluster.membership.Siblings;
import io.tallyhall.platform.Disk;

/** What the {@link Cluster} of each of a node's lanes shares with the others. */
public record NodeMembership(Siblings siblings, PlaceClaims claims) {
  public static NodeMembership of(int lanes, Disk folder) {
    return new NodeMembership(new Siblings(lanes, folder), new PlaceClaims());
  }
}
