package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.PeerLoads;
import io.tallyhall.platform.Timers;
import java.util.HashMap;
import java.util.Map;

/**
 * What a node's share of the load is, and how large a gap between two nodes is left alone. While
 * ranges move nearby the gap is narrower, so a layout comes to rest well inside the usual one, and
 * noise does not start it moving again. Only copies narrow the gap for copies.
 *
 * <p>{@code times} is how often a load counts each request: once if it is led load, and once for
 * each replica if it is applied load.
 */
public final class Tolerance {
  /** Of the mean load. */
  static final double SHARE = 0.15;

  /** Copying costs far more than a handover, so it waits for a wider gap. */
  private static final double COPY_FACTOR = 1.6;

  /** Standard deviations of a Poisson count: in every gap, and in a load that is at rest. */
  private static final double NOISE = 2;

  private static final double NOISE_AT_REST = 1.5;

  /** The mean falls this slowly with the load, so a lull does not undo a good layout. */
  private static final double PEAK_HALF_LIFE_MILLIS = 10_000;

  private static final double GAP_WHILE_MOVING = 0.7;

  /** Handovers answer brief overloads too, and may yet undo the gap that they have made. */
  private static final double FIRST_COPY_AMID_HANDOVERS = 1.4;

  private static final long REST_AFTER_MILLIS = 3_000;

  private final Timers timers;
  private final PeerLoads peerLoads;
  private Map<Long, Load> lastLoads = Map.of();
  private Load lastOwn = Load.NONE;
  private double peakMeanLed;
  private int knownMembers;
  private long tickedMillis;
  private long restMillis = Long.MIN_VALUE;
  private long copiesRestMillis = Long.MIN_VALUE;

  public Tolerance(Timers timers, PeerLoads peerLoads) {
    this.timers = timers;
    this.peerLoads = peerLoads;
    this.tickedMillis = timers.nowMillis();
  }

  void tick(Load own) {
    long now = timers.nowMillis();
    double decay = StrictMath.pow(0.5, (now - tickedMillis) / PEAK_HALF_LIFE_MILLIS);
    int members = Math.max(1, peerLoads.overview().members());
    decay *= Math.min(1.0, (double) knownMembers / members);
    knownMembers = members;
    peakMeanLed = Math.max(peakMeanLed * decay, peerLoads.meanLed(own));
    tickedMillis = now;
    watchForMoves(own);
  }

  double mean(int times) {
    return times * peakMeanLed;
  }

  /** The most that a node is given while another is lighter. */
  double ceiling(int times) {
    return (1 + SHARE) * mean(times);
  }

  double gap(int times, boolean copying) {
    double mean = mean(times);
    double usual = (copying ? COPY_FACTOR : 1) * SHARE * mean + NOISE * Math.sqrt(mean);
    return gapFactor(copying) * usual + (times + 0.2) * Load.IDLE_WEIGHT;
  }

  /**
   * At rest, a giver counts only the load that cannot be noise. That steadies every rule at once.
   */
  Load beyondNoise(Load own, boolean copying) {
    return isAtRest(copying)
        ? own.less(
            NOISE_AT_REST * Math.sqrt(peakMeanLed),
            NOISE_AT_REST * Math.sqrt(Math.max(0, own.applied())))
        : own;
  }

  private double gapFactor(boolean copying) {
    if (!isAtRest(copying)) {
      return GAP_WHILE_MOVING;
    }
    return isAtRest(false) ? 1 : FIRST_COPY_AMID_HANDOVERS;
  }

  private boolean isAtRest(boolean copying) {
    return timers.nowMillis() >= (copying ? copiesRestMillis : restMillis);
  }

  private void watchForMoves(Load own) {
    Map<Long, Load> loads = new HashMap<>();
    noteMoves(own, lastOwn);
    for (PeerLoads.MemberLoad peer : peerLoads.all().values()) {
      long id = peer.member().id();
      loads.put(id, peer.load());
      noteMoves(peer.load(), lastLoads.getOrDefault(id, peer.load()));
    }
    lastLoads = loads;
    lastOwn = own;
  }

  private void noteMoves(Load now, Load before) {
    boolean copied = now.replicas() != before.replicas();
    if (copied || now.leaders() != before.leaders()) {
      restMillis = timers.nowMillis() + REST_AFTER_MILLIS;
    }
    if (copied) {
      copiesRestMillis = restMillis;
    }
  }
}
