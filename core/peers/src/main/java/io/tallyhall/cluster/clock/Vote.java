package io.tallyhall.cluster.clock;

/**
 * One node's two clocks, as offsets from this node's monotonic clock. See {@link ClockReport}.
 *
 * @param askedMillis when the question left; the clocks were read between then and {@code
 *     heardMillis}
 */
record Vote(
    long wall,
    long carried,
    boolean kept,
    boolean mayLead,
    long gapMillis,
    long askedMillis,
    long heardMillis) {
  static final long AGREEMENT_MILLIS = 500;

  static Vote of(ClockReport report, long askedMillis, long heardMillis) {
    long middle = (askedMillis + heardMillis) / 2;
    return new Vote(
        report.wallMillis() - middle,
        report.carriedOrWallMillis() - middle,
        report.kept(),
        report.mayLead(),
        report.gapMillis(),
        askedMillis,
        heardMillis);
  }

  static boolean agree(long one, long other) {
    return Math.abs(one - other) <= AGREEMENT_MILLIS;
  }

  /** Any other vote can confirm a time, but cannot give one. */
  boolean isPrecise() {
    return heardMillis - askedMillis <= AGREEMENT_MILLIS;
  }

  boolean wallShows(long time) {
    return Math.abs(wall - time) <= tolerance();
  }

  boolean carries(long time) {
    return Math.abs(carried - time) <= tolerance();
  }

  boolean keeps(long time) {
    return kept && carries(time);
  }

  boolean supports(long time) {
    return carries(time) || wallShows(time);
  }

  private long tolerance() {
    return Math.max(AGREEMENT_MILLIS, (AGREEMENT_MILLIS + heardMillis - askedMillis) / 2);
  }
}
