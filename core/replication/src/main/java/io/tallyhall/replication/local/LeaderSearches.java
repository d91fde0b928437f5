package io.tallyhall.replication.local;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Has leaderless replicas take turns at asking and standing, if there are many. All at once they
 * would keep the nodes too busy to answer in time, and so stay leaderless.
 *
 * <p>One that waits gets no ticks, but answers its peers. A peer's call also gives it a turn, so
 * that a group's replicas search together.
 */
final class LeaderSearches {
  /**
   * A turn's length, and that of the rest after it, which keeps peers from renewing it for ever.
   */
  private static final int TURN_TICKS = 40;

  private static final long UNTRIED = 0;

  private final int places;
  private final Map<LocalReplica, Long> searchingSince = new HashMap<>();
  private final Set<LocalReplica> placed = new HashSet<>();
  private final SequencedMap<LocalReplica, Long> restingUntil = new LinkedHashMap<>();

  /** {@code places}: the turns that this node gives at a time of its own accord. */
  LeaderSearches(int places) {
    this.places = places;
  }

  Collection<LocalReplica> waiting() {
    return restingUntil.keySet();
  }

  void enqueue(LocalReplica replica) {
    restingUntil.put(replica, UNTRIED);
  }

  /** Whether it has waited since the node started, with no call. */
  boolean isUntried(LocalReplica replica) {
    return !restingUntil.isEmpty() && restingUntil.getOrDefault(replica, -1L) == UNTRIED;
  }

  /** For a replica that has been called. False if it has to go on waiting. */
  boolean mayTick(LocalReplica replica, long tick) {
    Long until = restingUntil.get(replica);
    return until == null || (until <= tick && restingUntil.remove(replica, until));
  }

  void fillPlaces(Consumer<LocalReplica> begin) {
    while (placed.size() < places && !restingUntil.isEmpty()) {
      LocalReplica next = restingUntil.pollFirstEntry().getKey();
      placed.add(next);
      begin.accept(next);
    }
  }

  /** After a leaderless replica's tick. True if it has had its turn, and now waits. */
  boolean endsTurn(LocalReplica replica, long tick) {
    long since = searchingSince.computeIfAbsent(replica, _ -> tick);
    if (tick - since < TURN_TICKS || searchingSince.size() + restingUntil.size() <= places) {
      return false;
    }
    remove(replica);
    restingUntil.put(replica, tick + TURN_TICKS);
    return true;
  }

  /** Returns whether it was waiting. */
  boolean remove(LocalReplica replica) {
    if (searchingSince.isEmpty() && placed.isEmpty() && restingUntil.isEmpty()) {
      return false;
    }
    searchingSince.remove(replica);
    placed.remove(replica);
    return restingUntil.remove(replica) != null;
  }
}
