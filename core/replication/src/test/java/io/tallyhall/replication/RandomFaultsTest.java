package io.tallyhall.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.replication.host.ReplicaHost;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Splits, moves and crashes in seeded disorder; afterwards every acknowledged key is everywhere.
 */
class RandomFaultsTest {
  private static final int KEYS = 1 << 20;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 25));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingAcknowledgedIsLost(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TestCluster cluster = new TestCluster(seed, ReplicationSettings.TINY);
    Map<Long, Tally.Outcome> outcomes = new TreeMap<>();
    for (int step = 0; step < 3_000; step++) {
      long key = random.nextInt(KEYS);
      cluster.leaderOf(key).ifPresent(owner -> outcomes.computeIfAbsent(key, owner::add));
      if (random.nextInt(5) == 0) {
        reshape(cluster, random);
      }
      if (random.nextInt(60) == 0) {
        disturb(cluster, random);
      }
      cluster.run(random.nextInt(10));
    }
    cluster.heal();
    cluster.nodes.forEach(TestNode::kill);
    cluster.nodes.forEach(TestNode::start);
    outcomes.values().removeIf(outcome -> !outcome.added);
    assertThat(outcomes).isNotEmpty();
    outcomes.keySet().forEach(key -> assertOnEveryVoter(cluster, key));
  }

  private static void assertOnEveryVoter(TestCluster cluster, long key) {
    cluster.await("a leader for key " + key, () -> cluster.leaderOf(key).isPresent());
    long group = requireNonNull(cluster.leaderOf(key).orElseThrow().leading).group();
    for (long voter : cluster.awaitLeader(group).view(group).voters()) {
      TestNode node = cluster.node(voter);
      cluster.await(
          "key " + key + " on node " + voter,
          () -> node.host().machine(group) instanceof Tally tally && tally.keys.contains(key));
      assertThat(node.hasRecord(key)).as("record %d on node %d", key, voter).isTrue();
    }
  }

  private static void reshape(TestCluster cluster, SplittableRandom random) {
    TestNode node = cluster.node(random.nextInt(1, 6));
    List<ReplicaView> views = node.isUp() ? node.host().views() : List.of();
    if (views.isEmpty()) {
      return;
    }
    ReplicaView view = views.get(random.nextInt(views.size()));
    long other = random.nextInt(1, 6);
    ReplicaHost host = node.host();
    if (random.nextInt(6) == 0) {
      host.split(view.group(), List.of(Tally.position(random.nextInt(KEYS))));
    } else if (view.learners().contains(other)) {
      host.promote(view.group(), other);
    } else if (!view.voters().contains(other)) {
      host.addLearner(view.group(), other);
    } else if (view.voters().size() > 3) {
      host.remove(view.group(), other);
    } else {
      host.transferLeadership(view.group(), other);
    }
  }

  private static void disturb(TestCluster cluster, SplittableRandom random) {
    TestNode node = cluster.node(random.nextInt(1, 6));
    switch (random.nextInt(9)) {
      case 0 -> node.cutPower();
      case 1 -> node.machine.disk().crashAfter(random.nextInt(20));
      case 2 -> cluster.isolate(node);
      case 3 -> cluster.loses = _ -> random.nextInt(8) == 0;
      case 4, 5 -> cluster.heal();
      default -> {
        for (TestNode down : cluster.nodes) {
          if (!down.isUp()) {
            down.kill();
            down.start();
          }
        }
      }
    }
  }
}
