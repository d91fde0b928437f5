package io.tallyhall.simulation;

import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.simulation.faults.Nemesis;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.Violation;
import io.tallyhall.simulation.world.World;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Runs a world until its cluster has taken a step, and fails if that takes too long. */
final class ProgressWatch {
  /** A healed cluster gets this long for a step before an operator looks, and four times in all. */
  private static final long RECOVERY_STEP = 15 * SECOND;

  private static final int MAX_WAITS = 4;

  private final World world;
  private final SimulatedCluster cluster;
  private final Nemesis nemesis;
  private final Supplier<String> waitingCalls;

  ProgressWatch(
      World world, SimulatedCluster cluster, Nemesis nemesis, Supplier<String> waitingCalls) {
    this.world = world;
    this.cluster = cluster;
    this.nemesis = nemesis;
    this.waitingCalls = waitingCalls;
  }

  void demand(String step, BooleanSupplier done) {
    for (int waits = 1; !world.runUntil(done, RECOVERY_STEP); waits++) {
      if (waits == MAX_WAITS) {
        throw stuckAt(step);
      }
      nemesis.callOperator();
    }
    nemesis.dismissOperator();
  }

  /** Over a slow link snapshots queue up, so the time allowed is for each step towards 0. */
  void demandUnaided(String step, LongSupplier left) {
    for (long now = left.getAsLong(); now > 0; now = left.getAsLong()) {
      long before = now;
      if (!world.runUntil(() -> left.getAsLong() < before, MAX_WAITS * RECOVERY_STEP)) {
        throw stuckAt(step);
      }
    }
  }

  /** A command does its own waiting, so it gets as many runs as a step gets waits. */
  void demandCommand(BooleanSupplier finishes, Supplier<String> failure, boolean aided) {
    for (int runs = 1; !finishes.getAsBoolean(); runs++) {
      if (runs == MAX_WAITS) {
        throw stuckAt(failure.get());
      }
      world.runFor(SECOND);
      if (aided) {
        nemesis.callOperator();
      }
    }
    nemesis.dismissOperator();
  }

  private Violation stuckAt(String step) {
    return new Violation("progress", "stuck at " + step + waitingCalls.get() + cluster.describe());
  }
}
