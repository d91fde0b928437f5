package io.tallyhall.ledger.limits;

import io.tallyhall.api.bytes.MalformedException;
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
  final int[] liveLimits;
  final int[][] liveLimitsByMeter;

  private MeterIndex(List<Limit> limits) {
    meters = limits.stream().map(limit -> limit.spec().meter()).distinct().toArray(String[]::new);
    meterByLimit = limits.stream().mapToInt(Limit::meter).toArray();
    for (int id = 0; id < meterByLimit.length; id++) {
      if (limits.get(id).id() != id || meterByLimit[id] >= meters.length) {
        throw new MalformedException("a limit has an impossible id or meter");
      }
    }
    liveLimits = limits.stream().filter(Limit::live).mapToInt(Limit::id).toArray();
    liveLimitsByMeter = new int[meters.length][];
    Arrays.fill(liveLimitsByMeter, new int[0]);
    for (int id : liveLimits) {
      int[] before = liveLimitsByMeter[meterByLimit[id]];
      int[] more = Arrays.copyOf(before, before.length + 1);
      more[before.length] = id;
      liveLimitsByMeter[meterByLimit[id]] = more;
    }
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
