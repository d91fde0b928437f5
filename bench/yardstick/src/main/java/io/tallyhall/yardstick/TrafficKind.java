package io.tallyhall.yardstick;

import io.tallyhall.bench.workload.Weights;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** The two kinds of traffic, as in workloads/peer-hot.json and peer-fleet.json. */
enum TrafficKind {
  HOT(1),
  FLEET(40_000);

  /** A peer's key is a 128-bit hash that its caller made, which is its cheapest form. */
  record Charge(int id, java.util.UUID key, int limit, long amount) {}

  private static final double RESENT_SHARE = 0.05;
  private static final int RESEND_WINDOW = 10_000;

  final int limits;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Weights zipf;

  TrafficKind(int limits) {
    this.limits = limits;
    zipf = new Weights(IntStream.rangeClosed(1, limits).mapToDouble(rank -> 1.0 / rank).toArray());
  }

  /** A pure function of the number; a resend has the id of an earlier charge. */
  Charge charge(int number) {
    SplittableRandom random = new SplittableRandom(new SplittableRandom(number).nextLong());
    if (number > 0 && random.nextDouble() < RESENT_SHARE) {
      return charge(number - 1 - random.nextInt(Math.min(number, RESEND_WINDOW)));
    }
    return new Charge(
        number,
        new java.util.UUID(random.nextLong(), random.nextLong()),
        zipf.pick(random),
        1L + random.nextInt(100));
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
