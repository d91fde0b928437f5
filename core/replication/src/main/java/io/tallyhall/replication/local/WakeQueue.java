package io.tallyhall.replication.local;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Sleeping replicas that have news of a peer. Only so many are woken in a tick, so that the
 * elections of the ranges in use do not wait behind thousands of idle ones.
 */
final class WakeQueue {
  private final int perTick;
  private final SequencedSet<LocalReplica> followers = new LinkedHashSet<>();
  private final SequencedSet<LocalReplica> leaders = new LinkedHashSet<>();
  private final Map<LocalReplica, Set<Long>> lostPeers = new HashMap<>();
  private int leftInTick;

  WakeQueue(int perTick) {
    this.perTick = perTick;
    leftInTick = perTick;
  }

  void add(LocalReplica replica) {
    (replica.isServing() ? leaders : followers).add(replica);
  }

  void add(LocalReplica replica, long lostPeer) {
    add(replica);
    lostPeers.computeIfAbsent(replica, _ -> new TreeSet<>()).add(lostPeer);
  }

  void beginTick() {
    leftInTick = perTick;
  }

  /** Followers first, since their ranges may lack a leader. */
  void drain(Consumer<LocalReplica> wake) {
    for (SequencedSet<LocalReplica> queue : List.of(followers, leaders)) {
      for (; leftInTick > 0 && !queue.isEmpty(); leftInTick--) {
        wake.accept(queue.removeFirst());
      }
    }
  }

  /** Returns the peers whose loss it has yet to be told of. */
  Set<Long> remove(LocalReplica replica) {
    followers.remove(replica);
    leaders.remove(replica);
    Set<Long> lost = lostPeers.remove(replica);
    return lost == null ? Set.of() : lost;
  }
}
