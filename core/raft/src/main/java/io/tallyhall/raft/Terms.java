package io.tallyhall.raft;

/**
 * Elections are held only for every 32nd term. The terms between belong to the last winner, which
 * passes them on one at a time with its whole log, so a successor needs no votes. After a {@link
 * Lapse} it is its own successor.
 *
 * <p>A replica that goes on although commits may be lost moves to the next <b>era</b> of terms. Any
 * leader that it elects or acknowledges is then of that era, and finds its log ending in an earlier
 * one. So no restart or lost message can keep the news from the log.
 */
public final class Terms {
  private static final long STRIDE = 32;
  private static final long ERA = 1L << 32;

  private Terms() {}

  public static boolean isElected(long term) {
    return term % STRIDE == 0;
  }

  /** The first term after {@code term} that a replica may stand for. */
  static long nextElection(long term) {
    return (term / STRIDE + 1) * STRIDE;
  }

  static long nextEra(long term) {
    return (term / ERA + 1) * ERA;
  }

  public static boolean followsALoss(long term) {
    return isOfALaterEra(term, 0);
  }

  static boolean isOfALaterEra(long term, long than) {
    return term >= nextEra(than);
  }

  /** Whether the leader of {@code term} owns the next one too. */
  static boolean ownsNext(long term) {
    return term + 1 < nextElection(term);
  }
}
