package io.tallyhall.cluster.routes;

import io.tallyhall.cluster.net.Member;
import java.util.Collection;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How many voters a group should have, and which go well together. */
public final class ReplicationPolicy {
  public static final String MOVES_NOTHING =
      "a single cluster moves no replica; restore its backup into a new cluster instead";

  /** More than any number of shared zones. */
  private static final int SHARED_HOST = 8;

  private final int configured;
  private final Supplier<@Nullable ClusterKind> kind;

  /** A cluster of an earlier release may get its kind while it runs. */
  public ReplicationPolicy(int configured, Supplier<@Nullable ClusterKind> kind) {
    this.configured = configured;
    this.kind = kind;
  }

  public int configured() {
    return configured;
  }

  public boolean isSingle() {
    return kind.get() == ClusterKind.SINGLE;
  }

  /** If replicated: the largest odd number that fits, from three up to what is configured. */
  public int wanted(int members) {
    int odd = members % 2 == 0 ? members - 1 : members;
    return isSingle() ? 1 : Math.clamp(odd, ClusterKind.FEWEST_REPLICATED, configured);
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
