package io.tallyhall.bench.run;

import io.tallyhall.bench.cluster.NodeMetrics;
import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.cluster.TargetNode;
import io.tallyhall.bench.load.Generator;
import io.tallyhall.bench.report.ThreadShares;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/** Reads the nodes' threads once a second, for as long as the load lasts. */
record ThreadWatch(TargetCluster cluster, Generator generator, int seconds) {
  /** Reading more would take the generator's time, and swell the report. */
  private static final int MOST_NODES = 32;

  /** Threads that never run for this share of a second are left out. */
  private static final double LEAST_SHARE = 0.02;

  /** By node, then by kind of thread. */
  Map<String, Map<String, ThreadShares>> watch() {
    Map<String, Map<String, ThreadShares>> nodes = new TreeMap<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (TargetNode node : cluster.servers.stream().limit(MOST_NODES).toList()) {
        Map<String, ThreadShares> kinds = new TreeMap<>();
        nodes.put(node.name, kinds);
        var _ = threads.submit(() -> watch(node, kinds));
      }
    }
    return nodes;
  }

  private @Nullable Void watch(TargetNode node, Map<String, ThreadShares> kinds)
      throws InterruptedException {
    Reading before = null;
    for (int second = 0; second <= seconds; second++) {
      generator.sleepUntil(second);
      Reading now = generator.now() / 1e9 < second + 1 ? read(node) : null;
      if (before != null && now != null) {
        now.addSince(before, second - 1, kinds);
      }
      before = now;
    }
    return null;
  }

  /** Null for a node that is down, frozen or cut off. */
  private @Nullable Reading read(TargetNode node) throws InterruptedException {
    try {
      NodeMetrics metrics = cluster.metrics(node);
      return new Reading(
          metrics.wallMs() / 1e3,
          metrics.threadSeconds("running"),
          metrics.threadSeconds("waiting"));
    } catch (IOException e) {
      return null;
    }
  }

  private record Reading(double atS, Map<String, Double> running, Map<String, Double> waiting) {
    void addSince(Reading before, int second, Map<String, ThreadShares> kinds) {
      for (String kind : running.keySet()) {
        double ran = share(running, before.running, kind, before);
        if (ran >= LEAST_SHARE || kinds.containsKey(kind)) {
          kinds
              .computeIfAbsent(kind, _ -> new ThreadShares())
              .set(second, ran, share(waiting, before.waiting, kind, before));
        }
      }
    }

    /** A node that restarted counts from nothing again. */
    private double share(
        Map<String, Double> totals, Map<String, Double> earlier, String kind, Reading before) {
      double spent = totals.getOrDefault(kind, 0.0) - earlier.getOrDefault(kind, 0.0);
      return Math.max(0, spent) / (atS - before.atS);
    }
  }
}
