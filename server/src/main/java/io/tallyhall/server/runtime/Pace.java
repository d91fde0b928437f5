package io.tallyhall.server.runtime;

import io.netty.channel.SelectStrategy;
import io.netty.util.IntSupplier;
import io.tallyhall.platform.Clock;
import java.util.concurrent.locks.LockSupport;

/**
 * How long a busy node's threads gather work between turns. A wake-up, a frame and a sync each cost
 * more than many decisions, so under load the threads poll on a beat instead of waking each other.
 */
public final class Pace {
  /** Asks for a gap that follows the number of peers. */
  public static final int AUTOMATIC = -1;

  /** A turn may write to and read from every peer, which takes about a sixth of this. */
  private static final long NANOS_PER_PEER = Long.getLong("perPeer", 80_000);

  private static final long MIN_GAP_NANOS = Long.getLong("minGap", 200_000);
  private static final long MAX_GAP_NANOS = 1_500_000;
  private static final long WINDOW_NANOS = 20_000_000;
  private static final long IO = Long.getLong("ioPct", 100);

  private final Clock clock;
  private final int turnMicros;
  private volatile long gapNanos;

  // The decision thread's.
  private int underWay;
  private long overlapping;
  private long windowStartNanos;

  public Pace(Clock clock, int turnMicros) {
    this.clock = clock;
    this.turnMicros = turnMicros;
  }

  /** For one I/O thread: has it look at its sockets once a gap. */
  public SelectStrategy forIoThread() {
    return new SelectStrategy() {
      private long lookedNanos;

      @Override
      public int calculateStrategy(IntSupplier selectNow, boolean hasTasks) throws Exception {
        boolean paced = rest(lookedNanos, (gapNanos - MIN_GAP_NANOS) * IO / 100);
        lookedNanos = clock.nanos();
        return paced || hasTasks ? selectNow.get() : SELECT;
      }
    };
  }

  /** A request that finds the node idle has nothing to share a turn with, so it does not count. */
  void requestStarted() {
    overlapping += underWay++ > 0 ? 1 : 0;
  }

  void requestAnswered() {
    underWay--;
  }

  /** Ends one of the decision thread's turns, and sleeps for what is left of the gap. */
  void endTurn(long startNanos, long nowNanos, int peers) {
    long elapsed = nowNanos - windowStartNanos;
    if (elapsed >= WINDOW_NANOS) {
      long gap =
          turnMicros == AUTOMATIC
              ? Math.clamp(peers * NANOS_PER_PEER, MIN_GAP_NANOS, MAX_GAP_NANOS)
              : turnMicros * 1_000L;
      // Waiting is worth its delay only if it gathers another request.
      gapNanos = overlapping * gap >= elapsed ? gap : 0;
      windowStartNanos = nowNanos;
      overlapping = 0;
    }
    var _ = rest(startNanos, gapNanos);
  }

  private boolean rest(long sinceNanos, long gap) {
    if (gap > 0) {
      LockSupport.parkNanos(sinceNanos + gap - clock.nanos());
    }
    return gap > 0;
  }
}
