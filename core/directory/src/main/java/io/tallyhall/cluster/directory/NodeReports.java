package io.tallyhall.cluster.directory;

import static java.util.stream.Collectors.toSet;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import io.tallyhall.cluster.directory.DirectoryProtocol.StuckReplica;
import io.tallyhall.cluster.load.SlowResource;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.Arrears;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaStop;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the running nodes have said of themselves and their replicas, for a {@link HealthCheck}. */
public final class NodeReports {
  static final int MAX_WAITS = 100;

  record StuckOn(long node, StuckReplica stuck) {}

  private final LongFunction<String> names;
  private final Set<Long> up = new HashSet<>();
  private final Map<Long, Integer> rangesLedByReporter = new HashMap<>();
  private final Set<Long> namedAsLed = new HashSet<>();
  private final Set<Long> namingAllTheyLead = new HashSet<>();
  private final Set<String> upNames = new HashSet<>();
  private final Map<Long, String> silentMembers = new HashMap<>();
  private final List<AdminReply.SlowNode> slow = new ArrayList<>();
  private final Set<Long> withoutTime = new HashSet<>();
  private final Set<Long> expired = new HashSet<>();
  private final Set<Long> seenExpired = new HashSet<>();
  private final Map<Long, List<StuckOn>> stuckByGroup = new TreeMap<>();
  private final Map<Long, List<Long>> lackingRecordsByGroup = new TreeMap<>();

  private final Map<Long, List<Long>> behindByGroup = new TreeMap<>();
  private final Map<Long, Long> stalledLeaders = new TreeMap<>();
  private final Map<Long, Map<Long, ReplicaStop>> stopsByGroup = new TreeMap<>();
  private final Map<Long, List<String>> rivalsByNode = new HashMap<>();
  private final NodeRisks risks = new NodeRisks();
  private int merging;

  public NodeReports(LongFunction<String> names) {
    this.names = names;
  }

  /** Notes a running node. All others count as down. */
  public void up(long node, @Nullable Report report) {
    up.add(node);
    upNames.add(names.apply(node));
    if (report == null) {
      return;
    }
    risks.note(report);
    if (!report.rivals().isEmpty()) {
      rivalsByNode.put(node, report.rivals());
    }
    merging += report.merging() ? 1 : 0;
    rangesLedByReporter.put(node, report.load().leaders());
    report.led().forEach(range -> namedAsLed.add(range.group()));
    if (report.led().size() >= report.load().leaders()) {
      namingAllTheyLead.add(node);
    }
    SlowResource slowResource = report.load().slow();
    if (slowResource != null && slow.size() < MAX_WAITS) {
      slow.add(new AdminReply.SlowNode(report.member().name(), slowResource.label()));
    }
    if (!report.knowsTime()) {
      withoutTime.add(node);
    }
    if (report.expired()) {
      expired.add(node);
    }
    seenExpired.addAll(report.expiredPeers());
    for (long group : report.lackingRecords()) {
      lackingRecordsByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(node);
    }
    Arrears arrears = report.arrears();
    arrears.stalled().forEach(group -> stalledLeaders.put(group, node));
    for (ReplicaStop stop : arrears.stopped()) {
      stopsByGroup.computeIfAbsent(stop.group(), _ -> new HashMap<>()).put(node, stop);
    }
    for (Arrears.Voter voter : arrears.behind()) {
      for (long group : voter.groups()) {
        behindByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(voter.node());
      }
    }
    for (StuckReplica each : report.stuck()) {
      stuckByGroup
          .computeIfAbsent(each.group(), _ -> new ArrayList<>())
          .add(new StuckOn(node, each));
    }
  }

  /** Notes a present member that is not heard. Its node is down, even if its other lanes are up. */
  public void silent(Member member) {
    silentMembers.put(member.id(), member.name());
  }

  /** Adds what only stuck replicas know, such as a split's child that has never had a leader. */
  public List<RangeDescriptor> withReported(List<RangeDescriptor> listed) {
    Map<Long, RangeDescriptor> groups = new LinkedHashMap<>();
    listed.forEach(group -> groups.put(group.group(), group));
    for (List<StuckOn> stuck : stuckByGroup.values()) {
      for (StuckOn each : stuck) {
        RangeDescriptor known = each.stuck().descriptor();
        if (known != null) {
          groups.merge(
              known.group(), known, (old, now) -> now.generation() > old.generation() ? now : old);
        }
      }
    }
    return List.copyOf(groups.values());
  }

  List<String> expiredNames() {
    return Stream.concat(expired.stream(), seenExpired.stream())
        .filter(this::isExpired)
        .map(names::apply)
        .sorted()
        .distinct()
        .limit(MAX_WAITS)
        .toList();
  }

  /** By its own word or, if it is not heard, by that of the peers that dial it. */
  boolean isExpired(long node) {
    return up.contains(node)
        ? expired.contains(node)
        : seenExpired.contains(node) && !isReplaced(node);
  }

  /** A split's child is listed once a leader serves it, which a stalled one may never have done. */
  List<Long> stalledOutside(List<RangeDescriptor> groups) {
    Set<Long> outside = new TreeSet<>(stalledLeaders.keySet());
    outside.remove(Groups.DIRECTORY);
    groups.forEach(group -> outside.remove(group.group()));
    return List.copyOf(outside);
  }

  /**
   * The groups whose listed leaders report no trouble with them. One that has lost a replica is
   * silent about it too, so a node that leads fewer ranges than are listed is not believed.
   */
  Set<Long> led(List<RangeDescriptor> groups) {
    List<RangeDescriptor> untroubled =
        groups.stream()
            .filter(group -> rangesLedByReporter.containsKey(group.leader()))
            .filter(group -> stuckAmong(group, List.of(group.leader())).isEmpty())
            .toList();
    Map<Long, Integer> spare = new HashMap<>(rangesLedByReporter);
    untroubled.stream()
        .filter(group -> group.group() != Groups.DIRECTORY)
        .forEach(range -> spare.merge(range.leader(), -1, Integer::sum));
    return untroubled.stream()
        .filter(group -> spare.getOrDefault(group.leader(), 0) >= 0)
        .map(RangeDescriptor::group)
        .collect(toSet());
  }

  int liveVoters(RangeDescriptor group) {
    return group.voters().size() - downAmong(group.voters()).size();
  }

  List<Long> liveVotersBehind(RangeDescriptor group) {
    return behindByGroup.getOrDefault(group.group(), List.of()).stream()
        .filter(node -> up.contains(node) && group.voters().contains(node))
        .toList();
  }

  List<Long> votersLackingRecords(RangeDescriptor group) {
    List<Long> lacking = lackingRecordsByGroup.get(group.group());
    return lacking == null ? List.of() : group.voters().stream().filter(lacking::contains).toList();
  }

  /** The running voters whose replicas have stopped at an entry that threw. */
  List<Long> stoppedVoters(RangeDescriptor group) {
    Map<Long, ReplicaStop> stops = stopsByGroup.get(group.group());
    return stops == null ? List.of() : group.voters().stream().filter(stops::containsKey).toList();
  }

  /** Of the stopped replica that has come furthest. There must be one. */
  ReplicaStop lastStop(RangeDescriptor group) {
    return Collections.max(
        stopsByGroup.getOrDefault(group.group(), Map.of()).values(),
        Comparator.comparingLong(ReplicaStop::index));
  }

  List<StuckOn> stuckAmong(RangeDescriptor group, List<Long> nodes) {
    return stuckByGroup.getOrDefault(group.group(), List.of()).stream()
        .filter(each -> nodes.contains(each.node()))
        .toList();
  }

  List<Long> downAmong(List<Long> nodes) {
    return nodes.stream().filter(node -> !up.contains(node)).toList();
  }

  static List<Long> nodesOf(List<StuckOn> stuck, Predicate<StuckReplica> test) {
    return stuck.stream().filter(each -> test.test(each.stuck())).map(StuckOn::node).toList();
  }

  /** Another identity runs under its name. */
  boolean isReplaced(long node) {
    return !up.contains(node)
        && !silentMembers.containsKey(node)
        && upNames.contains(names.apply(node));
  }

  /** Voters that have no replica report no trouble, and elect nobody. */
  boolean doubtTheLeaderOf(RangeDescriptor range) {
    List<StuckOn> stuck = stuckByGroup.getOrDefault(range.group(), List.of());
    return !namedAsLed.contains(range.group())
        && (!isUp(range.leader())
            || (namingAllTheyLead.contains(range.leader()) && !downAmong(range.voters()).isEmpty())
            || stuck.stream().anyMatch(each -> each.stuck().waitsFor() == ReplicaView.Wait.LEADER));
  }

  String name(long node) {
    return names.apply(node);
  }

  boolean isUp(long node) {
    return up.contains(node);
  }

  int nodesUp() {
    return (int) upNames.stream().filter(name -> !silentMembers.containsValue(name)).count();
  }

  /** The names of the nodes whose folders have another history than that one's. */
  List<String> rivalsOf(long node) {
    return rivalsByNode.getOrDefault(node, List.of());
  }

  boolean lacksTime(long node) {
    return withoutTime.contains(node);
  }

  /** The one that says it can commit nothing there. */
  @Nullable Long stalledLeader(long group) {
    return stalledLeaders.get(group);
  }

  Stream<String> risks() {
    return risks.sentences();
  }

  int merging() {
    return merging;
  }

  List<AdminReply.SlowNode> slow() {
    return slow.stream().distinct().toList();
  }
}
