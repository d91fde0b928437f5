package io.tallyhall.bench.workload;

import java.util.random.RandomGenerator;

/** Picks indexes at random, in proportion to their weights. */
public final class Weights {
  private final double[] running;

  public Weights(double[] weights) {
    running = weights.clone();
    for (int i = 1; i < running.length; i++) {
      running[i] += running[i - 1];
    }
  }

  public double total() {
    return running.length == 0 ? 0 : running[running.length - 1];
  }

  public int pick(RandomGenerator random) {
    double point = random.nextDouble() * total();
    int low = 0;
    int high = running.length - 1;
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
