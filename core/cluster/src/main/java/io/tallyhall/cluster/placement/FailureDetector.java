package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.cluster.net.AddressBook;
import io.tallyhall.cluster.routes.LocalReplicas;
import io.tallyhall.platform.Timers;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Which peers are dead: silent for a long time, or silent and no longer members. */
public final class FailureDetector {
  private static final long GONE_SILENCE_MILLIS = 500;
  private static final long AWAY_MILLIS = 2_000;

  /** After this node was frozen or cut off, its peers have this long to speak again. */
  private static final long GRACE_MILLIS = 5_000;

  private final Timers timers;
  private final AddressBook book;
  private final LocalReplicas replicas;
  private final PeerLoads peerLoads;
  private final long deadAfterMillis;
  private final Map<Long, Long> watchedSinceMillis = new HashMap<>();
  private long tickedMillis;
  private long backMillis;

  public FailureDetector(
      Timers timers,
      AddressBook book,
      LocalReplicas replicas,
      PeerLoads peerLoads,
      long deadAfterMillis) {
    this.timers = timers;
    this.book = book;
    this.replicas = replicas;
    this.tickedMillis = timers.nowMillis();
    this.backMillis = tickedMillis;
    this.peerLoads = peerLoads;
    this.deadAfterMillis = deadAfterMillis;
  }

  public void tick() {
    Set<Long> peers = replicas.peers();
    boolean wasAway =
        timers.nowMillis() - tickedMillis > AWAY_MILLIS
            || peers.stream().allMatch(id -> book.silenceMillis(id) > AWAY_MILLIS);
    tickedMillis = timers.nowMillis();
    backMillis = wasAway ? tickedMillis : backMillis;
    watchedSinceMillis.keySet().retainAll(peers);
    peers.forEach(id -> watchedSinceMillis.putIfAbsent(id, timers.nowMillis()));
  }

  boolean isDead(long id) {
    long now = timers.nowMillis();
    if (now - tickedMillis > AWAY_MILLIS) {
      return false;
    }
    long silence = Math.min(book.silenceMillis(id), now - watchedSinceMillis.getOrDefault(id, now));
    long back = now - backMillis;
    return (silence > deadAfterMillis && back > Math.min(GRACE_MILLIS, deadAfterMillis))
        || (Math.min(silence, back) > GONE_SILENCE_MILLIS
            && peerLoads.overview().gone().contains(id));
  }
}
