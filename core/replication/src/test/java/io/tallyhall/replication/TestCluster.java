package io.tallyhall.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Bounds;
import io.tallyhall.platform.Peers;
import io.tallyhall.platform.fake.EventQueue;
import io.tallyhall.raft.RaftClock;
import io.tallyhall.replication.host.ReplicaHost;
import io.tallyhall.replication.local.RaftEnvelope;
import io.tallyhall.replication.snapshot.SnapshotMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Hosts on one thread. A step is a millisecond: one hop, one turn and one job in each lane. */
final class TestCluster {
  static final long RANGE = 7;
  static final long RECORD_TIME_MS = 1_800_000_000_000L;

  record Packet(long from, long to, Peers.Topic topic, byte[] bytes) {
    boolean touches(TestNode node) {
      return from == node.id || to == node.id;
    }

    boolean isRaftOf(long group) {
      return topic == Peers.Topic.RAFT && RaftEnvelope.decode(bytes).group() == group;
    }

    boolean isSnapshot(SnapshotMessage.Kind kind) {
      return topic == Peers.Topic.SNAPSHOT && SnapshotMessage.decode(bytes).kind() == kind;
    }
  }

  final ReplicationSettings settings;
  final RaftClock raftClock;
  final List<TestNode> nodes = new ArrayList<>();

  /** Each key that some leader reported as added. */
  final TreeSet<Long> acknowledged = new TreeSet<>();

  /** Sees every packet once, and returns true for those to lose. */
  Predicate<Packet> loses = _ -> false;

  private final Map<List<Long>, Long> leaders = new HashMap<>();
  private final EventQueue arrivals = new EventQueue();

  TestCluster() {
    this(1, ReplicationSettings.TINY);
  }

  TestCluster(long seed, ReplicationSettings settings) {
    this(seed, settings, RaftClock.UNUSED);
  }

  /** Five nodes, of which the first three found one range, led by the first. */
  TestCluster(long seed, ReplicationSettings settings, RaftClock raftClock) {
    this.settings = settings;
    this.raftClock = raftClock;
    for (int id = 1; id <= 5; id++) {
      nodes.add(new TestNode(this, id, seed * 8 + id));
      node(id).start();
    }
    founders().forEach(node -> found(node, true));
    run(10);
  }

  static void found(TestNode node, boolean newIdentity) {
    node.host().found(RANGE, Bounds.ALL, List.of(1L, 2L, 3L), newIdentity);
  }

  TestNode node(long id) {
    return nodes.get((int) id - 1);
  }

  List<TestNode> founders() {
    return nodes.subList(0, 3);
  }

  void send(Packet packet) {
    TestNode to = node(packet.to());
    long due = arrivals.now() + 1 + node(packet.from()).delayMillis + to.delayMillis;
    arrivals.at(
        to.nextTurn(due),
        () -> {
          if (!loses.test(packet) && to.isUp()) {
            to.deliver(packet);
          }
        });
  }

  void noteLeader(long group, long term, long node) {
    assertThat(leaders.computeIfAbsent(List.of(group, term), _ -> node))
        .as("the only leader of group %d in term %d", group, term)
        .isEqualTo(node);
  }

  void isolate(TestNode node) {
    loses = packet -> packet.touches(node);
  }

  void heal() {
    loses = _ -> false;
  }

  void run(int millis) {
    for (int i = 0; i < millis; i++) {
      arrivals.runFor(1);
      long now = arrivals.now();
      for (TestNode node : nodes) {
        if (node.suspended) {
          continue;
        }
        node.machine.clock().advanceMillis(1);
        if (node.isUp() && node.nextTurn(now) == now) {
          node.turn();
        }
      }
    }
  }

  /** Returns how many milliseconds it took. */
  int await(String what, BooleanSupplier condition) {
    for (int millis = 0; millis < 60_000; millis++) {
      if (condition.getAsBoolean()) {
        return millis;
      }
      run(1);
    }
    throw new AssertionError("never happened: " + what + "\n" + describe());
  }

  /** A machine that would take the key now; a deposed leader's may be among the candidates. */
  Optional<Tally> leaderOf(long key) {
    return up().flatMap(node -> node.owners(key)).filter(Tally::canAdd).findFirst();
  }

  Optional<TestNode> serving(long group) {
    return up().filter(node -> node.host().view(group) != null && node.view(group).serving())
        .max(Comparator.comparingLong(node -> node.view(group).term()));
  }

  TestNode awaitLeader(long group) {
    await("a leader of " + group, () -> serving(group).isPresent());
    return serving(group).orElseThrow();
  }

  /** Adds the keys from {@code first} up to {@code end}, one after the other. */
  void add(long first, long end) {
    for (long key : LongStream.range(first, end).toArray()) {
      await("a leader for key " + key, () -> leaderOf(key).isPresent());
      Tally.Outcome outcome = leaderOf(key).orElseThrow().add(key);
      await("key " + key + " is added", () -> outcome.added);
      acknowledged.add(key);
    }
  }

  /** Retries a call on the group's leader until it is taken. */
  void lead(long group, Predicate<ReplicaHost> call) {
    await("a call is taken", () -> serving(group).filter(n -> call.test(n.host())).isPresent());
  }

  /** Splits, and returns the child as soon as the leader has made it. */
  long split(long group, long key) {
    lead(group, host -> host.split(group, List.of(Tally.position(key))));
    await("the split", () -> groupAt(key).isPresent());
    return groupAt(key).orElseThrow();
  }

  void move(long group, TestNode from, TestNode to) {
    lead(group, host -> host.addLearner(group, to.id));
    lead(group, host -> host.promote(group, to.id));
    if (awaitLeader(group).id == from.id) {
      lead(group, host -> host.transferLeadership(group, to.id));
    }
    lead(group, host -> host.remove(group, from.id));
    await("the drop", () -> from.host().view(group) == null);
  }

  Optional<Long> groupAt(long key) {
    return up().flatMap(node -> node.host().views().stream())
        .filter(view -> view.bounds() != null && view.bounds().first().equals(Tally.position(key)))
        .map(ReplicaView::group)
        .findFirst();
  }

  /** Waits until the node has every acknowledged key, then looks for their records. */
  void assertComplete(TestNode node) {
    for (long key : acknowledged) {
      await(
          "node " + node.id + " has key " + key,
          () -> node.owners(key).anyMatch(tally -> tally.keys.contains(key)));
    }
    assertThat(acknowledged).allMatch(node::hasRecord, "has a record on node " + node.id);
  }

  void assertFoundersComplete() {
    founders().forEach(this::assertComplete);
  }

  Stream<TestNode> up() {
    return nodes.stream().filter(TestNode::isUp);
  }

  private String describe() {
    return up().flatMap(node -> node.host().views().stream().map(view -> node.id + ": " + view))
        .collect(Collectors.joining("\n"));
  }
}
