package io.tallyhall.cluster.placement;

import io.tallyhall.cluster.load.Load;
import io.tallyhall.cluster.load.PeerLoads;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.Map;

/**
 * What a node's share is, and how large a gap between two nodes is left alone: in {@link
 * Load#fullness} if {@code lead}, and otherwise in {@link Load#stored}. While ranges move nearby
 * the gap is narrower, so a layout comes to rest well inside the usual one, and noise does not
 * start it moving again.
 */
public final class Tolerance {
  /** Of the mean. */
  static final double SHARE = 0.15;

  /** Copying costs far more than a handover, so it waits for a wider gap. */
  private static final double COPY_FACTOR = 1.6;

  /** Standard deviations of a Poisson count: in every gap, and in a load that is at rest. */
  private static final double NOISE = 2;

  private static final double NOISE_AT_REST = 2.5;

  /** Of the mean. Prices drift by this much, and a copy outlasts two such drifts. */
  static final double PRICE_NOISE = 0.15;

  private static final double PRICE_SPREAD = 0.5;

  /** The means fall this slowly with the load, so a lull does not undo a good layout. */
  private static final double PEAK_HALF_LIFE_MILLIS = 10_000;

  /** A drift of a price seldom lasts as long. */
  private static final long DRIFT_MILLIS = 60_000;

  private static final double GAP_WHILE_MOVING = 0.7;
  private static final long REST_AFTER_MILLIS = 3_000;

  private final Site site;
  private final int voters;
  private final LoadChanges changes = new LoadChanges();
  private Map<Long, Load> lastLoads = Map.of();
  private Load lastOwn = Load.NONE;
  private double meanCost;
  private double meanLed;

  /** By how much the dearest known node exceeds the cheapest. Like machines need no allowance. */
  private double priceSpread;

  private int knownMembers;
  private long tickedMillis;

  private long handedOverMillis = Long.MIN_VALUE;
  private long copiedMillis = Long.MIN_VALUE;

  public Tolerance(Site site, int voters) {
    this.site = site;
    this.voters = voters;
    this.tickedMillis = site.nowMillis();
  }

  void tick(Load own) {
    long now = site.nowMillis();
    double decay = StrictMath.pow(0.5, (now - tickedMillis) / PEAK_HALF_LIFE_MILLIS);
    int members = Math.max(1, site.peerLoads().overview().members());
    decay *= Math.min(1.0, (double) knownMembers / members);
    knownMembers = members;
    PeerLoads.Mean mean = site.peerLoads().mean(own);
    meanCost = Math.max(meanCost * decay, mean.cost());
    meanLed = Math.max(meanLed * decay, mean.led());
    tickedMillis = now;
    changes.note(meanLed, now);
    watchForMoves(own);
    DoubleSummaryStatistics prices =
        lastLoads.values().stream().mapToDouble(Load::price).summaryStatistics();
    prices.accept(own.price());
    priceSpread = prices.getMax() / prices.getMin() - 1;
  }

  double mean(boolean lead) {
    return lead ? meanCost : voters * meanLed;
  }

  /** The most that a node is given while another has less. */
  double ceiling(boolean lead) {
    return (1 + SHARE) * mean(lead);
  }

  double gap(boolean lead, boolean copying) {
    double usual = (copying ? COPY_FACTOR : 1) * SHARE * mean(lead) + NOISE * Math.sqrt(mean(lead));
    double oneIdleRange = ((lead ? 1 : voters) + 0.2) * Load.IDLE_WEIGHT;
    return (isAtRest(copying) ? 1 : GAP_WHILE_MOVING) * usual + oneIdleRange;
  }

  /**
   * What a giver leaves out of its figure. At rest that is all that could be noise, which steadies
   * every rule at once. Some remains for copies, or one would set off its neighbours. But a layout
   * that the load has just leapt away from is not worth steadying.
   */
  double noise(boolean lead, boolean copying) {
    boolean atRest = isAtRest(copying);
    double ofCounts = atRest ? NOISE_AT_REST * Math.sqrt(mean(lead)) : 0;
    boolean mayDrift = lead && lastOwn.priced() && !changes.hasJustLeapt(site.nowMillis());
    int drifts = mayDrift ? (atRest ? 1 : 0) + (copying ? 1 : 0) : 0;
    return ofCounts + drifts * Math.min(PRICE_NOISE, priceSpread) * mean(true);
  }

  /** A gap that is this much wider than the tolerated one may still come from drifting prices. */
  double drift() {
    return lastOwn.priced() ? 2 * Math.min(PRICE_NOISE, priceSpread) * mean(true) : 0;
  }

  /**
   * How much longer a copy waits if a drift may be its only reason. A layout that has long carried
   * this load is probably right, but one that the load has just outgrown is not.
   */
  long driftPatienceMillis(long wantedSinceMillis) {
    return drift() == 0 || site.meter().isOverloaded()
        ? 0
        : Math.clamp(wantedSinceMillis - changes.steadySinceMillis(), 0, DRIFT_MILLIS);
  }

  /** How much more than others a set of quick machines may rightly store, since it leads more. */
  double storedSpread() {
    return lastOwn.priced() ? Math.min(PRICE_SPREAD, priceSpread) * mean(false) : 0;
  }

  boolean isAtRest(boolean copying) {
    long now = site.nowMillis();
    return !changes.hasJustLeapt(now)
        && (copying ? copiedMillis : handedOverMillis) <= now - REST_AFTER_MILLIS;
  }

  private void watchForMoves(Load own) {
    Map<Long, Load> loads = new HashMap<>();
    noteMoves(own, lastOwn);
    for (PeerLoads.MemberLoad peer : site.peerLoads().all().values()) {
      long id = peer.member().id();
      loads.put(id, peer.load());
      noteMoves(peer.load(), lastLoads.getOrDefault(id, peer.load()));
    }
    lastLoads = loads;
    lastOwn = own;
  }

  private void noteMoves(Load now, Load before) {
    handedOverMillis = now.leaders() == before.leaders() ? handedOverMillis : tickedMillis;
    copiedMillis = now.replicas() == before.replicas() ? copiedMillis : tickedMillis;
  }
}
