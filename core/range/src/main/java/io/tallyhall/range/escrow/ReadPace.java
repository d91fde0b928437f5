package io.tallyhall.range.escrow;

/**
 * Says when reads may begin a census, which costs a log entry on every range. Time, decisions or
 * reads must pay for each, so censuses stay a small part of a workspace's work.
 */
final class ReadPace {
  /** What time alone pays for. */
  private static final long CENSUS_NANOS = 50_000_000;

  private static final long BURST_NANOS = 16 * CENSUS_NANOS;

  /** Keys are hashed, so every range has had about as many as home, and writes for them anyway. */
  private static final int DECISIONS_PER_CENSUS = 4;

  private static final int LEAST_READS_PER_CENSUS = 64;

  private long paidAtNanos;
  private long decisions;

  ReadPace(long nowNanos) {
    paidAtNanos = nowNanos;
  }

  /** For each call on one of home's own keys. */
  void noteDecision() {
    decisions++;
  }

  boolean allowsCensus(long nowNanos, int reads, int ranges) {
    return paidAtNanos - nowNanos < BURST_NANOS
        || decisions >= DECISIONS_PER_CENSUS
        || reads >= Math.max(ranges, LEAST_READS_PER_CENSUS);
  }

  void censusBegan(long nowNanos) {
    paidAtNanos = Math.clamp(paidAtNanos, nowNanos, nowNanos + BURST_NANOS) + CENSUS_NANOS;
    decisions = 0;
  }
}
