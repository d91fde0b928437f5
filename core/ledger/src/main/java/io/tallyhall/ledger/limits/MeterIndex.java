package io.tallyhall.ledger.limits;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which limits cap which meters. Workspaces mostly have the same ones, and share one index, which
 * then stays in the CPU cache.
 */
final class MeterIndex {
  /** Indexes made lately, by hash. Threads may race here, since an index never changes. */
  private static final @Nullable MeterIndex[] RECENT = new MeterIndex[256];

  final String[] meters;
  final int[] meterByLimit;
  final int[][] liveLimitsByMeter;

  private MeterIndex(List<Limit> limits) {
    meters = limits.stream().map(limit -> limit.spec().meter()).distinct().toArray(String[]::new);
    meterByLimit = limits.stream().mapToInt(Limit::meter).toArray();
    int[][] live = new int[meters.length][];
    Arrays.setAll(
        live,
        meter ->
            limits.stream()
                .filter(limit -> limit.live() && limit.meter() == meter)
                .mapToInt(Limit::id)
                .toArray());
    liveLimitsByMeter = live;
  }

  static MeterIndex of(List<Limit> limits) {
    MeterIndex made = new MeterIndex(limits);
    int slot = made.hashCode() & (RECENT.length - 1);
    MeterIndex known = RECENT[slot];
    if (known != null && known.equals(made)) {
      return known;
    }
    RECENT[slot] = made;
    return made;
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
