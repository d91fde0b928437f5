package io.tallyhall.bench.plan;

import io.tallyhall.bench.workload.Group;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;

/** How a group's traffic is spread over its workspaces, in each stretch between reshuffles. */
final class Popularity {
  private static final long MAX_WEIGHTS = 50_000_000;

  final double stretchS;

  /** By stretch, then workspace; each stretch sums to 1. */
  final double[][] weights;

  /** Arrivals over the whole run at scale 1, by workspace. */
  final double[] expected;

  Popularity(Group group, double durationS, long seed) {
    Double shiftEveryS = group.shiftEveryS();
    stretchS = shiftEveryS == null ? durationS : shiftEveryS;
    double stretches = Math.ceil(durationS / stretchS);
    if (stretches * group.count() > MAX_WEIGHTS) {
      throw new IllegalArgumentException(
          group.name() + ": count times the number of shifts must not exceed " + MAX_WEIGHTS);
    }
    double[] byRank =
        IntStream.rangeClosed(1, group.count())
            .mapToDouble(k -> Math.pow(k, -group.zipf()))
            .toArray();
    double total = Arrays.stream(byRank).sum();
    Arrays.setAll(byRank, i -> byRank[i] / total);
    weights = new double[(int) stretches][];
    expected = new double[group.count()];
    Random shuffler = new Random(seed);
    for (int i = 0; i < weights.length; i++) {
      weights[i] = i == 0 ? byRank : DoubleArrays.shuffle(byRank.clone(), shuffler);
      double arrivals =
          group.rate().arrivals(i * stretchS, Math.min(durationS, (i + 1) * stretchS));
      for (int workspace = 0; workspace < expected.length; workspace++) {
        expected[workspace] += arrivals * weights[i][workspace];
      }
    }
  }

  /** The most popular workspace of each stretch. */
  int[] hottest() {
    return Arrays.stream(weights)
        .mapToInt(
            stretch ->
                IntStream.range(0, stretch.length)
                    .reduce(0, (a, b) -> stretch[b] > stretch[a] ? b : a))
        .toArray();
  }
}
