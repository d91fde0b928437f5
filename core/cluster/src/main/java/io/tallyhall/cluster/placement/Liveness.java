package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Neighbourhood;
import io.tallyhall.cluster.wiring.Wiring;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Which companions are dead: silent for a long time, or silent and no longer members. */
final class Liveness {
  private static final long GONE_SILENCE_MILLIS = 500;
  private static final long AWAY_MILLIS = 2_000;

  private final Wiring node;
  private final Neighbourhood neighbourhood;
  private final long deadAfterMillis;
  private final Map<Long, Long> watchedSinceMillis = new HashMap<>();
  private long tickedMillis;

  Liveness(Wiring node, Neighbourhood neighbourhood, long deadAfterMillis) {
    this.node = node;
    this.tickedMillis = node.nowMillis();
    this.neighbourhood = neighbourhood;
    this.deadAfterMillis = deadAfterMillis;
  }

  void tick() {
    Set<Long> companions = node.replicas().companions();
    // Time that this node spent frozen or cut off says nothing about the others.
    boolean wasAway =
        node.nowMillis() - tickedMillis > AWAY_MILLIS
            || companions.stream().allMatch(id -> node.book().silenceMillis(id) > AWAY_MILLIS);
    tickedMillis = node.nowMillis();
    watchedSinceMillis.keySet().retainAll(wasAway ? Set.of() : companions);
    companions.forEach(id -> watchedSinceMillis.putIfAbsent(id, node.nowMillis()));
  }

  boolean isDead(long id) {
    long now = node.nowMillis();
    if (now - tickedMillis > AWAY_MILLIS) {
      return false;
    }
    long silence =
        Math.min(node.book().silenceMillis(id), now - watchedSinceMillis.getOrDefault(id, now));
    return silence > deadAfterMillis
        || (silence > GONE_SILENCE_MILLIS && neighbourhood.overview().gone().contains(id));
  }
}
