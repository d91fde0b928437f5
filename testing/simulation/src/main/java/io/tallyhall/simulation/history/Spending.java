package io.tallyhall.simulation.history;

/**
 * What one allowed key took from one limit, and when. A charge is a hold that was committed in the
 * instant it was allowed.
 *
 * @param sure false if the limit was being put or deleted meanwhile, and so may not have applied
 * @param reported the work that it reported, which is usage or else overage
 * @param usedLow the least that became usage, as {@code usedHigh} is the most
 */
record Spending(
    boolean sure,
    long amount,
    long askedAt,
    long allowedAt,
    long surelyOpenUntil,
    long possiblyOpenUntil,
    long reported,
    long usedLow,
    long usedHigh,
    long useAskedAt,
    long useSeenAt) {

  /** A charge, or a record of which at least {@code fitted} became usage. */
  static Spending atOnce(boolean sure, long reported, long fitted, long askedAt, long allowedAt) {
    return new Spending(
        sure, fitted, askedAt, allowedAt, 0, 0, reported, fitted, reported, askedAt, allowedAt);
  }

  Spending usingExactly(long used) {
    return new Spending(
        sure,
        amount,
        askedAt,
        allowedAt,
        surelyOpenUntil,
        possiblyOpenUntil,
        reported,
        used,
        used,
        useAskedAt,
        useSeenAt);
  }

  long leastReported(long at) {
    return sure && useSeenAt < at ? reported : 0;
  }

  long mostReported(long at) {
    return useAskedAt < at ? reported : 0;
  }

  long leastUsed(long at) {
    return sure && useSeenAt < at ? usedLow : 0;
  }

  long mostUsed(long at) {
    return useAskedAt < at ? usedHigh : 0;
  }

  long mostHeld(long from, long to) {
    return askedAt < to && from < possiblyOpenUntil ? amount : 0;
  }

  /** The least that was used or held at every instant of the interval. */
  long leastTaken(long from, long to) {
    if (!sure || allowedAt >= from) {
      return 0;
    }
    if (useSeenAt < from) {
      return usedLow;
    }
    return to < surelyOpenUntil ? amount : Math.min(amount, usedLow);
  }

  /** The most that was used or held at some instant of the interval. */
  long mostTaken(long from, long to) {
    return Math.max(mostHeld(from, to), mostUsed(to));
  }
}
