package io.tallyhall.server.runtime;

/**
 * How long a busy node's decision thread gathers work between turns. A wake-up, a frame and a sync
 * each cost more than many decisions, so under load it takes turns on a beat.
 */
public final class Linger {
  /** What other nodes bring. It is asked 50 times a second at most. */
  public interface Demand {
    /** For how many other nodes a turn should gather messages. */
    int peers();

    /** Requests a second in the ranges that this node follows. */
    double followedRate();

    /** Requests a second that this node or its busiest peer applies. A turn costs peers too. */
    double busiestRate();
  }

  /** Asks for a gap that follows the number of peers. */
  public static final int AUTOMATIC = -1;

  /** A turn may write to and read from every peer, which takes up to a fifth of this. */
  private static final long NANOS_PER_PEER = 150_000;

  /** Near capacity the fixed cost of a turn is what limits the rate, whatever the peers. */
  private static final double NANOS_PER_REQUEST_A_SECOND = 1.5;

  private static final long MAX_GAP_FOR_RATE_NANOS = 600_000;
  private static final long MIN_GAP_NANOS = 200_000;

  /** With few cores, the turns' packets and syncs take the cores that would decide. */
  private static final int FEW_CORES = 4;

  private static final long MIN_GAP_ON_FEW_CORES_NANOS = 1_000_000;

  /** If the sync fits inside a turn, a commit takes one turn less, so turns can be longer. */
  private static final long LOADED_GAP_WITH_QUICK_SYNCS_NANOS = 2_000_000;

  private static final long LOADED_GAP_NANOS = 1_200_000;

  /** Between these rates, few cores go from short waits to saving CPU. See journal/turns.md. */
  private static final double LIGHT_RATE = 45_000;

  private static final double LOADED_RATE = 60_000;

  private static final long MAX_GAP_NANOS = 1_500_000;

  /** More than a lone caller can send. A node that follows this much has something to gather. */
  private static final double BUSY_FOLLOWED_RATE = 20_000;

  private static final long WINDOW_NANOS = 20_000_000;

  /** Each sync moves the estimate of their median by this fraction of it. */
  private static final int SYNC_STEPS = 16;

  private final int turnMicros;
  private final boolean hasFewCores;
  private volatile long usualSyncNanos = MIN_GAP_NANOS;
  private long gapNanos;
  private int underWay;
  private long overlapping;
  private long windowStartNanos;

  public Linger(int turnMicros, int cores) {
    this.hasFewCores = cores <= FEW_CORES;
    this.turnMicros = turnMicros;
  }

  /** A request that finds the node idle has nothing to share a turn with, so it does not count. */
  void requestStarted() {
    overlapping += underWay++ > 0 ? 1 : 0;
  }

  void requestAnswered() {
    underWay--;
  }

  /** From the log's thread. */
  void syncTook(long nanos) {
    long usual = usualSyncNanos;
    usualSyncNanos = usual + Long.signum(nanos - usual) * (usual / SYNC_STEPS);
  }

  /** How far into a turn it may wait for its sync. A slow one is better left to the next turn. */
  long syncWaitNanos() {
    return syncFitsInto(gapNanos) ? longestWait(gapNanos) : 0;
  }

  private boolean syncFitsInto(long gap) {
    return 2 * usualSyncNanos < longestWait(gap);
  }

  private static long longestWait(long gap) {
    return gap * 3 / 4;
  }

  /** Ends a turn, and returns the earliest time for the next. */
  long endTurn(long startNanos, long nowNanos, Demand demand) {
    long elapsed = nowNanos - windowStartNanos;
    if (elapsed >= WINDOW_NANOS) {
      long gap =
          turnMicros == AUTOMATIC
              ? gapFor(demand, overlapping * 1e9 / elapsed)
              : turnMicros * 1_000L;
      // Waiting is worth its delay only if it gathers another request.
      gapNanos =
          overlapping * gap >= elapsed || demand.followedRate() >= BUSY_FOLLOWED_RATE ? gap : 0;
      windowStartNanos = nowNanos;
      overlapping = 0;
    }
    return startNanos + gapNanos;
  }

  private long gapFor(Demand demand, double requestsPerSecond) {
    long forRate =
        Math.min(MAX_GAP_FOR_RATE_NANOS, (long) (requestsPerSecond * NANOS_PER_REQUEST_A_SECOND));
    long gap =
        Math.clamp(
            Math.max(forRate, demand.peers() * NANOS_PER_PEER), MIN_GAP_NANOS, MAX_GAP_NANOS);
    return hasFewCores ? Math.max(gap, gapOnFewCores(demand.busiestRate())) : gap;
  }

  private long gapOnFewCores(double rate) {
    long loaded =
        syncFitsInto(LOADED_GAP_WITH_QUICK_SYNCS_NANOS)
            ? LOADED_GAP_WITH_QUICK_SYNCS_NANOS
            : LOADED_GAP_NANOS;
    double load = Math.clamp((rate - LIGHT_RATE) / (LOADED_RATE - LIGHT_RATE), 0, 1);
    return MIN_GAP_ON_FEW_CORES_NANOS + (long) (load * (loaded - MIN_GAP_ON_FEW_CORES_NANOS));
  }
}
