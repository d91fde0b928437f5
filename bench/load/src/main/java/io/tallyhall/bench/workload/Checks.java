package io.tallyhall.bench.workload;

import java.math.BigDecimal;
import java.util.Arrays;

/** The rules on a workload's values. A failure names the field. */
final class Checks {
  static final double MAX_SECONDS = 86_400;
  static final double MAX_MILLIS = MAX_SECONDS * 1_000;

  private Checks() {}

  static void that(boolean condition, String rule) {
    if (!condition) {
      throw new IllegalArgumentException(rule);
    }
  }

  static void within(String field, double value, double min, double max) {
    that(
        value >= min && value <= max,
        "%s must be from %s to %s".formatted(field, plain(min), plain(max)));
  }

  static void shares(String fields, double... shares) {
    Arrays.stream(shares).forEach(share -> within(fields, share, 0, 1));
    that(Math.abs(Arrays.stream(shares).sum() - 1) < 1e-6, fields + " must sum to 1");
  }

  private static String plain(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }
}
