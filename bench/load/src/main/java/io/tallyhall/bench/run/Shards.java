package io.tallyhall.bench.run;

import io.tallyhall.bench.cluster.TargetCluster;
import io.tallyhall.bench.cluster.TargetCluster.Range;
import io.tallyhall.bench.cluster.TargetNode;
import io.tallyhall.bench.plan.RunPlan;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds a group's busiest shard, and names the server that an event's role means. */
final class Shards {
  private final RunPlan plan;
  private final TargetCluster cluster;
  private final RandomGenerator random;

  /** By group: the latest move, or the shard that the latest split divided. */
  private final Map<String, ShardMove> moves = new ConcurrentHashMap<>();

  private final Map<String, Range> divided = new ConcurrentHashMap<>();
  private @Nullable TargetNode last;

  Shards(RunPlan plan, TargetCluster cluster) {
    this.plan = plan;
    this.cluster = cluster;
    random = new Random(plan.workload.seed());
  }

  TargetNode choose(String role, double atS) throws IOException, InterruptedException {
    int colon = role.indexOf(':');
    String group = role.substring(colon + 1);
    last =
        switch (colon < 0 ? role : role.substring(0, colon)) {
          case "leader" -> cluster.server(busiest(group, atS).leader());
          case "follower" -> {
            Range range = busiest(group, atS);
            yield any(it -> range.replicas().contains(it.name) && !it.name.equals(range.leader()));
          }
          case "receiver" -> receiver(group, atS);
          case "coordinator" -> {
            String name = cluster.get("/v1/admin/nodes").path("directory_leader").asText("");
            yield any(it -> name.isEmpty() || it.name.equals(name));
          }
          case "busiest" -> busiestLeader();
          case "node" -> cluster.server(group);
          case "outsider" ->
              outsider(
                  cluster,
                  cluster.servers.stream()
                      .filter(it -> !it.isRunning())
                      .map(it -> it.name)
                      .collect(Collectors.toSet()));
          case "any" -> any(_ -> true);
          default ->
              Optional.ofNullable(last)
                  .orElseThrow(() -> new IOException("no server was chosen before"));
        };
    return last;
  }

  /** A leader that shares no range but the directory with any of those nodes. */
  static TargetNode outsider(TargetCluster cluster, Set<String> nodes)
      throws IOException, InterruptedException {
    List<Range> ranges = cluster.allRanges();
    Set<String> near =
        ranges.stream()
            .map(Range::replicas)
            .filter(replicas -> !Collections.disjoint(replicas, nodes))
            .flatMap(List::stream)
            .collect(Collectors.toSet());
    return cluster.server(
        ranges.stream()
            .map(Range::leader)
            .filter(it -> !it.isEmpty() && !near.contains(it))
            .findFirst()
            .orElseThrow(() -> new IOException("every leader shares a range with " + nodes)));
  }

  void splitting(String group, double atS) throws IOException, InterruptedException {
    divided.put(group, busiest(group, atS));
    moves.remove(group);
  }

  /** Plans a move of the group's busiest shard. */
  ShardMove move(String group, double atS, double stallS) throws IOException, InterruptedException {
    ShardMove move = new ShardMove(cluster, busiest(group, atS), stallS, random.nextLong());
    moves.put(group, move);
    return move;
  }

  /** A split's children start on their parent's servers, and spread from there. */
  private TargetNode receiver(String group, double atS) throws IOException, InterruptedException {
    ShardMove move = moves.get(group);
    if (move != null) {
      return cluster.server(move.destination());
    }
    Range parent = divided.get(group);
    if (parent == null) {
      throw new IOException(group + " has had no split or move");
    }
    Set<String> holders = new TreeSet<>();
    for (Range range : cluster.ranges(hottest(group, atS))) {
      holders.addAll(range.replicas());
      holders.addAll(range.learners());
    }
    if (!parent.replicas().containsAll(holders)) {
      holders.removeAll(parent.replicas());
    } else if (holders.size() > 1) {
      holders.remove(parent.leader());
    }
    return any(it -> holders.contains(it.name));
  }

  /** Waits out an election, since a shard without a leader names no server. */
  private Range busiest(String group, double atS) throws IOException, InterruptedException {
    for (int tries = 0; tries < 100; tries++) {
      Range range =
          Collections.max(
              cluster.ranges(hottest(group, atS)), Comparator.comparingDouble(Range::requestsPerS));
      if (!range.leader().isEmpty() && cluster.server(range.leader()).isRunning()) {
        return range;
      }
      Thread.sleep(100);
    }
    throw new IOException("the busiest shard of " + group + " has no leader");
  }

  private TargetNode busiestLeader() throws IOException, InterruptedException {
    Map<String, Double> led =
        cluster.allRanges().stream()
            .filter(range -> !range.leader().isEmpty())
            .collect(Collectors.toMap(Range::leader, Range::requestsPerS, Double::sum));
    return cluster.running().stream()
        .max(Comparator.comparingDouble(server -> led.getOrDefault(server.name, 0.0)))
        .orElseThrow(() -> new IOException("no server is running"));
  }

  private String hottest(String group, double atS) {
    return plan.group(group).hottest(atS).workspace();
  }

  private TargetNode any(Predicate<TargetNode> fits) throws IOException {
    List<TargetNode> found =
        cluster.servers.stream().filter(TargetNode::isRunning).filter(fits).toList();
    if (found.isEmpty()) {
      throw new IOException("no running server has that role");
    }
    return found.get(random.nextInt(found.size()));
  }
}
