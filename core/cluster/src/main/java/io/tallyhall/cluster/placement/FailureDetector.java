package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.wiring.Wiring;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Which companions are dead: silent for a long time, or silent and no longer members. */
final class FailureDetector {
  private static final long GONE_SILENCE_MILLIS = 500;
  private static final long AWAY_MILLIS = 2_000;

  /** After this node was frozen or cut off, its companions have this long to speak again. */
  private static final long GRACE_MILLIS = 5_000;

  private final Wiring node;
  private final PeerLoads peerLoads;
  private final long deadAfterMillis;
  private final Map<Long, Long> watchedSinceMillis = new HashMap<>();
  private long tickedMillis;
  private long backMillis;

  FailureDetector(Wiring node, PeerLoads peerLoads, long deadAfterMillis) {
    this.node = node;
    this.tickedMillis = node.nowMillis();
    this.backMillis = tickedMillis;
    this.peerLoads = peerLoads;
    this.deadAfterMillis = deadAfterMillis;
  }

  void tick() {
    Set<Long> peers = node.replicas().peers();
    boolean wasAway =
        node.nowMillis() - tickedMillis > AWAY_MILLIS
            || peers.stream().allMatch(id -> node.book().silenceMillis(id) > AWAY_MILLIS);
    tickedMillis = node.nowMillis();
    backMillis = wasAway ? tickedMillis : backMillis;
    watchedSinceMillis.keySet().retainAll(peers);
    peers.forEach(id -> watchedSinceMillis.putIfAbsent(id, node.nowMillis()));
  }

  boolean isDead(long id) {
    long now = node.nowMillis();
    if (now - tickedMillis > AWAY_MILLIS) {
      return false;
    }
    long silence =
        Math.min(node.book().silenceMillis(id), now - watchedSinceMillis.getOrDefault(id, now));
    long back = now - backMillis;
    return (silence > deadAfterMillis && back > Math.min(GRACE_MILLIS, deadAfterMillis))
        || (Math.min(silence, back) > GONE_SILENCE_MILLIS
            && peerLoads.overview().gone().contains(id));
  }
}
