package io.tallyhall.bench.run;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhall.bench.cluster.Poll;
import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.cluster.TargetNode;
import io.tallyhall.bench.workload.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What can be done to a node, for workload events and random faults alike. */
public final class Faults {
  private interface Step {
    void run() throws IOException, InterruptedException;
  }

  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(60);

  private final TargetCluster cluster;

  public Faults(TargetCluster cluster) {
    this.cluster = cluster;
  }

  /** A node on another machine gets no signal, and blocks its own event loops instead. */
  public void pause(TargetNode server, double forS) throws IOException, InterruptedException {
    if (server.isLocal()) {
      during(server, forS, server.process()::pause, server.process()::resume);
    } else {
      slow(server, new Event.Slow(0, server.name, forS, 0, 0, 0, 0));
    }
  }

  public void slow(TargetNode server, Event.Slow slow) throws IOException, InterruptedException {
    Map<String, ?> body =
        Map.of(
            "delay_ms",
            slow.delayMs(),
            "loss_percent",
            slow.lossPercent(),
            "cpu_percent",
            Objects.requireNonNullElse(slow.cpuPercent(), 100),
            "disk_ms",
            slow.diskMs(),
            "for_ms",
            millis(slow.forS()));
    during(server, slow.forS(), () -> cluster.post(server, "/v1/testing/slow", body), () -> {});
  }

  static String describe(TargetNode server, Event.Slow slow) {
    return Stream.of(
            slow.delayMs() > 0 ? slow.delayMs() + " ms delay" : "",
            slow.lossPercent() > 0 ? slow.lossPercent() + "% loss" : "",
            slow.cpuPercent() != null ? slow.cpuPercent() + "% of its CPU" : "",
            slow.diskMs() > 0 ? slow.diskMs() + " ms disk" : "")
        .filter(it -> !it.isEmpty())
        .collect(Collectors.joining(", ", "slow " + server.name + ": ", ""));
  }

  /** Stops each running node cleanly in turn, and waits until it is back and ready. */
  void rollingRestart(double gapS) throws IOException, InterruptedException {
    for (TargetNode server : cluster.running()) {
      server.process().stop();
      server.process().restart();
      Poll.until(
          RESTART_TIMEOUT,
          () ->
              cluster.isReady(server)
                  ? Optional.empty()
                  : Optional.of(server.name + " is not ready"));
      Thread.sleep(millis(gapS));
    }
  }

  /** Kills two of the directory's replicas, having moved one so that no other range has both. */
  void killDirectory() throws IOException, InterruptedException {
    TargetNode first =
        cluster.server(cluster.get("/v1/admin/nodes").path("directory_leader").asText());
    TargetNode second = Shards.outsider(cluster, Set.of(first.name));
    // No listing has the directory, but the answer to a move that changes nothing does.
    Map<String, ?> stay =
        Map.of("range", 0, "from", second.name, "to", first.name, "leader_only", true);
    List<String> replicas =
        cluster
            .post("/v1/admin/move", stay)
            .at("/ranges/0/replicas")
            .valueStream()
            .map(JsonNode::asText)
            .toList();
    if (!replicas.contains(second.name)) {
      String from =
          replicas.stream().filter(it -> !it.equals(first.name)).findFirst().orElseThrow();
      cluster.post("/v1/admin/move", Map.of("range", 0, "from", from, "to", second.name));
    }
    first.process().kill();
    second.process().kill();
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
