package io.tallyhall.simulation.world;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;
import static java.util.Objects.requireNonNull;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.replication.Groups;
import io.tallyhall.replication.ReplicaView;
import io.tallyhall.simulation.world.ClusterTruth.Group;
import io.tallyhall.simulation.world.ClusterTruth.Replica;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares {@code status} and readiness with the truth, throughout a run. They must show every
 * trouble that has lasted for longer than a report may be old.
 */
public final class StatusCheck {
  private static final long LOOK_EVERY = 200 * MILLI;

  /** The manual's age of a report. */
  private static final long REPORT_AGE = 5 * SECOND;

  /** Over slow links a leader allows its quorum two round trips. */
  private static final int TRIPS_ADDED = 4;

  /** An empty replica that has had no leader for this long is dropped, and holds nothing up. */
  private static final long STRAY_LIFE = 29 * SECOND;

  private enum Kind {
    NODE_DOWN,
    NODE_UNREADY,
    REPLICA_BEHIND,
    KEYS_MISSING,
    NO_DECISIONS,
    READY_IN_VAIN
  }

  /**
   * @param stage a trouble at another stage is a new one
   */
  private record Trouble(Kind kind, long group, long node, long stage) {}

  private record Began(long at, long applied) {}

  private final World world;
  private final SimulatedCluster cluster;
  private final SeededRandom random;
  private final ClusterTruth truth;
  private final Map<SimulatedProcess, Map<Long, Long>> owedAtStart = new HashMap<>();
  private final Map<SimulatedProcess, Set<Long>> knownWhenUnready = new HashMap<>();
  private final Map<SimulatedProcess, Map<Long, Long>> straySince = new HashMap<>();
  private final Map<Machine, Long> members = new LinkedHashMap<>();
  private final Map<Long, Long> lastOnNoRunningNode = new HashMap<>();
  private Map<Trouble, Began> troubles = new LinkedHashMap<>();

  private StatusCheck(World world, SimulatedCluster cluster) {
    this.world = world;
    this.cluster = cluster;
    this.truth = cluster.truth;
    this.random = world.newRandom();
  }

  /** Asking for status refreshes routes, which could hide a fault, so half of the runs do not. */
  public static StatusCheck start(World world, SimulatedCluster cluster) {
    StatusCheck check = new StatusCheck(world, cluster);
    check.keepLooking();
    // A node may return, catch up and die between two looks. Its troubles then begin anew.
    cluster.beforeAProcessEnds = check::look;
    if (check.random.chance(0.5)) {
      check.keepAsking();
    }
    return check;
  }

  boolean demandsANodeDown() {
    return olderThanAReportAt(world.elapsed()).stream().anyMatch(it -> it.kind() == Kind.NODE_DOWN);
  }

  private void keepLooking() {
    look();
    world.after(LOOK_EVERY, this::keepLooking);
  }

  private void keepAsking() {
    Machine machine = random.pick(cluster.machinesInService());
    long askedAt = world.elapsed();
    machine.input(
        node ->
            node.admin(
                new AdminRequest.ReadStatus(),
                reply -> {
                  if (reply instanceof AdminReply.Health health) {
                    world.after(0, () -> judge(machine, askedAt, health));
                  }
                }));
    world.after(random.between(200 * MILLI, 2 * SECOND), this::keepAsking);
  }

  private void look() {
    processes().forEach(process -> owedAtStart.computeIfAbsent(process, this::appliedInGroupsOf));
    truth.look(cluster.machines());
    Map<Trouble, Began> before = troubles;
    troubles = new LinkedHashMap<>();
    for (Machine machine : cluster.machinesInService()) {
      lookAt(machine, before);
    }
    for (Group group : truth.groups()) {
      lookAt(group, before);
    }
    if (cluster.hasACopyRunning() || processes().anyMatch(SimulatedProcess::isAsleep)) {
      // A copy may stand in for its original, and a sleeper cannot tell that its reports have aged.
      troubles.clear();
    }
    for (Trouble trouble : olderThanAReportAt(world.elapsed())) {
      if (trouble.kind() == Kind.READY_IN_VAIN) {
        throw violation("node " + trouble.node() + " is ready with no leader or no time");
      }
    }
  }

  private void lookAt(Machine machine, Map<Trouble, Began> before) {
    SimulatedProcess process = machine.process();
    if (process == null) {
      if (members.containsKey(machine)) {
        note(new Trouble(Kind.NODE_DOWN, 0, members.get(machine), 0), 0, before);
      }
      return;
    }
    Map<Long, Long> owed = requireNonNull(owedAtStart.get(process));
    if (process.isPaused()) {
      return;
    }
    Set<Long> known = knownWhenUnready.computeIfAbsent(process, _ -> new HashSet<>());
    if (!process.hasBeenReady()) {
      known.clear();
      machine.replicas().forEach(view -> known.add(view.group()));
      forgiveStrays(machine, straySince.computeIfAbsent(process, _ -> new HashMap<>()), owed);
    } else {
      owed.keySet().retainAll(known);
      if (!cluster.hasACopyRunning()) {
        process.ids().forEach(lane -> demandCaughtUp(machine, lane, owed));
      }
      owed.clear();
    }
    if (machine.isReady()) {
      members.put(machine, process.id());
      List<ReplicaView> ranges = rangesAmong(machine.replicas());
      if (!ranges.isEmpty() && ranges.stream().noneMatch(view -> hasLeader(view.group()))) {
        long stage = ranges.stream().mapToLong(ReplicaView::term).sum();
        note(new Trouble(Kind.READY_IN_VAIN, 0, process.id(), stage), 0, before);
      } else if (lacksTheTime(machine, process)) {
        note(new Trouble(Kind.READY_IN_VAIN, 0, process.id(), -1), 0, before);
      }
    } else if (members.containsKey(machine)) {
      note(new Trouble(Kind.NODE_UNREADY, 0, members.get(machine), 0), 0, before);
    }
  }

  /** The time is of no use in a lane that has none of the node's ranges. */
  private static boolean lacksTheTime(Machine machine, SimulatedProcess process) {
    boolean hasRanges = !rangesAmong(machine.replicas()).isEmpty();
    return IntStream.range(0, process.nodes().size())
        .filter(lane -> !hasRanges || !rangesAmong(machine.replicasIn(lane).values()).isEmpty())
        .allMatch(lane -> process.nodes().get(lane).agreedMillis() == null);
  }

  private static List<ReplicaView> rangesAmong(Collection<ReplicaView> replicas) {
    return replicas.stream().filter(view -> view.group() != Groups.DIRECTORY).toList();
  }

  private void forgiveStrays(Machine machine, Map<Long, Long> since, Map<Long, Long> owed) {
    for (ReplicaView view : machine.replicas()) {
      if (view.bounds() == null && view.leader() == 0) {
        long first = since.computeIfAbsent(view.group(), _ -> world.elapsed());
        if (world.elapsed() - first > STRAY_LIFE && owed.remove(view.group()) != null) {
          world.reached("an empty replica had no leader until it was dropped");
        }
      }
    }
  }

  private Map<Long, Long> appliedInGroupsOf(SimulatedProcess process) {
    Map<Long, Long> applied = new HashMap<>();
    for (Group group : truth.groups()) {
      if (process.isAmong(group.view().voters())) {
        applied.put(group.id(), group.applied());
      }
    }
    return applied;
  }

  /**
   * A node's first readiness says that it has what its groups had decided before it started. A
   * group that it has not heard of is left to status.
   */
  private void demandCaughtUp(Machine machine, long node, Map<Long, Long> owed) {
    for (Group group : truth.groups()) {
      Long decided = owed.get(group.id());
      Replica replica = truth.replica(group.id(), node);
      if (decided != null
          && group.view().voters().contains(node)
          && replica != null
          && replica.progress().lastIndex() < decided) {
        throw violation(
            "%s is ready without entry %d of group %d: %s"
                .formatted(machine.name(), decided, group.id(), replica));
      }
    }
  }

  private void lookAt(Group group, Map<Trouble, Began> before) {
    if (isOnNoRunningNode(group.id())) {
      lastOnNoRunningNode.put(group.id(), world.elapsed());
    }
    long term =
        truth.replicasOf(group.id()).stream().mapToLong(each -> each.view().term()).max().orElse(0);
    for (long voter : group.view().voters()) {
      Replica replica = truth.replica(group.id(), voter);
      // Each new leader has to find out anew.
      Trouble behind = new Trouble(Kind.REPLICA_BEHIND, group.id(), voter, term);
      Began began = before.get(behind);
      long applied = replica == null ? -1 : replica.progress().applied();
      if (began != null && applied < began.applied()) {
        troubles.put(behind, began);
      } else if (applied < group.applied()) {
        note(behind, group.applied(), Map.of());
      }
      if (replica != null && replica.progress().lostRecords()) {
        note(new Trouble(Kind.KEYS_MISSING, group.id(), voter, 0), 0, before);
      }
    }
    long leaders = 0;
    boolean keepsUp = false;
    for (Replica replica : truth.replicasOf(group.id())) {
      if (replica.view().leader() == replica.member()) {
        // Each new leader, and each that runs again, may take its time.
        leaders += replica.view().term() + replica.process().pauses();
        keepsUp |=
            replica.view().serving()
                && !replica.process().isPaused()
                && replica.progress().lastIndex() <= group.applied();
      }
    }
    if (!keepsUp) {
      note(new Trouble(Kind.NO_DECISIONS, group.id(), leaders, group.applied()), 0, before);
    }
  }

  private boolean hasLeader(long group) {
    return truth.replicasOf(group).stream()
        .anyMatch(
            replica ->
                replica.view().leader() == replica.member() && !replica.process().isPaused());
  }

  private Stream<SimulatedProcess> processes() {
    return cluster.machines().stream().map(Machine::process).filter(Objects::nonNull);
  }

  private void note(Trouble trouble, long applied, Map<Trouble, Began> before) {
    troubles.put(trouble, before.getOrDefault(trouble, new Began(world.elapsed(), applied)));
  }

  private List<Trouble> olderThanAReportAt(long time) {
    List<Trouble> old = new ArrayList<>();
    troubles.forEach(
        (trouble, began) -> {
          if (time - began.at() > REPORT_AGE
              && time - began.at()
                  > REPORT_AGE + TRIPS_ADDED * cluster.network().longestTripSince(began.at())) {
            old.add(trouble);
          }
        });
    return old;
  }

  private void judge(Machine asked, long askedAt, AdminReply.Health health) {
    look();
    world.trace(() -> asked.name() + " has the status " + health);
    List<Trouble> old = olderThanAReportAt(askedAt);
    world.reached(old.isEmpty() ? "status judged" : "status judged amid trouble");
    List<Long> stopped =
        old.stream().filter(each -> each.kind() == Kind.NO_DECISIONS).map(Trouble::group).toList();
    long ranges =
        stopped.stream()
            .filter(group -> group != Groups.DIRECTORY && !hasSurfacedSince(askedAt, group))
            .count();
    if (health.directoryLeader() != null) {
      // A split that only stopped nodes have applied leaves its children's keys to the parent.
      long all = truth.groups().stream().filter(each -> each.id() != Groups.DIRECTORY).count();
      long unlisted = Math.max(0, all - health.ranges());
      ranges -= Math.min(unlisted, stopped.stream().filter(this::isOnNoRunningNode).count());
    }
    long down = old.stream().filter(each -> each.kind() == Kind.NODE_DOWN).count();
    String wrong = null;
    if (!old.isEmpty() && health.state().equals("healthy")) {
      wrong = "healthy";
    } else if (!health.partial() && health.unavailableRanges() < ranges) {
      wrong = "too few unavailable ranges";
    } else if (!health.partial() && health.nodes() - health.nodesUp() < down) {
      wrong = "too few nodes down";
    }
    if (wrong != null) {
      throw violation("%s says %s in %s, amid %s".formatted(asked.name(), wrong, health, old));
    }
  }

  /** A running node made it while status was under way, whose reports still name its parent. */
  private boolean hasSurfacedSince(long askedAt, long group) {
    Long last = lastOnNoRunningNode.get(group);
    return last != null && last + LOOK_EVERY > askedAt && !isOnNoRunningNode(group);
  }

  private boolean isOnNoRunningNode(long group) {
    return truth.replicasOf(group).stream().allMatch(replica -> replica.view().bounds() == null);
  }

  private Violation violation(String evidence) {
    return new Violation("status", evidence + cluster.describe());
  }
}
