package io.tallyhall.bench.run;

import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.cluster.TargetNode;
import java.io.IOException;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;

/**
 * The time by which the parts of a run agree: the clock of the node whose name sorts first.
 *
 * @param aheadMs how far it was ahead of {@link System#nanoTime}, in milliseconds
 * @param errorMs half the quickest round trip to it
 */
record ClusterClock(double aheadMs, double errorMs) {
  private static final int READINGS = 16;

  interface Source {
    double wallMs() throws IOException, InterruptedException;
  }

  /** For a run of one part, which has nobody to agree with. */
  static ClusterClock own() {
    return new ClusterClock((double) System.currentTimeMillis() - monotonicMs(), 0);
  }

  static ClusterClock of(TargetCluster cluster) throws IOException, InterruptedException {
    TargetNode first =
        cluster.servers.stream().min(Comparator.comparing(node -> node.name)).orElseThrow();
    return measure(() -> cluster.metrics(first).wallMs());
  }

  static ClusterClock measure(Source source) throws IOException, InterruptedException {
    ClusterClock best = new ClusterClock(0, Double.POSITIVE_INFINITY);
    for (int i = 0; i < READINGS; i++) {
      double askedMs = monotonicMs();
      double wallMs = source.wallMs();
      double halfTripMs = (monotonicMs() - askedMs) / 2;
      if (halfTripMs < best.errorMs) {
        best = new ClusterClock(wallMs - askedMs - halfTripMs, halfTripMs);
      }
    }
    return best;
  }

  long nowMs() {
    return (long) (monotonicMs() + aheadMs);
  }

  /** The {@link System#nanoTime} of that instant. */
  long nanoTimeOf(long epochMs) {
    return (long) (((double) epochMs - aheadMs) * TimeUnit.MILLISECONDS.toNanos(1));
  }

  /** The most that this measurement can have been wrong by, up to the later one. */
  double errorMsUntil(ClusterClock later) {
    return Math.max(errorMs, Math.abs(later.aheadMs - aheadMs) + later.errorMs);
  }

  private static double monotonicMs() {
    return System.nanoTime() / 1e6;
  }
}
