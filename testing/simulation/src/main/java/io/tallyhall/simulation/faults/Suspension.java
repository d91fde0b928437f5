package io.tallyhall.simulation.faults;

import static io.tallyhall.simulation.world.World.MICRO;
import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.SimulatedProcess;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Machines stop with both of their clocks. A leader that is replaced meanwhile does no harm, so
 * often others are cut off until after they wake. Sometimes one dies with what it first stamps.
 */
final class Suspension {
  private final World world;
  private final SimulatedCluster cluster;
  private final SeededRandom random;
  private final Runnable move;

  /** Chosen once, so that suspensions that overlap never add up to a majority. */
  private final List<Machine> minority = new ArrayList<>();

  Suspension(World world, SimulatedCluster cluster, Machine wrongClock, Runnable move) {
    this.move = move;
    this.world = world;
    this.cluster = cluster;
    this.random = world.newRandom();
    List<Machine> others = new ArrayList<>(cluster.machines());
    minority.add(wrongClock);
    while (others.remove(minority.getLast())
        && !others.isEmpty()
        && minority.size() < cluster.replicas() / 2) {
      minority.add(random.pick(others));
    }
  }

  /** Returns what wakes the machine. */
  Runnable ofOne(Machine other) {
    return of(minority.subList(0, 1), List.of(other));
  }

  /** Only one machine sleeps while some range is so short of voters that more are no minority. */
  Runnable ofAMinority(Machine other) {
    if (minority.size() == 1 || !isAMinorityEverywhere()) {
      return ofOne(other);
    }
    world.reached("several machines suspended together");
    List<Machine> awake = new ArrayList<>(cluster.machinesInService());
    awake.removeAll(minority);
    return of(minority, awake);
  }

  private boolean isAMinorityEverywhere() {
    List<Long> ids =
        minority.stream()
            .map(Machine::process)
            .filter(Objects::nonNull)
            .map(SimulatedProcess::id)
            .toList();
    return ids.size() == minority.size()
        && cluster.machines().stream()
            .flatMap(machine -> machine.replicas().stream())
            .allMatch(
                view ->
                    view.voters().isEmpty()
                        || 2 * view.voters().stream().filter(ids::contains).count()
                            < view.voters().size());
  }

  private Runnable of(List<Machine> sleepers, List<Machine> others) {
    List<Runnable> wakes = sleepers.stream().map(Machine::suspend).toList();
    Runnable endLoss = isolateSometimes(sleepers);
    Runnable reconnect = isolateSometimes(others);
    return () -> {
      wakes.forEach(Runnable::run);
      world.after(random.chance(0.7) ? 0 : random.scaleBetween(MILLI, SECOND), endLoss);
      world.after(random.between(0, SECOND), reconnect);
      sleepers.forEach(this::recover);
      // A move may put a replica on a machine that has just woken.
      world.after(random.scaleBetween(MILLI, SECOND), move);
    };
  }

  private Runnable isolateSometimes(List<Machine> machines) {
    List<Runnable> repairs =
        random.chance(0.6) ? machines.stream().map(cluster::isolate).toList() : List.of();
    return () -> repairs.forEach(Runnable::run);
  }

  private void recover(Machine sleeper) {
    world.after(random.scaleBetween(MILLI, 3 * SECOND), () -> sleeper.setClockJump(0));
    if (random.chance(0.2)) {
      world.after(random.scaleBetween(100 * MICRO, 100 * MILLI), () -> restart(sleeper));
    }
  }

  private static void restart(Machine machine) {
    if (machine.process() != null) {
      machine.kill();
      machine.start();
    }
  }
}
