package io.tallyhall.cluster.load;

/**
 * What callers send to one range, and the work that this makes for a usual machine. The unit of
 * work is a request a second in a frame of its own; journal/capacity.md has its parts.
 *
 * @param rate requests a second, with settlements and resends
 * @param callers the connections that they come from; 0 if unknown, which counts as very many
 * @param claims a second, which its requests become while their budget is scarce
 */
public record Traffic(double rate, int callers, double claims) {
  public static final Traffic NONE = new Traffic(0, 0, 0);

  static final double APPLYING = 0.025;
  private static final double FRAME = 0.9;
  private static final double DECIDING = 0.075;

  /**
   * With its followers' part. All of it falls on decision threads; see journal/claim-overload.md.
   */
  private static final double CLAIMING = 1;

  /** A second, at the slowest pace that a node asks for. */
  private static final double FRAMES_OF_A_CALLER = 62.5;

  /** A second. A node asks for no pace below this, so even a few callers send a frame a request. */
  private static final double UNPACED_FRAMES = 10_000;

  /** The work of leading it, beyond that of following it. */
  public double leading() {
    double frames =
        callers == 0
            ? rate
            : Math.min(rate, Math.max(UNPACED_FRAMES, callers * FRAMES_OF_A_CALLER));
    return FRAME * frames + DECIDING * rate + CLAIMING * claims;
  }
}
