package io.tallyhall.cluster;

import io.tallyhall.api.Bounds;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.Groups;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The load of workloads/brief.json on nodes that have a {@link Capacity}, with each second's p99.
 * Rates count settlements and resends, as nodes do.
 */
final class BusyFleet {
  static final String HOT = "hot";
  static final double HOT_RATE = 130_000;

  private static final int HOT_CALLERS = 200;
  private static final double RATE_OF_A_NODE = 12_000;
  private static final long STEP_MILLIS = 20;

  /** One second's p99 for the hot workspace and for all others, in milliseconds. */
  record Second(double hot, double others) {}

  private record Calls(double count, double waitMillis) {}

  final TestCluster cluster;
  final List<Second> seconds = new ArrayList<>();

  /** Replicas that have been added to ranges so far. */
  int copies;

  private final Map<TestNode, Capacity> capacities = new LinkedHashMap<>();
  private final Map<Long, List<Long>> members = new HashMap<>();
  private double scale = 1;

  /** Equal machines in three zones, with the hot workspace pinned to one range. */
  BusyFleet(int nodes, long seed) {
    this(nodes, 3, seed);
  }

  BusyFleet(int nodes, int zones, long seed) {
    cluster = new TestCluster(seed).plan(nodes);
    cluster.latencyNanos = 1_500_000;
    for (int i = 0; i < nodes; i++) {
      TestNode node = cluster.nodes.get(i);
      node.zone = "zone" + i % zones;
      node.machine = "machine" + i;
      capacities.put(node, new Capacity(node, cluster.demand, cluster.random.split()));
    }
    cluster.startAll();
    cluster.admin(
        cluster.node("n1"), new AdminRequest.Split(HOT, 1, true, 0), AdminReply.Ranges.class);
    cluster.demand.giveOwnCallers(HOT, HOT_CALLERS);
  }

  /** The slowest machine takes twice as long as the quickest, and one in 24 loses half its time. */
  BusyFleet withUnequalMachines() {
    for (Capacity capacity : capacities.values()) {
      capacity.slowness = 0.7 * Math.pow(2, cluster.random.nextDouble());
      capacity.stolen = cluster.random.nextInt(24) == 0 ? 0.5 : 0;
    }
    return this;
  }

  /** That many times the load and the callers, as with {@code bench --scale}. */
  BusyFleet scaled(double times) {
    scale = times;
    cluster.demand.giveOwnCallers(HOT, (int) (times * HOT_CALLERS));
    cluster.demand.shared =
        new FakeDemand.Callers("", (int) (times * cluster.demand.shared.count()));
    return this;
  }

  Capacity capacity(TestNode node) {
    return capacities.get(node);
  }

  /** Raises the load from a tenth over 20 s. */
  BusyFleet rampUp() {
    for (int second = 1; second <= 20; second++) {
      double share = scale * (0.1 + 0.9 * second / 20);
      cluster.demand.setSkewed(200 * capacities.size(), share * RATE_OF_A_NODE * capacities.size());
      cluster.demand.set(HOT, share * HOT_RATE, 0);
      run(1);
    }
    return this;
  }

  BusyFleet split(int ways) {
    return spread(ways, null);
  }

  BusyFleet spread(int ways, Integer servers) {
    cluster.ask(cluster.nodes.getLast(), new AdminRequest.Split(HOT, ways, true, 0, servers));
    return this;
  }

  BusyFleet run(int count) {
    for (int second = 0; second < count; second++) {
      List<Calls> hot = new ArrayList<>();
      List<Calls> others = new ArrayList<>();
      for (long passed = 0; passed < 1_000; passed += STEP_MILLIS) {
        cluster.run(STEP_MILLIS);
        step(hot, others);
      }
      seconds.add(new Second(p99(hot), p99(others)));
    }
    return this;
  }

  List<RangeDescriptor> hotRanges() {
    return cluster.groups().stream().filter(range -> isHot(range.bounds())).toList();
  }

  long hotLeaders() {
    return hotRanges().stream().map(RangeDescriptor::leader).distinct().count();
  }

  /** From that second on: the worst second over the median one, for the group that fares worse. */
  double worstOverUsual(int from) {
    List<Second> measured = seconds.subList(from, seconds.size());
    return Math.max(
        worstOverUsual(measured.stream().mapToDouble(Second::hot).toArray()),
        worstOverUsual(measured.stream().mapToDouble(Second::others).toArray()));
  }

  double worstMillis(int from) {
    return seconds.stream()
        .skip(from)
        .mapToDouble(second -> Math.max(second.hot(), second.others()))
        .max()
        .orElseThrow();
  }

  private static double worstOverUsual(double[] p99s) {
    Arrays.sort(p99s);
    return p99s[p99s.length - 1] / p99s[p99s.length / 2];
  }

  private void step(List<Calls> hot, List<Calls> others) {
    double seconds = STEP_MILLIS / 1e3;
    Map<Long, Capacity> byId = new HashMap<>();
    for (TestNode node : cluster.running()) {
      capacity(node).pass(seconds);
      byId.put(node.id(), capacity(node));
    }
    for (RangeDescriptor range : cluster.groups()) {
      List<Long> before = members.put(range.group(), range.nodes());
      copies +=
          before == null
              ? 0
              : (int) range.nodes().stream().filter(id -> !before.contains(id)).count();
      if (range.group() != Groups.DIRECTORY) {
        Capacity leader = byId.get(range.leader());
        double quickerFollower =
            range.voters().stream()
                .filter(id -> id != range.leader() && byId.containsKey(id))
                .mapToDouble(id -> byId.get(id).backlogMillis())
                .min()
                .orElse(0);
        double rate = cluster.demand.rate(range.bounds());
        List<Calls> group = isHot(range.bounds()) ? hot : others;
        group.add(new Calls(rate * seconds, leader.waitMillis() + quickerFollower));
        if (leader.hasJustTakenOver(range.group())) {
          group.add(new Calls(rate * Capacity.HANDOVER_SECONDS, leader.handoverMillis()));
        }
      }
    }
  }

  private boolean isHot(Bounds bounds) {
    return cluster.demand.callers(bounds).workspace().equals(HOT);
  }

  private static double p99(List<Calls> calls) {
    calls.sort(Comparator.comparingDouble(Calls::waitMillis).reversed());
    double left = calls.stream().mapToDouble(Calls::count).sum() / 100;
    for (Calls some : calls) {
      left -= some.count();
      if (left < 0) {
        return some.waitMillis();
      }
    }
    return 0;
  }
}
