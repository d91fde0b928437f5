package io.tallyhall.bench.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Picks indexes at random, in proportion to their weights. */
public final class Weights {
  private final double[] running;

  /** Where a search begins, for each of some equal parts of the total. */
  private final int[] starts;

  public Weights(double[] weights) {
    running = weights.clone();
    for (int i = 1; i < running.length; i++) {
      running[i] += running[i - 1];
    }
    int parts = Integer.highestOneBit(Math.max(1, running.length));
    starts = new int[parts + 1];
    Arrays.setAll(starts, part -> search((double) part / parts, 0, running.length - 1));
  }

  public double total() {
    return running.length == 0 ? 0 : running[running.length - 1];
  }

  public int pick(RandomGenerator random) {
    double share = random.nextDouble();
    int part = (int) (share * (starts.length - 1));
    return search(share, starts[part], starts[part + 1]);
  }

  private int search(double share, int first, int last) {
    double point = share * total();
    int low = first;
    int high = last;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (running[middle] > point) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
