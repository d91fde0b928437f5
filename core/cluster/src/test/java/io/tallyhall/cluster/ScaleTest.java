package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;

/**
 * Forms a large cluster, loads it, and kills a twentieth of one zone with the directory's leader.
 * With {@code -Dnodes=3000} it gives the figures in core/cluster.md.
 */
class ScaleTest {
  private static final int NODES = Integer.getInteger("nodes", 80);

  private final TestCluster cluster = new TestCluster().plan(NODES);

  @Test
  void noNodesContactsOrTrafficGrowWithTheCluster() {
    for (int i = 0; i < NODES; i++) {
      TestNode node = cluster.nodes.get(i);
      node.machine = "machine" + i / 3;
      node.zone = "zone" + i / 3 % 3;
      cluster.at(cluster.random.nextLong(5_000_000_000L), node::start);
    }
    note(
        "formed",
        cluster.await(
            "it has formed", 120_000, () -> cluster.nodes.stream().allMatch(TestNode::isReady)));
    cluster.run(Math.max(3_000, 4L * NODES));
    measure("idle");

    cluster.demand.setSkewed(40_000, Math.min(1_920_000, 9_600 * NODES));
    cluster.demand.set("hot", 80_000, 0);
    cluster.run(Math.max(20_000, 12L * NODES));
    measure("loaded");

    TestNode leader = cluster.directoryLeader();
    leader.kill();
    cluster.running().stream()
        .filter(node -> node.zone.equals(leader.zone))
        .limit(NODES / 20)
        .toList()
        .forEach(TestNode::kill);
    note(
        "repaired",
        cluster.await("every range has three replicas", 120_000, () -> cluster.isWhole(3)));
    cluster.run(Math.max(3_000, 4L * NODES));
    measure("repaired");
  }

  private void measure(String phase) {
    for (TestNode node : cluster.nodes) {
      node.contacts.clear();
      node.bytes = 0;
      node.cpuNanos = 0;
    }
    cluster.cpuClock = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
    cluster.run(5_000);
    cluster.cpuClock = () -> 0;
    double[] contacts = sorted(node -> node.contacts.size());
    double[] kilobytes = sorted(node -> node.bytes / 5_000.0);
    System.out.printf(
        "%s: %d ranges; least, median and most of contacts %s, KB/s %s, %% of a core %s, led rate %s%n",
        phase,
        cluster.groups().size() - 1,
        summary(contacts),
        summary(kilobytes),
        summary(sorted(node -> node.cpuNanos / 5e7)),
        summary(sorted(node -> node.ranges.ledRate())));

    assertThat(contacts[contacts.length / 2]).isLessThan(40);
    assertThat(contacts[contacts.length - 1]).isLessThan(200);
    assertThat(kilobytes[kilobytes.length / 2]).isLessThan(100);
    assertThat(kilobytes[kilobytes.length - 1]).isLessThan(5_000);
  }

  private double[] sorted(ToDoubleFunction<TestNode> figure) {
    return cluster.running().stream().mapToDouble(figure).sorted().toArray();
  }

  private static String summary(double[] sorted) {
    return "%.1f/%.1f/%.1f"
        .formatted(sorted[0], sorted[sorted.length / 2], sorted[sorted.length - 1]);
  }

  private static void note(String what, long millis) {
    System.out.printf("%d nodes %s in %.1f s%n", NODES, what, millis / 1e3);
  }
}
