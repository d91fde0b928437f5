package io.tallyhall.cluster.directory;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import io.tallyhall.cluster.directory.DirectoryProtocol.StuckReplica;
import io.tallyhall.cluster.load.SlowResource;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out which ranges cannot decide, and what each waits for, from what their nodes say. */
public final class HealthCheck {
  private static final int MAX_WAITS = 100;

  private record StuckOn(long node, StuckReplica stuck) {}

  private final LongFunction<String> names;
  private final Set<Long> up = new HashSet<>();
  private final Set<Long> reporting = new HashSet<>();
  private final Set<String> upNames = new HashSet<>();
  private final List<AdminReply.SlowNode> slow = new ArrayList<>();
  private final Set<Long> withoutTime = new HashSet<>();
  private final Map<Long, List<StuckOn>> stuckByGroup = new TreeMap<>();
  private final Map<Long, List<Long>> lackingRecordsByGroup = new TreeMap<>();

  private boolean isDirectoryDown;

  /** The one of the directory's two voters that may go on alone if they have no learner. */
  public static long tieBreaker(List<Long> pair) {
    return Collections.min(pair);
  }

  public HealthCheck(LongFunction<String> names) {
    this.names = names;
  }

  /** Notes a running node. All others count as down. */
  public void up(long node, @Nullable Report report) {
    up.add(node);
    upNames.add(names.apply(node));
    if (report == null) {
      return;
    }
    reporting.add(node);
    SlowResource slowResource = report.load().slow();
    if (slowResource != null && slow.size() < MAX_WAITS) {
      slow.add(new AdminReply.SlowNode(report.member().name(), slowResource.label()));
    }
    if (!report.knowsTime()) {
      withoutTime.add(node);
    }
    for (long group : report.lackingRecords()) {
      lackingRecordsByGroup.computeIfAbsent(group, _ -> new ArrayList<>()).add(node);
    }
    for (StuckReplica each : report.stuck()) {
      stuckByGroup
          .computeIfAbsent(each.group(), _ -> new ArrayList<>())
          .add(new StuckOn(node, each));
    }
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

  public AdminReply.Health health(
      int nodes,
      List<RangeDescriptor> groups,
      int wantedReplicas,
      @Nullable String directoryLeader) {
    int ranges = 0;
    int underReplicated = 0;
    boolean directoryUnderReplicated = false;
    int moving = 0;
    int unavailable = 0;
    List<AdminReply.Wait> waits = new ArrayList<>();
    List<AdminReply.Wait> recovering = new ArrayList<>();
    for (RangeDescriptor group : groups) {
      int live = 0;
      for (long voter : group.voters()) {
        live += up.contains(voter) ? 1 : 0;
      }
      List<StuckOn> stuck = stuckAmong(group, group.voters());
      boolean isRange = group.group() != Groups.DIRECTORY;
      List<Long> lacking = votersLackingRecords(group);
      long missing =
          Stream.concat(lacking.stream(), nodesOf(stuck, HealthCheck::isRecovering).stream())
              .distinct()
              .count();
      boolean isShort = live - missing < Math.max(wantedReplicas, group.voters().size());
      ranges += isRange ? 1 : 0;
      underReplicated += isRange && isShort ? 1 : 0;
      directoryUnderReplicated |= !isRange && isShort;
      moving += group.learners().isEmpty() ? 0 : 1;
      boolean noMajority = 2 * (live - unable(group, stuck)) <= group.voters().size();
      isDirectoryDown |= !isRange && noMajority;
      boolean noRecords = live > 0 && lacking.size() == live;
      if (noMajority || noRecords || (isRange && withoutTime.contains(group.leader()))) {
        unavailable += isRange ? 1 : 0;
        if (waits.size() < MAX_WAITS) {
          waits.add(
              noMajority
                  ? explain(group, stuck)
                  : noRecords ? waitForRecords(group, lacking) : waitForTime(group));
        }
      } else if (recovering.size() < MAX_WAITS) {
        waitForSilentNode(group, awaitingMembers(group, stuck)).ifPresent(recovering::add);
      }
    }
    return new AdminReply.Health(
        nodes,
        up.size(),
        ranges,
        underReplicated,
        directoryUnderReplicated,
        moving,
        unavailable,
        directoryLeader,
        waits,
        recovering,
        slow);
  }

  /** A leader without a majority steps down within a second, so its own report outweighs theirs. */
  private int unable(RangeDescriptor group, List<StuckOn> stuck) {
    boolean isLed =
        reporting.contains(group.leader()) && !nodesOf(stuck, _ -> true).contains(group.leader());
    return isLed ? nodesOf(stuck, HealthCheck::isRecovering).size() : stuck.size();
  }

  private static boolean isRecovering(StuckReplica stuck) {
    return stuck.waitsFor() != ReplicaView.Wait.LEADER;
  }

  /** A report that names any other node is out of date: a leader has since told of its removal. */
  private static List<StuckOn> awaitingMembers(RangeDescriptor group, List<StuckOn> stuck) {
    return stuck.stream()
        .filter(each -> group.nodes().containsAll(each.stuck().unheard()))
        .toList();
  }

  private List<Long> votersLackingRecords(RangeDescriptor group) {
    List<Long> lacking = lackingRecordsByGroup.get(group.group());
    return lacking == null ? List.of() : group.voters().stream().filter(lacking::contains).toList();
  }

  private AdminReply.Wait waitForRecords(RangeDescriptor group, List<Long> lacking) {
    return waitOf(
        group,
        lacking,
        "key records that are lost or unreadable on %s: mend the disk, start any other replica, or salvage");
  }

  private AdminReply.Wait waitForTime(RangeDescriptor group) {
    return waitOf(
        group,
        List.of(group.leader()),
        "an agreed time: most of the clocks around %s disagree, are silent or have jumped ahead");
  }

  private AdminReply.Wait explain(RangeDescriptor group, List<StuckOn> stuck) {
    List<Long> down = downAmong(group.voters());
    if (group.voters().size() == 2 && down.size() == 1) {
      long survivor = group.voters().stream().filter(up::contains).findAny().orElseThrow();
      return explainPair(group, down, survivor);
    }
    if (2 * down.size() >= group.voters().size()) {
      return waitOf(group, down, "a majority of its replicas: %3$s");
    }
    List<Long> cut =
        nodesOf(stuck, each -> each.damaged() && each.waitsFor() != ReplicaView.Wait.BEST_LOG);
    if (2 * cut.size() > group.voters().size()) {
      String text =
          "a salvage, since the disks of %s were damaged or old, and may all lack acknowledged decisions: run backup --salvage";
      return waitOf(group, cut.stream().sorted().toList(), text);
    }
    if (group.voters().size() == 1 && !nodesOf(stuck, HealthCheck::awaitsWitnesses).isEmpty()) {
      String text =
          "word that the disk of %2$s is not an old copy: start its seeds and the other nodes or, if lost for good, vouch for %2$s";
      return advise(group, List.of(), text, group.voters().getFirst(), false);
    }
    return waitForSilentNode(group, stuck)
        // A learner's vote is needed if its promotion is in the logs but not yet committed.
        .or(() -> waitForSilentNode(group, stuckAmong(group, group.learners())))
        .or(() -> explainUncommittedPair(group, stuck))
        .orElseGet(
            () ->
                down.isEmpty() || nodesOf(stuck, StuckReplica::damaged).isEmpty()
                    ? waitOf(
                        group,
                        nodesOf(stuck, _ -> true),
                        "an election or a copy of its data, on %s")
                    : waitOf(
                        group,
                        down,
                        "%1$s, since another replica's disk was damaged or old: %3$s or, if lost for good, salvage"));
  }

  /** A group's only voter waits for nodes that are not members of it. */
  private static boolean awaitsWitnesses(StuckReplica stuck) {
    return stuck.waitsFor() == ReplicaView.Wait.PEERS && stuck.unheard().isEmpty();
  }

  private Optional<AdminReply.Wait> waitForSilentNode(RangeDescriptor group, List<StuckOn> stuck) {
    String text = "%1$s, which %2$s has to hear from: %3$s or, if lost for good, vouch for %2$s";
    return stuck.stream()
        .filter(each -> !downAmong(each.stuck().unheard()).isEmpty())
        .filter(each -> !each.stuck().damaged() || hasSoundMajority(group))
        .min(Comparator.comparing(each -> each.stuck().damaged()))
        .map(each -> advise(group, downAmong(each.stuck().unheard()), text, each.node(), false));
  }

  private boolean hasSoundMajority(RangeDescriptor group) {
    List<Long> voters = group.voters();
    int damaged = nodesOf(stuckAmong(group, voters), StuckReplica::damaged).size();
    return 2 * (downAmong(voters).size() + damaged) < voters.size();
  }

  /**
   * A change of voters counts from when it is logged, and the descriptor has only those applied.
   */
  private Optional<AdminReply.Wait> explainUncommittedPair(
      RangeDescriptor group, List<StuckOn> stuck) {
    for (StuckOn each : stuck) {
      List<Long> pair = each.stuck().electors();
      if (pair.size() == 2 && pair.contains(each.node()) && !downAmong(pair).isEmpty()) {
        return Optional.of(explainPair(group, downAmong(pair), each.node()));
      }
    }
    return Optional.empty();
  }

  private AdminReply.Wait explainPair(RangeDescriptor group, List<Long> down, long survivor) {
    if (!nodesOf(stuckAmong(group, group.nodes()), StuckReplica::damaged).isEmpty()) {
      return waitOf(group, down, "its other replica, since a disk was damaged or old: %3$s");
    }
    if (!down.containsAll(downAmong(group.learners()))) {
      String text =
          "its other replica, or the learner that may have been given a vote, since the two may have decided without the third: %3$s or, if lost for good, salvage";
      return waitOf(group, downAmong(group.nodes()), text);
    }
    if (group.learners().isEmpty()) {
      boolean isDirectory = group.group() == Groups.DIRECTORY;
      if (isDirectory && survivor != tieBreaker(List.of(survivor, down.getFirst()))) {
        String text =
            "its other replica, the only one that may go on alone: %3$s or, if lost for good, salvage";
        return waitOf(group, down, text);
      } else if (!isDirectory && isDirectoryDown) {
        return waitOf(
            group, down, "its other replica: %3$s, or first bring back the directory (range 0)");
      }
    }
    String text = "its other replica: %3$s or, if lost for good, vouch for %2$s alone";
    return advise(group, down, text, survivor, true);
  }

  private List<StuckOn> stuckAmong(RangeDescriptor group, List<Long> nodes) {
    return stuckByGroup.getOrDefault(group.group(), List.of()).stream()
        .filter(each -> nodes.contains(each.node()))
        .toList();
  }

  private List<Long> downAmong(List<Long> nodes) {
    return nodes.stream().filter(node -> !up.contains(node)).toList();
  }

  private static List<Long> nodesOf(List<StuckOn> stuck, Predicate<StuckReplica> test) {
    return stuck.stream().filter(each -> test.test(each.stuck())).map(StuckOn::node).toList();
  }

  private AdminReply.Wait waitOf(RangeDescriptor group, List<Long> nodes, String text) {
    return waitOf(group, nodes, text, null);
  }

  private AdminReply.Wait advise(
      RangeDescriptor group, List<Long> nodes, String text, long vouchFor, boolean alone) {
    return waitOf(group, nodes, text, new AdminReply.Advice(names.apply(vouchFor), alone));
  }

  /** The text may name the nodes, the one to vouch for, and how to bring the nodes back. */
  private AdminReply.Wait waitOf(
      RangeDescriptor group, List<Long> nodes, String text, AdminReply.@Nullable Advice advice) {
    String awaited = nodes.stream().map(this::describe).collect(joining(", "));
    String vouchFor = advice == null ? "" : advice.node();
    return new AdminReply.Wait(
        group.group(),
        text.formatted(awaited, vouchFor, howToBringBack(nodes)),
        nodes.stream().map(names::apply).toList(),
        advice);
  }

  private String howToBringBack(List<Long> nodes) {
    return nodes.stream()
        .collect(
            groupingBy(
                node -> isReplaced(node) ? "put back " : "start ",
                TreeMap::new,
                mapping(this::describe, joining(", "))))
        .entrySet()
        .stream()
        .map(same -> same.getKey() + same.getValue())
        .collect(joining(", "));
  }

  private String describe(long node) {
    return (isReplaced(node) ? "the former disk of " : "") + names.apply(node);
  }

  /** Another identity runs under its name. */
  private boolean isReplaced(long node) {
    return !up.contains(node) && upNames.contains(names.apply(node));
  }
}
