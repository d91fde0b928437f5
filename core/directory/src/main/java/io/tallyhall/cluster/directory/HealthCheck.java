package io.tallyhall.cluster.directory;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.directory.DirectoryProtocol.Report;
import io.tallyhall.cluster.directory.DirectoryProtocol.StuckReplica;
import io.tallyhall.cluster.load.SlowResource;
import io.tallyhall.cluster.net.Member;
import io.tallyhall.cluster.routes.RangeDescriptor;
import io.tallyhall.replication.Arrears;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Works out which ranges cannot decide, and what each waits for, from what their nodes say. */
public final class HealthCheck {
  private static final int MAX_WAITS = 100;

  private record StuckOn(long node, StuckReplica stuck) {}

  private final LongFunction<String> names;
  private final FailureDomains domains;
  private final Set<Long> leaderless;
  private final Set<Long> up = new HashSet<>();
  private final Map<Long, Integer> rangesLedByReporter = new HashMap<>();
  private final Set<Long> namedAsLed = new HashSet<>();
  private final Set<Long> namingAllTheyLead = new HashSet<>();
  private final Map<Long, List<Long>> silentByReporter = new HashMap<>();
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
  private int merging;

  /** The one of the directory's two voters that may go on alone if they have no learner. */
  public static long tieBreaker(List<Long> pair) {
    return Collections.min(pair);
  }

  /** None of the running voters of the {@code leaderless} ranges has just known a leader. */
  public HealthCheck(LongFunction<String> names, FailureDomains domains, Set<Long> leaderless) {
    this.names = names;
    this.domains = domains;
    this.leaderless = leaderless;
  }

  /** Notes a running node. All others count as down. */
  public void up(long node, @Nullable Report report) {
    up.add(node);
    upNames.add(names.apply(node));
    if (report == null) {
      return;
    }
    merging += report.merging() ? 1 : 0;
    rangesLedByReporter.put(node, report.load().leaders());
    report.led().forEach(range -> namedAsLed.add(range.group()));
    if (report.led().size() >= report.load().leaders()) {
      namingAllTheyLead.add(node);
    }
    silentByReporter.put(node, report.silent());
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
    groups = groups.stream().map(this::withEachDeadNodeOnce).toList();
    Set<Long> stopped = withoutMajority(groups);
    for (RangeDescriptor group : groups) {
      int live = liveVoters(group);
      List<StuckOn> stuck = stuckAmong(group, group.voters());
      boolean isRange = group.group() != Groups.DIRECTORY;
      List<Long> lacking = votersLackingRecords(group);
      long missing =
          Stream.of(lacking, nodesOf(stuck, HealthCheck::isRecovering), liveVotersBehind(group))
              .flatMap(List::stream)
              .distinct()
              .count();
      boolean isShort =
          live - missing < Math.max(wantedReplicas, group.voters().size())
              || domains.endanger(group);
      ranges += isRange ? 1 : 0;
      underReplicated += isRange && isShort ? 1 : 0;
      directoryUnderReplicated |= !isRange && isShort;
      moving += group.learners().isEmpty() ? 0 : 1;
      Supplier<AdminReply.Wait> wait = whyUnavailable(group, stopped);
      if (wait != null) {
        unavailable += isRange ? 1 : 0;
        if (waits.size() < MAX_WAITS) {
          waits.add(wait.get());
        }
      } else if (recovering.size() < MAX_WAITS) {
        waitForAChoice(group, stuck)
            .or(() -> waitForRenewal(group, List.of(), awaitingMembers(group, stuck)))
            .or(() -> waitForSilentNode(group, awaitingMembers(group, stuck)))
            .ifPresent(recovering::add);
      }
    }
    for (long child : stalledOutside(groups)) {
      ranges++;
      underReplicated++;
      unavailable++;
      if (waits.size() < MAX_WAITS) {
        waits.add(waitForAMajorityToStore(child));
      }
    }
    return new AdminReply.Health(
        nodes,
        (int) upNames.stream().filter(name -> !silentMembers.containsValue(name)).count(),
        ranges,
        underReplicated,
        directoryUnderReplicated,
        moving,
        merging,
        unavailable,
        directoryLeader,
        waits,
        recovering,
        slow.stream().distinct().toList(),
        expiredNames());
  }

  /** Two lanes share their node's vote while one replaces the other, so the rest are a majority. */
  private RangeDescriptor withEachDeadNodeOnce(RangeDescriptor group) {
    if (group.voters().size() % 2 == 1) {
      return group;
    }
    Set<String> dead = new HashSet<>();
    List<Long> voters =
        group.voters().stream()
            .filter(voter -> up.contains(voter) || dead.add(names.apply(voter)))
            .toList();
    return new RangeDescriptor(
        group.group(),
        group.bounds(),
        group.generation(),
        group.term(),
        group.leader(),
        voters,
        group.learners());
  }

  private List<String> expiredNames() {
    return Stream.concat(expired.stream(), seenExpired.stream())
        .filter(this::isExpired)
        .map(names::apply)
        .sorted()
        .distinct()
        .limit(MAX_WAITS)
        .toList();
  }

  /** By its own word or, if it is not heard, by that of the peers that dial it. */
  private boolean isExpired(long node) {
    return up.contains(node)
        ? expired.contains(node)
        : seenExpired.contains(node) && !isReplaced(node);
  }

  /** A split's child is listed once a leader serves it, which a stalled one may never have done. */
  private List<Long> stalledOutside(List<RangeDescriptor> groups) {
    Set<Long> outside = new TreeSet<>(stalledLeaders.keySet());
    outside.remove(Groups.DIRECTORY);
    groups.forEach(group -> outside.remove(group.group()));
    return List.copyOf(outside);
  }

  private AdminReply.Wait waitForAMajorityToStore(long group) {
    String leader = names.apply(requireNonNull(stalledLeaders.get(group)));
    String text =
        "a majority to store what %s has logged: its replicas are being copied, or their disks are slow or full"
            .formatted(leader);
    return new AdminReply.Wait(group, text, List.of(leader), null);
  }

  /** Null if it decides. Only the first waits are put into words. */
  private @Nullable Supplier<AdminReply.Wait> whyUnavailable(
      RangeDescriptor group, Set<Long> withoutMajority) {
    List<Long> lacking = votersLackingRecords(group);
    if (isSealed(group)) {
      return () ->
          waitOf(
              group,
              group.voters(),
              "the range before it, to finish or call off their merge on %s");
    } else if (withoutMajority.contains(group.group())) {
      boolean isDirectoryDown = withoutMajority.contains(Groups.DIRECTORY);
      List<StuckOn> stuck = stuckAmong(group, group.voters());
      return () ->
          waitForAChoice(group, stuck)
              .or(() -> waitForRenewal(group, group.voters(), stuck))
              .orElseGet(() -> explain(group, stuck, isDirectoryDown));
    } else if (!lacking.isEmpty() && lacking.size() == liveVoters(group)) {
      return () -> waitForRecords(group, lacking);
    } else if (group.group() != Groups.DIRECTORY && withoutTime.contains(group.leader())) {
      return () -> waitForTime(group);
    } else if (group.group() != Groups.DIRECTORY && expired.contains(group.leader())) {
      String text = "a leader that new callers can connect to: renew the certificate of %s";
      return () -> waitOf(group, List.of(group.leader()), text);
    } else if (stalledLeaders.containsKey(group.group())) {
      return () -> waitForAMajorityToStore(group.group());
    } else if (hasLostItsLeader(group, !withoutMajority.isEmpty())) {
      String text = "a new leader or, if its other nodes have no replica of it, for %1$s: %3$s";
      List<Long> awaited = up.contains(group.leader()) ? group.voters() : List.of(group.leader());
      return () -> waitOf(group, downAmong(awaited), text);
    } else if (leaderless.contains(group.group())) {
      return () -> waitOf(group, group.voters(), "an election or a copy of its data, on %s");
    }
    return null;
  }

  /** By the word of its leader. */
  private boolean isSealed(RangeDescriptor group) {
    for (StuckOn each : stuckAmong(group, group.voters())) {
      RangeDescriptor known = each.stuck().descriptor();
      if (each.stuck().waitsFor() == ReplicaView.Wait.MERGE
          && known != null
          && known.leader() == each.node()
          && known.generation() >= group.generation()) {
        return true;
      }
    }
    return false;
  }

  /** Voters that have no replica report no trouble, and elect nobody. */
  private boolean hasLostItsLeader(RangeDescriptor group, boolean amidAnOutage) {
    long leader = group.leader();
    if (group.group() == Groups.DIRECTORY || namedAsLed.contains(group.group())) {
      return false;
    } else if (up.contains(leader)) {
      // Its report alone raises no alarm, since that may be older than its election.
      return amidAnOutage
          && namingAllTheyLead.contains(leader)
          && !downAmong(group.voters()).isEmpty();
    }
    return group.voters().stream()
        .filter(up::contains)
        .allMatch(voter -> silentByReporter.getOrDefault(voter, List.of()).contains(leader));
  }

  /** A leader without a majority steps down within a second, so its own report outweighs theirs. */
  private Set<Long> withoutMajority(List<RangeDescriptor> groups) {
    Set<Long> led = led(groups);
    Set<Long> without = new HashSet<>();
    for (RangeDescriptor group : groups) {
      List<StuckOn> stuck = stuckAmong(group, group.voters());
      int unable =
          led.contains(group.group())
              ? nodesOf(stuck, HealthCheck::isRecovering).size()
              : stuck.size() + unheardAfterARestart(group, stuck);
      if (2 * (liveVoters(group) - unable) <= group.voters().size()) {
        without.add(group.group());
      }
    }
    return without;
  }

  /** Running voters that report no trouble, yet do not answer: they may have no replica. */
  private int unheardAfterARestart(RangeDescriptor group, List<StuckOn> stuck) {
    List<Long> reported = nodesOf(stuck, _ -> true);
    return (int)
        stuck.stream()
            .filter(
                each ->
                    each.node() == group.leader()
                        || each.stuck().waitsFor() == ReplicaView.Wait.PEERS)
            .flatMap(each -> each.stuck().unheard().stream())
            .distinct()
            .filter(node -> up.contains(node) && !reported.contains(node))
            .filter(group.voters()::contains)
            .count();
  }

  /**
   * The groups whose listed leaders report no trouble with them. One that has lost a replica is
   * silent about it too, so a node that leads fewer ranges than are listed is not believed.
   */
  private Set<Long> led(List<RangeDescriptor> groups) {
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

  private int liveVoters(RangeDescriptor group) {
    return group.voters().size() - downAmong(group.voters()).size();
  }

  private List<Long> liveVotersBehind(RangeDescriptor group) {
    return behindByGroup.getOrDefault(group.group(), List.of()).stream()
        .filter(node -> up.contains(node) && group.voters().contains(node))
        .toList();
  }

  private static boolean isRecovering(StuckReplica stuck) {
    return stuck.waitsFor().isRecovery();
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

  private AdminReply.Wait explain(
      RangeDescriptor group, List<StuckOn> stuck, boolean isDirectoryDown) {
    List<Long> down = downAmong(group.voters());
    if (group.voters().size() == 2 && down.size() == 1) {
      long survivor = group.voters().stream().filter(up::contains).findAny().orElseThrow();
      return explainPair(group, down, survivor, isDirectoryDown);
    }
    if (2 * down.size() >= group.voters().size()) {
      return waitOf(group, down, "a majority of its replicas: %3$s or, if lost for good, salvage");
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
          "word that the disk of %2$s, its only voter, is not an old copy: start the other nodes or, if the range has had no other voter since, vouch for %2$s";
      return advise(group, List.of(), text, group.voters().getFirst(), false);
    }
    boolean hasDamage =
        !nodesOf(stuck, StuckReplica::damaged).isEmpty() || !votersLackingRecords(group).isEmpty();
    return waitForSilentNode(group, stuck)
        // A learner's vote is needed if its promotion is in the logs but not yet committed.
        .or(() -> waitForSilentNode(group, stuckAmong(group, group.learners())))
        .or(() -> explainUncommittedPair(group, stuck, isDirectoryDown))
        .orElseGet(
            () ->
                down.isEmpty() || !hasDamage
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

  /** It advises no vouch, since only the operator knows which folder ran in a trial. */
  private Optional<AdminReply.Wait> waitForAChoice(RangeDescriptor group, List<StuckOn> stuck) {
    return stuck.stream()
        .filter(each -> each.stuck().waitsFor() == ReplicaView.Wait.RIVALS)
        .max(Comparator.comparingInt(each -> each.stuck().unheard().size()))
        .map(each -> waitForAChoice(group, each.node(), each.stuck().unheard()));
  }

  private AdminReply.Wait waitForAChoice(RangeDescriptor group, long node, List<Long> rivals) {
    String text =
        "a choice between the folders of %s on one side and %s on the other, which have different histories: stop the side that ran in a trial, keep its folders, and vouch for any node that still waits"
            .formatted(
                names.apply(node),
                rivals.stream().map(names::apply).sorted().collect(joining(", ")));
    List<String> both =
        Stream.concat(Stream.of(node), rivals.stream()).map(names::apply).sorted().toList();
    return new AdminReply.Wait(group.group(), text, both, null);
  }

  /** Such a node runs and has its disk, so neither a vouch nor a salvage is called for. */
  private Optional<AdminReply.Wait> waitForRenewal(
      RangeDescriptor group, List<Long> needed, List<StuckOn> stuck) {
    Stream<Long> unheard = stuck.stream().flatMap(each -> each.stuck().unheard().stream());
    List<Long> nodes =
        Stream.concat(needed.stream(), unheard).distinct().filter(this::isExpired).toList();
    String text =
        "a connection that an expired certificate prevents: restart %s with a renewed one";
    long gone = downAmong(group.voters()).stream().filter(node -> !isExpired(node)).count();
    boolean helps = !nodes.isEmpty() && 2 * gone < group.voters().size();
    return helps ? Optional.of(waitOf(group, nodes, text)) : Optional.empty();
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
      RangeDescriptor group, List<StuckOn> stuck, boolean isDirectoryDown) {
    for (StuckOn each : stuck) {
      List<Long> pair = each.stuck().electors();
      if (pair.size() == 2 && pair.contains(each.node()) && !downAmong(pair).isEmpty()) {
        return Optional.of(explainPair(group, downAmong(pair), each.node(), isDirectoryDown));
      }
    }
    return Optional.empty();
  }

  private AdminReply.Wait explainPair(
      RangeDescriptor group, List<Long> down, long survivor, boolean isDirectoryDown) {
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
    var advice = new AdminReply.Advice(names.apply(vouchFor), alone);
    return waitOf(group, nodes, text + ", which can lose charges", advice);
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
                node ->
                    isReplaced(node)
                        ? "put back %s (not a copy; keep the new folder too)"
                        : "start %s",
                TreeMap::new,
                mapping(this::describe, joining(", "))))
        .entrySet()
        .stream()
        .map(same -> same.getKey().formatted(same.getValue()))
        .collect(joining(", "));
  }

  private String describe(long node) {
    return (isReplaced(node) ? "the former disk of " : "") + names.apply(node);
  }

  /** Another identity runs under its name. */
  private boolean isReplaced(long node) {
    return !up.contains(node)
        && !silentMembers.containsKey(node)
        && upNames.contains(names.apply(node));
  }
}
