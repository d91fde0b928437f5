package io.tallyhall.bench.run;

import io.tallyhall.bench.cluster.Cluster;
import io.tallyhall.bench.cluster.Cluster.Range;
import io.tallyhall.bench.cluster.Server;
import io.tallyhall.bench.plan.Plan;
import io.tallyhall.bench.workload.Event;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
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

/** Finds and moves a group's busiest shard, and names the server that an event's role means. */
final class Shards {
  private final Plan plan;
  private final Cluster cluster;
  private final RandomGenerator random;

  /** By group: where the latest move is going, or the shard that the latest split divided. */
  private final Map<String, String> movingTo = new ConcurrentHashMap<>();

  private final Map<String, Range> divided = new ConcurrentHashMap<>();
  private @Nullable Server last;

  Shards(Plan plan, Cluster cluster) {
    this.plan = plan;
    this.cluster = cluster;
    random = new Random(plan.workload.seed());
  }

  Server choose(String role, double atS) throws IOException, InterruptedException {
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
          case "any" -> any(_ -> true);
          default ->
              Optional.ofNullable(last)
                  .orElseThrow(() -> new IOException("no server was chosen before"));
        };
    return last;
  }

  void splitting(String group, double atS) throws IOException, InterruptedException {
    divided.put(group, busiest(group, atS));
    movingTo.remove(group);
  }

  /**
   * The replicas to move and where to, the leader's first; with no spare server, the lead alone.
   */
  List<Map<String, Object>> planMove(Event.Move move) throws IOException, InterruptedException {
    Range range = busiest(move.group(), move.atS());
    List<String> sources = new ArrayList<>(range.replicas());
    sources.sort(Comparator.comparing(name -> !name.equals(range.leader())));
    List<String> targets =
        cluster.servers.stream()
            .filter(it -> it.isRunning() && !sources.contains(it.name))
            .map(it -> it.name)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(targets, random);
    boolean leaderOnly = targets.isEmpty();
    if (leaderOnly) {
      targets.add(any(it -> sources.contains(it.name) && !it.name.equals(range.leader())).name);
    }
    movingTo.put(move.group(), targets.getFirst());
    List<Map<String, Object>> steps = new ArrayList<>();
    for (int i = 0; i < Math.min(sources.size(), targets.size()); i++) {
      steps.add(
          new HashMap<>(Map.of("range", range.id(), "from", sources.get(i), "to", targets.get(i))));
    }
    steps.getFirst().put("leader_only", leaderOnly);
    if (move.stallS() > 0) {
      steps.getFirst().put("stall_ms", Math.round(move.stallS() * 1_000));
    }
    return steps;
  }

  /** A split's children are born on their parent's servers, and spread from there. */
  private Server receiver(String group, double atS) throws IOException, InterruptedException {
    String target = movingTo.get(group);
    if (target != null) {
      return cluster.server(target);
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

  private String hottest(String group, double atS) {
    return plan.group(group).hottest(atS).workspace();
  }

  private Server any(Predicate<Server> fits) throws IOException {
    List<Server> found = cluster.servers.stream().filter(Server::isRunning).filter(fits).toList();
    if (found.isEmpty()) {
      throw new IOException("no running server has that role");
    }
    return found.get(random.nextInt(found.size()));
  }
}
