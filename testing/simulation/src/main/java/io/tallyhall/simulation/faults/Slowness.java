package io.tallyhall.simulation.faults;

import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.Thief;
import io.tallyhall.simulation.world.World;
import java.util.function.BooleanSupplier;

/** Makes a machine slow without stopping it. Each call returns what ends the fault. */
final class Slowness {
  private static final long LEAST = 100 * MILLI;
  private static final long RUNS_FOR = 30 * MILLI;

  private final World world;
  private final SimulatedCluster cluster;
  private final SeededRandom random;

  Slowness(World world, SimulatedCluster cluster) {
    this.world = world;
    this.cluster = cluster;
    this.random = world.newRandom();
  }

  Runnable delay(Machine machine) {
    long roundTrip = random.between(LEAST, 3 * SECOND);
    long out = roundTrip * random.pickInt(0, 1, 1, 2) / 2;
    world.trace(
        () ->
            "%s is delayed %d ms out and %d ms in"
                .formatted(machine.name(), out / MILLI, (roundTrip - out) / MILLI));
    Runnable gapsEnd = cluster.noteGaps(machine, out);
    Runnable delayEnds = cluster.network().delay(machine, out, roundTrip - out);
    return () -> {
      delayEnds.run();
      gapsEnd.run();
    };
  }

  Runnable starve(Machine machine) {
    long pause = random.between(LEAST, 2 * SECOND);
    world.trace(() -> machine.name() + " runs after every " + pause / MILLI + " ms");
    boolean[] over = {false};
    starve(machine, pause, () -> over[0]);
    Runnable gapsEnd = cluster.noteGaps(machine, pause);
    return () -> {
      over[0] = true;
      gapsEnd.run();
    };
  }

  Runnable rob(Machine machine) {
    long percent = random.between(20, 70);
    long piece = random.scaleBetween(2 * MILLI, 40 * MILLI);
    world.trace(() -> machine.name() + " is robbed of " + percent + "%");
    return new Thief(world, machine, percent / 100.0, piece)::leave;
  }

  private void starve(Machine machine, long pause, BooleanSupplier over) {
    if (!over.getAsBoolean()) {
      world.after(pause, machine.pause());
      world.after(pause + RUNS_FOR, () -> starve(machine, pause, over));
    }
  }
}
