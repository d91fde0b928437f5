package io.tallyhall.cluster.membership;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Which one seed an applicant asks, and when it backs off. A new caller costs a seed two TLS
 * handshakes, so many applicants must neither arrive at once nor move on quickly from a slow seed.
 */
final class SeedSelector {
  /** What a seed with one core needs for each new caller. */
  private static final long MILLIS_PER_APPLICANT = 50;

  private static final long TIMEOUT_MILLIS = 5_000;
  private static final long LEAST_BACKOFF_MILLIS = 2_000;
  private static final long LONGEST_BACKOFF_MILLIS = 60_000;

  /** In a small cluster, a silent seed is more likely gone than crowded. */
  private static final long LONGEST_BACKOFF_WHEN_FEW_MILLIS = 6_000;

  private final List<String> seeds;
  private final RandomGenerator random;
  private final long longestBackoffMillis;
  private int chosen;
  private boolean asked;
  private long quietUntilMillis;
  private long backoffMillis;

  SeedSelector(List<String> seeds, int founders, RandomGenerator random, long nowMillis) {
    this.seeds = seeds;
    this.random = random;
    this.chosen = random.nextInt(seeds.size());
    long spreadMillis = 1 + founders * MILLIS_PER_APPLICANT / seeds.size();
    this.quietUntilMillis = nowMillis + random.nextLong(spreadMillis);
    // If that was not enough, there may be several joiners for each founder.
    this.backoffMillis = Math.clamp(3 * spreadMillis, LEAST_BACKOFF_MILLIS, LONGEST_BACKOFF_MILLIS);
    this.longestBackoffMillis =
        Math.clamp(30 * spreadMillis, LONGEST_BACKOFF_WHEN_FEW_MILLIS, LONGEST_BACKOFF_MILLIS);
  }

  /** Null while it should ask nobody. */
  @Nullable String next(long nowMillis) {
    if (asked && nowMillis - quietUntilMillis > TIMEOUT_MILLIS) {
      asked = false;
      chosen = (chosen + 1) % seeds.size();
      quietUntilMillis = nowMillis + random.nextLong(backoffMillis);
      backoffMillis = Math.min(3 * backoffMillis, longestBackoffMillis);
    }
    if (!asked && nowMillis >= quietUntilMillis) {
      // The seed's time starts now, even if this process was paused.
      asked = true;
      quietUntilMillis = nowMillis;
    }
    return asked ? seeds.get(chosen) : null;
  }

  /** However late the answer is, that seed now has the connections. */
  void answered(String address, long nowMillis) {
    if (seeds.contains(address)) {
      chosen = seeds.indexOf(address);
      asked = true;
      quietUntilMillis = nowMillis;
    }
  }
}
