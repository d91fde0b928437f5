package io.tallyhall.cluster.routes;

import io.tallyhall.cluster.net.Member;
import java.util.Collection;

/** How many voters a group should have, and which go well together. */
public final class ReplicationPolicy {
  /** More than any number of shared zones. */
  private static final int SHARED_HOST = 8;

  private ReplicationPolicy() {}

  /** The configured number, or the largest odd number that the cluster has nodes for. */
  public static int wanted(int members, int configured) {
    return Math.clamp(members % 2 == 0 ? members - 1 : members, 1, configured);
  }

  /** How much one failure could take from the others along with this member; 0 is best. */
  public static int overlap(Member member, Collection<Member> others) {
    int overlap = 0;
    for (Member other : others) {
      if (other.id() != member.id()) {
        overlap += other.host().equals(member.host()) ? SHARED_HOST : 0;
        overlap += other.zone().equals(member.zone()) ? 1 : 0;
      }
    }
    return overlap;
  }
}
