package io.tallyhall.ledger.limits;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which limits cap which meters. Workspaces mostly have the same ones, and share one index, which
 * then stays in the CPU cache.
 */
final class MeterIndex {

  final String[] meters;
  final int[] meterByLimit;
  final int[][] liveLimitsByMeter;

  private MeterIndex(List<Limit> limits) {
    meters = limits.stream().map(limit -> limit.spec().meter()).distinct().toArray(String[]::new);
    meterByLimit = limits.stream().mapToInt(Limit::meter).toArray();
    List<Limit> liveLimits = limits.stream().filter(Limit::live).toList();
    int[][] live = new int[meters.length][];
    Arrays.setAll(
        live,
        meter ->
            liveLimits.stream()
                .filter(limit -> limit.meter() == meter)
                .mapToInt(Limit::id)
                .toArray());
    liveLimitsByMeter = live;
  }

  static MeterIndex of(List<Limit> limits) {
    return Alike.shared(new MeterIndex(limits));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof MeterIndex that
        && Arrays.equals(meters, that.meters)
        && Arrays.equals(meterByLimit, that.meterByLimit)
        && Arrays.deepEquals(liveLimitsByMeter, that.liveLimitsByMeter);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(meters) + Arrays.deepHashCode(liveLimitsByMeter);
  }
}
