package io.tallyhall.simulation.faults;

import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A clone of a machine starts at its original's address, while that runs on. First every node
 * reaches the clone. Then a partition comes, on one side of which the address leads to the
 * original.
 */
final class Twins {
  private final World world;
  private final SimulatedCluster cluster;
  private final SeededRandom random;
  private final LongConsumer runUnderLoad;

  Twins(World world, SimulatedCluster cluster, SeededRandom random, LongConsumer runUnderLoad) {
    this.world = world;
    this.cluster = cluster;
    this.random = random;
    this.runUnderLoad = runUnderLoad;
  }

  void cloneAndDivide(Machine original) {
    world.reached("a clone started at its original's address");
    List<Machine> others =
        cluster.machinesInService().stream().filter(other -> !other.equals(original)).toList();
    Machine clone = cluster.cloneOf(original);
    Runnable reconnect = cluster.isolate(original);
    others.forEach(other -> cluster.leadTo(clone, other));
    if (random.chance(0.3)) {
      // Its boot note still fits its own folder.
      original.kill();
    }
    clone.start();
    runUnderLoad.accept(random.between(SECOND / 10, 4 * SECOND));
    world.reached(clone.isReady() ? "a clone took over" : "a clone was still starting");

    List<Machine> near = random.some(others, 0.5);
    List<Runnable> heal = new ArrayList<>();
    for (Machine one : near) {
      cluster.leadTo(original, one);
      if (random.chance(0.3)) {
        one.kill();
        one.start();
      }
    }
    for (Machine far : others) {
      boolean isNear = near.contains(far);
      for (Machine cutFrom : isNear ? List.of(clone) : withOriginal(near, original)) {
        heal.add(cluster.network().cut(far, cutFrom));
        heal.add(cluster.network().cut(cutFrom, far));
      }
    }
    reconnect.run();
    original.start();
    runUnderLoad.accept(random.between(2 * SECOND, 5 * SECOND));

    clone.kill();
    clone.dismiss();
    others.forEach(other -> cluster.leadTo(original, other));
    heal.forEach(Runnable::run);
    runUnderLoad.accept(3 * SECOND);
  }

  private static List<Machine> withOriginal(List<Machine> near, Machine original) {
    List<Machine> side = new ArrayList<>(near);
    side.add(original);
    return side;
  }
}
