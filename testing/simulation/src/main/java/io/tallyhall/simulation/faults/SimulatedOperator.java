package io.tallyhall.simulation.faults;

import static io.tallyhall.simulation.world.World.MILLI;

import io.tallyhall.cluster.admin.AdminReply;
import io.tallyhall.cluster.admin.AdminRequest;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes admin calls, through any node, without waiting to see whether they succeed. */
final class SimulatedOperator {
  private static final int MAX_JOINS = 2;

  private final World world;
  private final SimulatedCluster cluster;
  private final SeededRandom random;
  private final List<String> workspaces;
  private final Set<Machine> drained = new LinkedHashSet<>();
  private @Nullable Machine retiring;
  private int joins;

  SimulatedOperator(World world, SimulatedCluster cluster, List<String> workspaces) {
    this.world = world;
    this.cluster = cluster;
    this.random = world.newRandom();
    this.workspaces = workspaces;
  }

  void split() {
    split(random.pick(workspaces), random.pickInt(2, 2, 3, 4, 8), stallMs());
  }

  /** Most often it soon lets the ranges merge again. */
  void split(String workspace, int ways, long stallMs) {
    // The widest splits also ask for more servers than a range has replicas.
    ask(new AdminRequest.Split(workspace, ways, null, stallMs, ways == 8 ? 4 : null));
    if (random.chance(0.7)) {
      world.after(
          random.scaleBetween(50 * MILLI, 4_000 * MILLI),
          () -> ask(new AdminRequest.Split(workspace, 1, null, 0)));
    }
  }

  void move() {
    ask(
        new AdminRequest.ListRanges(random.pick(workspaces)),
        reply -> {
          if (reply instanceof AdminReply.Ranges listed && !listed.ranges().isEmpty()) {
            move(random.pick(listed.ranges()));
          }
        });
  }

  /** Asks for the machine to lead every range that it has a replica of. */
  void makeLeader(Machine machine) {
    ask(
        new AdminRequest.ListRanges(null),
        reply -> {
          if (reply instanceof AdminReply.Ranges listed) {
            for (AdminReply.RangeInfo range : listed.ranges()) {
              String from = range.leader();
              String to = machine.name();
              if (from != null && !from.equals(to) && range.replicas().contains(to)) {
                ask(new AdminRequest.Move(range.id(), from, to, 0, true));
              }
            }
          }
        });
  }

  void join() {
    if (!cluster.isSingle() && joins++ < MAX_JOINS) {
      cluster.addMachine().start();
    }
  }

  void drain(Machine machine, boolean undo) {
    if (!machine.equals(retiring)) {
      drained.add(machine);
      ask(new AdminRequest.Drain(machine.name(), undo));
    }
  }

  /** At most one machine in a run. */
  void retire(Machine machine) {
    if (retiring == null && !drained.contains(machine)) {
      retiring = machine;
      retireOnceDrained(machine);
    }
  }

  /** A retirement goes on after the faults are healed, until its machine is drained. */
  boolean isRetiring() {
    return retiring != null && !retiring.isRetired();
  }

  void inspect() {
    ask(
        random.pick(
            List.of(
                new AdminRequest.ReadStatus(),
                new AdminRequest.ListNodes(),
                new AdminRequest.ListRanges(null),
                new AdminRequest.PutSetting("note", "at " + world.epochMillis()))));
  }

  /** The first call to undo a drain may have been lost, or overtaken by the drain itself. */
  void undoDrains() {
    List.copyOf(drained).forEach(machine -> drain(machine, true));
  }

  /** Asks a machine to hand over one range that it leads. */
  void handOverFrom(Machine leader) {
    ask(
        new AdminRequest.ListRanges(null),
        reply -> {
          if (reply instanceof AdminReply.Ranges listed) {
            listed.ranges().stream()
                .filter(range -> leader.name().equals(range.leader()))
                .findFirst()
                .ifPresent(range -> handOver(leader, range));
          }
        });
  }

  void handOver(long range, Machine leader, Machine successor, Runnable answered) {
    var move = new AdminRequest.Move(range, leader.name(), successor.name(), 0, true);
    ask(leader, move, _ -> answered.run());
  }

  private void handOver(Machine leader, AdminReply.RangeInfo range) {
    List<String> successors = new ArrayList<>(range.replicas());
    // A replica that is changing lanes has its node listed twice.
    successors.removeIf(leader.name()::equals);
    if (!successors.isEmpty()) {
      ask(new AdminRequest.Move(range.id(), leader.name(), random.pick(successors), 0, true));
    }
  }

  private void retireOnceDrained(Machine machine) {
    if (machine.isRetired()) {
      ask(new AdminRequest.Remove(machine.name()));
      return;
    }
    ask(new AdminRequest.Drain(machine.name(), false));
    ask(
        new AdminRequest.ListNodes(),
        reply -> {
          if (reply instanceof AdminReply.Nodes listed
              && listed.nodes().stream()
                  .anyMatch(n -> n.name().equals(machine.name()) && n.state().equals("drained"))) {
            machine.retire();
          }
        });
    world.after(1_000 * MILLI, () -> retireOnceDrained(machine));
  }

  private void move(AdminReply.RangeInfo range) {
    boolean leaderOnly = random.chance(0.3);
    List<String> targets =
        cluster.machinesInService().stream()
            .map(Machine::name)
            .filter(name -> range.replicas().contains(name) == leaderOnly)
            .toList();
    if (targets.isEmpty() || range.replicas().isEmpty()) {
      return;
    }
    String from = random.pick(range.replicas());
    String to = random.pick(targets);
    if (!from.equals(to)) {
      ask(new AdminRequest.Move(range.id(), from, to, stallMs(), leaderOnly));
    }
  }

  private long stallMs() {
    return random.chance(0.1) ? random.between(1, 300) : 0;
  }

  private void ask(AdminRequest request) {
    ask(request, _ -> {});
  }

  private void ask(AdminRequest request, Consumer<AdminReply> then) {
    ask(random.pick(cluster.machinesInService()), request, then);
  }

  void ask(Machine machine, AdminRequest request, Consumer<AdminReply> then) {
    world.trace(() -> machine.name() + " is asked " + request);
    machine.input(
        node ->
            node.admin(
                request,
                reply -> {
                  world.trace(() -> machine.name() + " replies to " + request + " with " + reply);
                  String outcome = reply instanceof AdminReply.Failed ? " failed" : " done";
                  world.reached("admin " + request.getClass().getSimpleName() + outcome);
                  world.after(MILLI, () -> then.accept(reply));
                }));
  }
}
