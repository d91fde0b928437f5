package io.tallyhall.bench.report;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What each node used.
 *
 * @param cpuS from the end of the warm-up to the last arrival
 * @param cpuLacks the nodes whose CPU time in that stretch is not known
 * @param memoryBytes at the last arrival, of the nodes on this machine
 * @param threads by node, then by kind
 */
public record NodeUsage(
    List<Double> cpuS,
    List<String> cpuLacks,
    List<Long> memoryBytes,
    Map<String, Map<String, ThreadShares>> threads) {
  public static final NodeUsage NONE = new NodeUsage(List.of(), List.of(), List.of(), Map.of());

  /** The median node and the largest; 0 where nothing was measured. */
  public record Summary(double medianCores, double mostCores, long medianMib, long mostMib) {
    String describe() {
      return String.format(
              Locale.ROOT,
              "a node used %.3f cores at the median, and at most %.3f",
              medianCores,
              mostCores)
          + (mostMib == 0
              ? ""
              : String.format(Locale.ROOT, "; %,d MiB, and at most %,d", medianMib, mostMib));
    }
  }

  /** All nodes' CPU time over that divisor; null unless every node's is known. */
  @Nullable Double cpuSPer(double divisor) {
    if (cpuS.isEmpty() || !cpuLacks.isEmpty()) {
      return null;
    }
    double total = cpuS.stream().mapToDouble(Double::doubleValue).sum();
    return divisor == 0 ? 0 : GroupReport.rounded(total / divisor);
  }

  Summary summary(double seconds) {
    return new Summary(
        GroupReport.rounded(rank(cpuS, 0.5) / seconds),
        GroupReport.rounded(rank(cpuS, 1) / seconds),
        (long) rank(memoryBytes, 0.5) >> 20,
        (long) rank(memoryBytes, 1) >> 20);
  }

  private static double rank(List<? extends Number> values, double share) {
    return values.stream()
        .mapToDouble(Number::doubleValue)
        .sorted()
        .limit((long) Math.ceil(values.size() * share))
        .max()
        .orElse(0);
  }
}
