package io.tallyhall.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Raft's safety, checked after every step of every test. */
final class Invariants {
  private record Leader(long node, Raft run) {}

  private final Map<Long, Long> digests = new HashMap<>();
  private final Map<Long, Leader> leaders = new HashMap<>();

  private final List<Membership> proposed = new ArrayList<>();
  private LogId settledSince = LogId.NONE;

  /** The smallest of the last committed membership and any proposed since. */
  int fewestVotersInPlay() {
    return proposed.stream().mapToInt(membership -> membership.voters().size()).min().orElseThrow();
  }

  /** Every replica applies the same entries, for good: this also catches a lost commit. */
  void applied(long node, long index, long digest) {
    if (digests.computeIfAbsent(index, _ -> digest) != digest) {
      throw new AssertionError("node " + node + " diverged at index " + index);
    }
  }

  /** A term has one leader, in one run. */
  void check(long node, Raft replica) {
    noteMemberships(replica);
    var leader = new Leader(node, replica);
    if (replica.leader() == node
        && !leaders.computeIfAbsent(replica.term(), _ -> leader).equals(leader)) {
      throw new AssertionError("node " + node + " is a second leader of term " + replica.term());
    }
  }

  private void noteMemberships(Raft replica) {
    if (settledSince.isBefore(replica.appliedMembership().since())) {
      settledSince = replica.appliedMembership().since();
    }
    if (!proposed.contains(replica.membership())) {
      proposed.add(replica.membership());
    }
    proposed.removeIf(membership -> membership.since().isBefore(settledSince));
  }
}
