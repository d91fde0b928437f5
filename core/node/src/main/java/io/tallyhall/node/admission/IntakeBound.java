package io.tallyhall.node.admission;

/**
 * How many decisions an {@link HttpIntake} may have under way, so that its least patient callers
 * hear them. It falls only while trips are slow and something on their way is full. Fewer calls
 * would not shorten a trip that a disk or a link makes slow.
 */
final class IntakeBound {
  private static final int NONE = Integer.MAX_VALUE / 8;

  /** Of the timeout. The rest is for the caller's queue, the network and the slower calls. */
  private static final double AIM = 0.55;

  /** While no call is turned away, a trip may take this much of the timeout, since it is heard. */
  private static final double HEARD = 0.7;

  /** A burst finds this much room, and so does the storm after a stall. */
  private static final int CALM_CALLS = 1_024;

  /** Beyond what fits. Threads that share a leader then get like bounds, though one is nearer. */
  private static final double SPARE_CALLS = 16;

  private static final int LEAST_CALLS = 32;
  private static final double SMOOTHING = 0.25;

  private static final int FEW_CALLS = 2 * LEAST_CALLS;

  /** Cores may be short for another cause than these calls, whose way is slow anyway. */
  private static final double LEAST_AIM_PER_WAY = 1.2;

  /** If a trip is late whatever the load, calls are heard only as resends join them. */
  private static final double AIM_PER_LONG_WAY = 2;

  /** Of the timeout. A longer trip is as likely to have met a stall. */
  private static final double LONGEST_WAY = 1.2;

  private static final int INTERVALS_OF_A_BURST = 5;

  // In an interval.
  private static final double LEARNING = 0.5;
  private static final double SLOW_LEARNING = 0.08;
  private static final double FORGETTING = 0.99;
  private static final double GROWTH_WHILE_FULL = 1.1;
  private static final double GROWTH = 1.25;

  private double calls = NONE;
  private boolean wasSlow;

  /** What a trip has been seen to take with no queue of this thread's making, or less. */
  private double wayNanos;

  private long intervalsFull;
  private double mostBefore;

  // In this interval.
  private int mostUnderWay;
  private int decided;
  private long tripsNanos;
  private long company;

  int calls() {
    return (int) calls;
  }

  /** Whether the last decisions took longer than is aimed at. */
  boolean isSlow() {
    return wasSlow;
  }

  /** How many calls have lately been under way together. A wave's first call waits for all. */
  int used() {
    return (int) Math.min(calls, Math.max(mostUnderWay, mostBefore));
  }

  /** Otherwise a batch spends most of its trip waiting, and others must overlap with it. */
  boolean isQuickWay(long timeoutNanos) {
    return wayNanos < AIM * timeoutNanos;
  }

  void underWay(int count) {
    mostUnderWay = Math.max(mostUnderWay, count);
  }

  /** {@code beside} is how many calls could be under way when it began. */
  void decided(long tripNanos, int beside) {
    decided++;
    tripsNanos += tripNanos;
    company += beside;
  }

  /**
   * Ends an interval.
   *
   * @param timeoutNanos the shortest lately, or 0 if all callers are patient
   * @param isCrowded calls have lately been turned away
   */
  void adapt(long timeoutNanos, boolean isCrowded, boolean isFull) {
    double most = Math.max(CALM_CALLS, 2.0 * mostUnderWay);
    double tripNanos = (double) tripsNanos / Math.max(1, decided);
    double beside = (double) company / Math.max(1, decided);
    intervalsFull = isFull ? intervalsFull + 1 : 0;
    if (decided > 0) {
      learnTheWay(Math.min(tripNanos, LONGEST_WAY * timeoutNanos), beside, isCrowded, isFull);
    }
    boolean wayIsTooLong = wayNanos > HEARD * timeoutNanos;
    double aimNanos =
        Math.max(
            AIM * timeoutNanos, (wayIsTooLong ? AIM_PER_LONG_WAY : LEAST_AIM_PER_WAY) * wayNanos);
    boolean isSlow = tripNanos > (isCrowded ? aimNanos : aimNanos * HEARD / AIM);
    if (timeoutNanos == 0) {
      calls = NONE;
    } else if (!isFull || !(isCrowded || (isSlow && wasSlow))) {
      // A hiccup shows in one interval only.
      calls = Math.min(calls * GROWTH, most);
    } else if (decided > 0) {
      // By Little's law.
      double fitting = aimNanos * beside / Math.max(1, tripNanos) + SPARE_CALLS;
      double from = isSlow ? used() : calls;
      double next = Math.min(from + SMOOTHING * (fitting - from), calls * GROWTH_WHILE_FULL);
      calls = Math.clamp(next, LEAST_CALLS, most);
    } else {
      calls = Math.min(calls, most);
    }
    wasSlow = decided > 0 ? isSlow : wasSlow && isFull;
    mostBefore = Math.max(mostUnderWay, 0.8 * mostBefore);
    mostUnderWay = 0;
    decided = 0;
    tripsNanos = 0;
    company = 0;
  }

  private void learnTheWay(double tripNanos, double beside, boolean isCrowded, boolean isFull) {
    if (tripNanos < wayNanos || (isCrowded && beside < FEW_CALLS)) {
      wayNanos += LEARNING * (tripNanos - wayNanos);
    } else if (!isFull) {
      // The first moments after a stall look the same.
      wayNanos += SLOW_LEARNING * (tripNanos - wayNanos);
    } else if (isCrowded && intervalsFull > INTERVALS_OF_A_BURST) {
      wayNanos *= FORGETTING;
    }
  }
}
