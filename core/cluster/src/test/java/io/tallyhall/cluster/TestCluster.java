package io.tallyhall.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhall.api.Position;
import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.cluster.membership.BootstrapSettings;
import io.tallyhall.cluster.placement.PlacementSettings;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.platform.Network;
import io.tallyhall.platform.fake.EventQueue;
import io.tallyhall.replication.Groups;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Nodes on one seeded clock and network. */
final class TestCluster {
  private static final long EPOCH_MILLIS = 1_800_000_000_000L;

  final SplittableRandom random;
  final FakeDemand demand = new FakeDemand();
  final List<TestNode> nodes = new ArrayList<>();
  final Set<TestNode> cutOff = new HashSet<>();

  /** These have no connection from before a certificate expired. */
  final Set<TestNode> mustDial = new HashSet<>();

  /** Pairs of addresses between which nothing passes. */
  final Set<List<String>> severed = new HashSet<>();

  /** Addresses of machines that are gone, so that nothing refuses a connection. */
  final Set<String> silent = new HashSet<>();

  /** A firewall or proxy ends each connection across the cut, as a stopped node does. */
  boolean firewalled;

  final Map<String, String> aliases = new HashMap<>();
  final Connections connections = new Connections(this);
  long latencyNanos = 500_000;
  PlacementSettings placement = PlacementSettings.DEFAULTS;
  LongSupplier cpuClock = () -> 0;
  int replicas = 3;
  int seeds = 3;

  private final Map<String, TestNode> listening = new HashMap<>();
  private final EventQueue events = new EventQueue();
  private BootstrapSettings bootstrap;

  TestCluster() {
    this(Long.getLong("seed", 1));
  }

  TestCluster(long seed) {
    random = new SplittableRandom(seed);
  }

  static TestCluster ready(int size) {
    return new TestCluster().plan(size).startAll();
  }

  /** Adds nodes without starting them. The first call sets how many found the cluster. */
  TestCluster plan(int count) {
    if (bootstrap == null) {
      List<String> addresses =
          IntStream.rangeClosed(1, Math.min(seeds, count)).mapToObj(i -> "n" + i + ":1").toList();
      bootstrap = new BootstrapSettings(addresses, count, replicas, placement.rangesPerFounder());
    }
    for (int i = 0; i < count; i++) {
      nodes.add(new TestNode(this, "n" + (nodes.size() + 1), bootstrap));
    }
    return this;
  }

  TestCluster startAll() {
    nodes.stream().filter(node -> !node.isUp()).forEach(TestNode::start);
    await("every node is ready", 60_000, () -> nodes.stream().allMatch(TestNode::isReady));
    return this;
  }

  TestNode node(String name) {
    return nodes.get(Integer.parseInt(name.substring(1)) - 1);
  }

  List<TestNode> running() {
    return nodes.stream().filter(TestNode::isUp).toList();
  }

  Optional<TestNode> leaderOf(Position position) {
    return running().stream().filter(node -> node.ranges.leads(position)).findFirst();
  }

  List<TestNode> directoryReplicas() {
    return running().stream().filter(node -> node.host.view(Groups.DIRECTORY) != null).toList();
  }

  TestNode directoryLeader() {
    return running().stream()
        .filter(node -> node.cluster.replicas().leads(Groups.DIRECTORY))
        .findFirst()
        .orElseThrow();
  }

  /** Every group as its serving leader sees it. */
  List<RangeDescriptor> groups() {
    return running().stream().flatMap(node -> node.cluster.replicas().led().stream()).toList();
  }

  /** Whether served ranges tile the keyspace, each with exactly that many voters, all running. */
  boolean isWhole(int voters) {
    Set<Long> up = running().stream().map(TestNode::id).collect(Collectors.toSet());
    List<RangeDescriptor> groups = groups();
    Set<Position> firsts = new HashSet<>();
    Set<Position> nexts = new HashSet<>();
    for (RangeDescriptor group : groups) {
      if (group.voters().size() != voters
          || !up.containsAll(group.voters())
          || !group.learners().isEmpty()) {
        return false;
      }
      if (group.group() != Groups.DIRECTORY) {
        firsts.add(group.bounds().first());
        nexts.add(group.bounds().last().next());
      }
    }
    return firsts.contains(Position.MIN)
        && firsts.equals(nexts)
        && groups.size() == firsts.size() + 1;
  }

  <T extends AdminReply> T admin(TestNode node, AdminRequest request, Class<T> expected) {
    List<AdminReply> replies = ask(node, request);
    await(request + " is answered", 200_000, () -> !replies.isEmpty());
    assertThat(replies).singleElement().isInstanceOf(expected);
    return expected.cast(replies.getFirst());
  }

  /** The list fills as time passes. */
  List<AdminReply> ask(TestNode node, AdminRequest request) {
    List<AdminReply> replies = new ArrayList<>();
    node.input(() -> node.cluster.admin(request, replies::add));
    return replies;
  }

  List<AdminReply.RangeInfo> ranges(String workspace) {
    return admin(
            running().getLast(), new AdminRequest.ListRanges(workspace), AdminReply.Ranges.class)
        .ranges();
  }

  List<AdminReply.NodeInfo> listedNodes() {
    return admin(running().getLast(), new AdminRequest.ListNodes(), AdminReply.Nodes.class).nodes();
  }

  /** Returns the milliseconds that it took. */
  long await(String what, long limitMillis, BooleanSupplier condition) {
    long began = nanos();
    long stepNanos = Math.max(2, nodes.size() / 10) * 1_000_000L;
    assertThat(events.runUntil(condition, stepNanos, limitMillis * 1_000_000))
        .as("%s within %d ms", what, limitMillis)
        .isTrue();
    return (nanos() - began) / 1_000_000;
  }

  void run(long millis) {
    events.runFor(millis * 1_000_000);
  }

  /** Time passes with every node status still. */
  void freeze(long millis) {
    events.skip(millis * 1_000_000);
  }

  /** Time passes, but not on this node's monotonic clock. */
  void sleep(TestNode node, long millis) {
    freeze(millis);
    node.bootNanos -= millis * 1_000_000;
    node.input(() -> {});
  }

  long nanos() {
    return events.now();
  }

  long wallMillis() {
    return EPOCH_MILLIS + nanos() / 1_000_000;
  }

  void at(long dueNanos, Runnable action) {
    events.at(dueNanos, action);
  }

  void listen(TestNode node) {
    listening.put(node.address, node);
  }

  void closed(TestNode node) {
    listening.remove(node.address);
  }

  void send(TestNode from, String address, byte[] frame) {
    from.contacts.add(address);
    from.bytes += frame.length;
    at(
        nanos() + latencyNanos + from.sendDelayNanos,
        () -> {
          if (silent.contains(address)
              || severed.contains(List.of(from.address, address))
              || severed.contains(List.of(address, from.address))) {
            return;
          }
          TestNode to = listening.get(aliases.getOrDefault(address, address));
          if (to == null || (firewalled && cutOff.contains(from) != cutOff.contains(to))) {
            var loss = new Network.Loss(address, false);
            from.input(() -> from.cluster.connectionLost(from.host, loss));
          } else if (mustDial.contains(from)
              ? to.ranges.expired
              : mustDial.contains(to) && from.ranges.expired) {
            var loss = new Network.Loss(address, to.ranges.expired);
            from.input(() -> from.cluster.connectionLost(from.host, loss));
          } else if (!to.unplugged && cutOff.contains(from) == cutOff.contains(to)) {
            to.contacts.add(from.address);
            to.bytes += frame.length;
            connections.carry(from, to, frame.length, () -> to.receive(frame));
          }
        });
  }
}
