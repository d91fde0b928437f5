package io.tallyhall.raft;

/**
 * Elections are held only for every 32nd term. The terms between belong to the last winner, which
 * passes them on one at a time with its whole log, so a successor needs no votes.
 */
public final class Terms {
  private static final long STRIDE = 32;

  private Terms() {}

  public static boolean isElected(long term) {
    return term % STRIDE == 0;
  }

  /** The first term after {@code term} that a replica may stand for. */
  static long nextElection(long term) {
    return (term / STRIDE + 1) * STRIDE;
  }

  /** Whether the leader of {@code term} owns the next one too. */
  static boolean ownsNext(long term) {
    return term + 1 < nextElection(term);
  }
}
