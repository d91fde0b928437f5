package io.tallyhall.bench.run;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhall.bench.cluster.Poll;
import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.cluster.TargetCluster.Range;
import io.tallyhall.bench.cluster.TargetNode;
import io.tallyhall.bench.plan.RunPlan;
import io.tallyhall.bench.plan.Tenant;
import io.tallyhall.bench.workload.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** The states of the cluster that an {@code expect} event can wait for. */
final class Expectations {
  private static final double MOST_UNEVEN = 0.25;

  private final RunPlan plan;
  private final TargetCluster cluster;

  Expectations(RunPlan plan, TargetCluster cluster) {
    this.plan = plan;
    this.cluster = cluster;
  }

  void await(Event.Expect expect) throws IOException, InterruptedException {
    Poll.until(Duration.ofMillis(Math.round(expect.withinS() * 1_000)), () -> problem(expect));
  }

  private Optional<String> problem(Event.Expect expect) throws IOException, InterruptedException {
    return switch (expect.that()) {
      case READY -> notReady();
      case WHOLE ->
          unlessStatus(
              it ->
                  it.required("under_replicated").asInt() == 0
                      && !it.path("directory_under_replicated").asBoolean()
                      && it.required("moving").asInt() == 0
                      && it.required("unavailable").isEmpty());
      case UNDER_REPLICATED -> unlessStatus(it -> it.required("under_replicated").asInt() > 0);
      case DIRECTORY_DOWN ->
          unlessStatus(
              it ->
                  !it.hasNonNull("directory_leader")
                      && it.required("unavailable").size() == 1
                      && it.at("/unavailable/0").required("range").asLong() == 0);
      case DRAINED ->
          unless(
              nodes("draining").isEmpty() && !nodes("drained").isEmpty(),
              "a node is still draining, or none is drained");
      case EVEN -> uneven();
      case HOT ->
          unless(
              ranges(expect).stream()
                  .flatMap(List::stream)
                  .anyMatch(it -> it.requestsPerS() > expect.rate() * plan.scale),
              "no range is that busy");
      case SPREAD ->
          ranges(expect).stream()
              .filter(
                  ranges -> ranges.size() < expect.ranges() || leaders(ranges) < expect.leaders())
              .findFirst()
              .map(
                  ranges ->
                      "a workspace has "
                          + ranges.size()
                          + " ranges on "
                          + leaders(ranges)
                          + " leaders");
    };
  }

  /** Of the nodes that have not been killed or stopped. One that ended by itself is not ready. */
  private Optional<String> notReady() throws IOException, InterruptedException {
    for (TargetNode server : cluster.servers) {
      if ((!server.isLocal() || server.process().shouldRun()) && !cluster.isReady(server)) {
        return Optional.of(server.name + " is not ready");
      }
    }
    return Optional.empty();
  }

  private Optional<String> uneven() throws IOException, InterruptedException {
    List<JsonNode> up = nodes("up");
    for (String load : List.of("requests_per_s", "applied_per_s")) {
      DoubleSummaryStatistics loads =
          up.stream().mapToDouble(it -> it.required(load).asDouble()).summaryStatistics();
      double mean = loads.getAverage();
      if (mean == 0
          || Math.max(loads.getMax() - mean, mean - loads.getMin()) > MOST_UNEVEN * mean) {
        return Optional.of(
            "%s is from %.0f to %.0f, around a mean of %.0f"
                .formatted(load, loads.getMin(), loads.getMax(), mean));
      }
    }
    return Optional.empty();
  }

  private List<JsonNode> nodes(String state) throws IOException, InterruptedException {
    return cluster
        .get("/v1/admin/nodes")
        .required("nodes")
        .valueStream()
        .filter(it -> it.required("state").asText().equals(state))
        .toList();
  }

  /** By workspace. */
  private List<List<Range>> ranges(Event.Expect expect) throws IOException, InterruptedException {
    List<List<Range>> all = new ArrayList<>();
    for (Tenant tenant : plan.group(requireNonNull(expect.group())).tenants) {
      all.add(cluster.ranges(tenant.workspace()));
    }
    return all;
  }

  private Optional<String> unlessStatus(Predicate<JsonNode> well)
      throws IOException, InterruptedException {
    JsonNode status = cluster.get("/v1/admin/status");
    return unless(well.test(status), "the status is " + status);
  }

  static long leaders(List<Range> ranges) {
    return ranges.stream().map(Range::leader).filter(it -> !it.isEmpty()).distinct().count();
  }

  private static Optional<String> unless(boolean well, String problem) {
    return well ? Optional.empty() : Optional.of(problem);
  }
}
