package io.tallyhall.cli.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Where the replicas are, by the nodes' own word, which needs no directory. Thread-safe. */
final class ReplicaMap {
  record Replica(String node, BackupReply.ReplicaInfo info) {}

  /** One try of a step; they count from 0. */
  interface Attempt<T> {
    T run(int number) throws IOException;
  }

  private static final int NODES_AT_ONCE = 32;
  private static final long FIRST_PAUSE_MS = 10;
  private static final long LONGEST_PAUSE_MS = 500;

  /** Nodes are listed, and silent ones asked, again after this long. */
  private static final long RELIST_MS = 10_000;

  private final ClusterAccess cluster;
  private final Map<String, BackupReply.Inventory> inventories = new TreeMap<>();
  private final TreeMap<Position, List<Replica>> byFirst = new TreeMap<>();
  private final Set<String> silent = new TreeSet<>();

  /** By node, what it had when it last answered. */
  private final Map<String, BackupReply.Inventory> lastHeard = new TreeMap<>();

  private final AtomicLong refreshes = new AtomicLong();
  private long listedMs;
  private long clusterId;

  ReplicaMap(ClusterAccess cluster) throws IOException {
    this.cluster = cluster;
    ask(cluster.nodes());
    listedMs = cluster.millis();
  }

  /** Of the node with the newest settings. */
  synchronized BackupReply.Inventory overview() {
    return Collections.max(
        inventories.values(), Comparator.comparingLong(BackupReply.Inventory::settingsVersion));
  }

  /** The median of the nodes' times, which one wrong clock cannot move. Empty if none answered. */
  synchronized OptionalLong timeMs() {
    long[] times =
        inventories.values().stream().mapToLong(BackupReply.Inventory::timeMs).sorted().toArray();
    return times.length == 0 ? OptionalLong.empty() : OptionalLong.of(times[times.length / 2]);
  }

  /** The longest that any node knows of. */
  synchronized long retentionMs() {
    return inventories.values().stream()
        .mapToLong(BackupReply.Inventory::retentionMs)
        .max()
        .orElseThrow();
  }

  /** The editions of the nodes' time zone tables. */
  synchronized List<String> zoneRules() {
    return inventories.values().stream()
        .flatMap(inventory -> Stream.ofNullable(inventory.self()))
        .map(BackupReply.Self::zoneRules)
        .distinct()
        .toList();
  }

  synchronized int ranges() {
    return byFirst.size();
  }

  synchronized int answeringNodes() {
    return inventories.size();
  }

  /** Where the ranges that have a leader begin. */
  synchronized List<Position> ledFirsts() {
    return byFirst.keySet().stream()
        .filter(
            first ->
                requireNonNull(byFirst.get(first)).stream().anyMatch(each -> each.info().leads()))
        .toList();
  }

  synchronized boolean answers(String node) {
    return inventories.containsKey(node);
  }

  synchronized List<String> silentNodes() {
    return List.copyOf(silent);
  }

  /** A node that had a replica with that position, and has fallen silent since. */
  synchronized Optional<String> awayWith(Position position) {
    return silent.stream()
        .filter(
            node ->
                Stream.ofNullable(lastHeard.get(node))
                    .flatMap(inventory -> inventory.replicas().stream())
                    .anyMatch(replica -> replica.bounds().contains(position)))
        .findFirst();
  }

  /**
   * The names of nodes that have that position, and disagree with another of them about its
   * history.
   */
  synchronized Set<String> rivalsAt(Position position) {
    List<BackupReply.Self> holders =
        inventories.values().stream()
            .filter(node -> node.replicas().stream().anyMatch(it -> it.bounds().contains(position)))
            .flatMap(node -> Stream.ofNullable(node.self()))
            .toList();
    Set<String> rivals = new TreeSet<>();
    for (BackupReply.Self one : holders) {
      holders.stream()
          .filter(other -> one.rivals().contains(other.name()))
          .forEach(other -> rivals.addAll(List.of(one.name(), other.name())));
    }
    return rivals;
  }

  /**
   * The replicas with that position, of the range that was split off last. Those of its ancestors
   * are behind, since they have not applied the split.
   */
  synchronized List<Replica> replicasAt(Position position) {
    for (List<Replica> replicas : byFirst.headMap(position, true).descendingMap().values()) {
      List<Replica> covering =
          replicas.stream().filter(each -> each.info().bounds().contains(position)).toList();
      if (!covering.isEmpty()) {
        return covering;
      }
    }
    return List.of();
  }

  /** A deposed leader may still claim to lead, under an older term. */
  Optional<Replica> findLeader(Position position) {
    return replicasAt(position).stream()
        .filter(replica -> replica.info().leads())
        .max(Comparator.comparingLong(replica -> replica.info().lastTerm()));
  }

  Replica leader(Position position) throws ClusterAccess.Unavailable {
    return findLeader(position)
        .orElseThrow(() -> new ClusterAccess.Unavailable("a range has no leader"));
  }

  /** From that position to just before the next range that any node has. */
  synchronized Bounds untilNextRange(Position position) {
    Position next = byFirst.higherKey(position);
    return new Bounds(position, next == null ? Position.MAX : next.previous());
  }

  /** Tries until the timeout, and asks the nodes for their replicas again between tries. */
  <T> T retrying(Attempt<T> attempt) throws IOException {
    return retrying(cluster.timeout().toMillis(), attempt);
  }

  <T> T retrying(long patienceMs, Attempt<T> attempt) throws IOException {
    long deadlineMs = Long.MAX_VALUE;
    for (int number = 0; ; number++) {
      try {
        return attempt.run(number);
      } catch (ClusterAccess.Unavailable e) {
        // From the first failure, since a try may have worked for long.
        deadlineMs = Math.min(deadlineMs, cluster.millis() + patienceMs);
        if (cluster.millis() >= deadlineMs) {
          throw e;
        }
        long seen = refreshes.get();
        cluster.pause(Math.min(LONGEST_PAUSE_MS, FIRST_PAUSE_MS << Math.min(number, 10)));
        refreshUnlessNewer(seen);
      }
    }
  }

  /** Steps that fail together share one round of questions. */
  private synchronized void refreshUnlessNewer(long seen) throws IOException {
    if (refreshes.get() == seen) {
      refresh();
    }
  }

  synchronized void refresh() throws IOException {
    refreshes.incrementAndGet();
    Set<String> nodes = new TreeSet<>(inventories.keySet());
    boolean relist = cluster.millis() - listedMs >= RELIST_MS;
    if (relist) {
      nodes.addAll(cluster.nodes());
    }
    ask(nodes);
    listedMs = relist ? cluster.millis() : listedMs;
  }

  private void ask(Collection<String> nodes) throws IOException {
    Map<String, BackupReply.Inventory> answers = new ConcurrentSkipListMap<>();
    Map<String, String> problems = new ConcurrentSkipListMap<>();
    cluster.forEach(
        List.copyOf(nodes),
        NODES_AT_ONCE,
        node -> {
          try {
            answers.put(
                node,
                cluster.call(node, new BackupRequest.Inventory(), BackupReply.Inventory.class));
          } catch (ClusterAccess.Unavailable e) {
            problems.put(node, String.valueOf(e.getMessage()));
          }
        });
    inventories.clear();
    byFirst.clear();
    silent.addAll(problems.keySet());
    for (Map.Entry<String, BackupReply.Inventory> answer : answers.entrySet()) {
      add(answer.getKey(), answer.getValue());
    }
    forgetAbsorbed();
    if (inventories.isEmpty()) {
      String problem = problems.values().stream().findFirst().orElse("the cluster lists no node");
      throw new IOException("no node answers at its own http address: " + problem);
    }
  }

  /** A node may keep its replica of a range for a while after a merge has ended that. */
  private void forgetAbsorbed() {
    List<BackupReply.ReplicaInfo> merged =
        byFirst.values().stream()
            .flatMap(List::stream)
            .map(Replica::info)
            .filter(info -> info.mergedAt() > 0)
            .toList();
    for (BackupReply.ReplicaInfo later : merged) {
      for (List<Replica> replicas :
          byFirst.subMap(later.bounds().first(), true, later.bounds().last(), true).values()) {
        // A range that has a leader may have been merged only in a copy of the cluster.
        List<Long> led =
            replicas.stream()
                .map(Replica::info)
                .filter(info -> info.leads() && !later.leads())
                .map(BackupReply.ReplicaInfo::range)
                .toList();
        replicas.removeIf(
            each ->
                each.info().range() != later.range()
                    && each.info().mergedAt() < later.mergedAt()
                    && !led.contains(each.info().range()));
      }
    }
    byFirst.values().removeIf(List::isEmpty);
  }

  private void add(String node, BackupReply.Inventory inventory) throws IOException {
    if (clusterId != 0 && inventory.cluster() != clusterId) {
      throw new IOException("the address of " + node + " leads to another cluster");
    }
    if (inventory.self() == null) {
      throw new IOException(node + " runs release 0.4.0 or older; use that release's command");
    }
    clusterId = inventory.cluster();
    silent.remove(node);
    inventories.put(node, inventory);
    lastHeard.put(node, inventory);
    for (BackupReply.ReplicaInfo info : inventory.replicas()) {
      byFirst
          .computeIfAbsent(info.bounds().first(), _ -> new ArrayList<>())
          .add(new Replica(node, info));
    }
  }
}
