package io.tallyhall.bench.run;

import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.cluster.TargetNode;
import io.tallyhall.bench.cluster.TargetProcess;
import io.tallyhall.bench.workload.Event;
import java.io.IOException;
import java.util.Locale;
import java.util.Map;

/** What can be done to a node, for workload events and random faults alike. */
public final class Faults {
  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private final TargetCluster cluster;

  public Faults(TargetCluster cluster) {
    this.cluster = cluster;
  }

  public void pause(TargetNode server, double forS) throws IOException, InterruptedException {
    TargetProcess process = server.process();
    during(server, forS, process::pause, process::resume);
  }

  public void partition(TargetNode server, Event.CutFrom from, double forS)
      throws IOException, InterruptedException {
    Map<String, ?> cut =
        Map.of("from", from.name().toLowerCase(Locale.ROOT), "for_ms", millis(forS));
    during(server, forS, () -> cluster.post(server, "/v1/testing/partition", cut), () -> {});
  }

  public void skew(TargetNode server, long ms, double forS)
      throws IOException, InterruptedException {
    cluster.post(server, "/v1/testing/skew", Map.of("ms", ms, "for_ms", millis(forS)));
    Thread.sleep(millis(forS));
  }

  private static void during(TargetNode server, double forS, Step begin, Step end)
      throws IOException, InterruptedException {
    server.activeFaults.incrementAndGet();
    try {
      begin.run();
      Thread.sleep(millis(forS));
    } finally {
      end.run();
      server.activeFaults.decrementAndGet();
    }
  }

  private static long millis(double seconds) {
    return Math.max(1, Math.round(seconds * 1_000));
  }
}
