package io.tallyhall.cluster.placement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which peers are dead: silent for a long time, or silent and no longer members. One whose folder
 * has another history counts as silent. When many fall silent together, as a zone does, they are
 * likely to return, and copying all that they have would overload the rest. So those are waited for
 * much longer; see journal/repair.md.
 */
public final class FailureDetector {
  private static final long GONE_SILENCE_MILLIS = 500;
  private static final long AWAY_MILLIS = 2_000;

  /** After this node was frozen or cut off, its peers have this long to speak again. */
  private static final long GRACE_MILLIS = 5_000;

  /** A wide outage's nodes are replaced after this many times the usual silence. */
  private static final int WIDE_PATIENCE = 20;

  private final Site site;
  private final long deadAfterMillis;
  private final Map<Long, Long> watchedSinceMillis = new HashMap<>();
  private final Map<Long, Long> rivalSinceMillis = new HashMap<>();
  private long tickedMillis;
  private long backMillis;
  private long wideSinceMillis;
  private long wideUntilMillis = Long.MIN_VALUE;

  public FailureDetector(Site site, long deadAfterMillis) {
    this.site = site;
    this.tickedMillis = site.nowMillis();
    this.backMillis = tickedMillis;
    this.deadAfterMillis = deadAfterMillis;
  }

  public void tick() {
    Set<Long> peers = site.replicas().peers();
    boolean wasAway =
        site.nowMillis() - tickedMillis > AWAY_MILLIS
            || peers.stream().allMatch(id -> site.book().silenceMillis(id) > AWAY_MILLIS);
    tickedMillis = site.nowMillis();
    backMillis = wasAway ? tickedMillis : backMillis;
    site.peerLoads().outageBeganMillis().ifPresent(this::noteOutage);
    watchedSinceMillis.keySet().retainAll(peers);
    peers.forEach(id -> watchedSinceMillis.putIfAbsent(id, site.nowMillis()));
    List<Long> rivals = site.host().peersOfAnotherHistory();
    rivalSinceMillis.keySet().retainAll(rivals);
    rivals.forEach(id -> rivalSinceMillis.putIfAbsent(id, site.nowMillis()));
  }

  private void noteOutage(long beganMillis) {
    wideSinceMillis = isInWideOutage() ? Math.min(wideSinceMillis, beganMillis) : beganMillis;
    // The last nodes to return get the usual time, counted from the outage's end.
    wideUntilMillis = site.nowMillis() + deadAfterMillis;
  }

  private boolean isInWideOutage() {
    return site.nowMillis() < wideUntilMillis;
  }

  /** Whether to copy that peer's replicas now. One that died before an outage is no part of it. */
  boolean isToBeReplaced(long id) {
    boolean wentWithMany =
        isInWideOutage() && site.book().silenceMillis(id) < site.nowMillis() - wideSinceMillis;
    return isDead(id, wentWithMany ? WIDE_PATIENCE * deadAfterMillis : deadAfterMillis);
  }

  boolean isDead(long id) {
    return isDead(id, deadAfterMillis);
  }

  private boolean isDead(long id, long afterMillis) {
    long now = site.nowMillis();
    if (now - tickedMillis > AWAY_MILLIS) {
      return false;
    }
    long unheard =
        Math.max(site.book().silenceMillis(id), now - rivalSinceMillis.getOrDefault(id, now));
    long silence = Math.min(unheard, now - watchedSinceMillis.getOrDefault(id, now));
    long back = now - backMillis;
    return (silence > afterMillis && back > Math.min(GRACE_MILLIS, deadAfterMillis))
        || (Math.min(silence, back) > GONE_SILENCE_MILLIS
            && site.peerLoads().overview().gone().contains(id));
  }
}
