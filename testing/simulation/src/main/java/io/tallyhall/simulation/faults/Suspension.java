package io.tallyhall.simulation.faults;

import static io.tallyhall.simulation.world.World.MICRO;
import static io.tallyhall.simulation.world.World.MILLI;
import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;

/**
 * A machine stops with both of its clocks. A leader that is replaced meanwhile does no harm, so
 * often another node is cut off until after it wakes. Sometimes it dies with what it first stamps.
 */
final class Suspension {
  private final World world;
  private final SimulatedCluster cluster;
  private final SeededRandom random;

  Suspension(World world, SimulatedCluster cluster) {
    this.world = world;
    this.cluster = cluster;
    this.random = world.newRandom();
  }

  /** Returns what wakes the machine. */
  Runnable of(Machine sleeper, Machine other) {
    Runnable wake = sleeper.suspend();
    Runnable endLoss = random.chance(0.6) ? cluster.isolate(sleeper) : () -> {};
    Runnable reconnect = random.chance(0.6) ? cluster.isolate(other) : () -> {};
    return () -> {
      wake.run();
      world.after(random.chance(0.7) ? 0 : random.scaleBetween(MILLI, SECOND), endLoss);
      world.after(random.between(0, SECOND), reconnect);
      world.after(random.scaleBetween(MILLI, 3 * SECOND), () -> sleeper.setClockJump(0));
      if (random.chance(0.2)) {
        world.after(random.scaleBetween(100 * MICRO, 100 * MILLI), () -> restart(sleeper));
      }
    };
  }

  private static void restart(Machine machine) {
    if (machine.process() != null) {
      machine.kill();
      machine.start();
    }
  }
}
