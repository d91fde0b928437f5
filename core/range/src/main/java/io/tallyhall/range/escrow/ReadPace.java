package io.tallyhall.range.escrow;

/**
 * Says when reads may begin a census, which costs a log entry on every range. Time, decisions and
 * reads each pay towards the next, so censuses stay a small part of a workspace's work.
 */
final class ReadPace {
  /** What time alone pays for. */
  private static final long CENSUS_NANOS = 50_000_000;

  private static final long BURST_NANOS = 16 * CENSUS_NANOS;

  /** Keys are hashed, so every range has had about as many as home, and writes for them anyway. */
  private static final int DECISIONS_PER_CENSUS = 4;

  private static final int LEAST_READS_PER_CENSUS = 64;

  private long paidAtNanos;

  ReadPace(long nowNanos) {
    paidAtNanos = nowNanos;
  }

  void noteRead(int ranges) {
    paidAtNanos -= CENSUS_NANOS / Math.max(ranges, LEAST_READS_PER_CENSUS);
  }

  /** For each call on one of home's own keys. */
  void noteDecision() {
    paidAtNanos -= CENSUS_NANOS / DECISIONS_PER_CENSUS;
  }

  boolean allowsCensus(long nowNanos) {
    return paidAtNanos - nowNanos < BURST_NANOS;
  }

  void censusBegan(long nowNanos) {
    paidAtNanos = Math.clamp(paidAtNanos, nowNanos, nowNanos + BURST_NANOS) + CENSUS_NANOS;
  }
}
