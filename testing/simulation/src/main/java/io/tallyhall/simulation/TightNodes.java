package io.tallyhall.simulation;

import static io.tallyhall.simulation.world.World.SECOND;

import io.tallyhall.simulation.load.RandomWorkload;
import io.tallyhall.simulation.world.Machine;
import io.tallyhall.simulation.world.SeededRandom;
import io.tallyhall.simulation.world.SimulatedCluster;
import io.tallyhall.simulation.world.SimulatedProcess;
import io.tallyhall.simulation.world.World;
import io.tallyhall.storage.StorageSettings;
import io.tallyhall.storage.records.RecordStore;
import java.util.List;

/**
 * Each node gets its own room, so that it is roomy, half full or nearly full. Some then fall behind
 * while their peers restart, and so are sent much that they have.
 */
final class TightNodes {
  private static final int KEYS_A_ROUND = 15;

  private final World world;
  private final SimulatedCluster cluster;
  private final SeededRandom random;

  TightNodes(World world, SimulatedCluster cluster) {
    this.world = world;
    this.cluster = cluster;
    this.random = world.newRandom();
  }

  /** On a healed cluster, whose nodes it leaves running and with all their room. */
  void run(RandomWorkload workload) {
    world.reached("nodes with little room");
    List<Machine> machines = cluster.machinesInService();
    machines.forEach(this::tighten);
    for (long left = random.between(1, 3); left > 0; left--) {
      world.runFor(2 * SECOND);
      Machine away = random.pick(machines);
      world.trace(() -> "FAULT " + away.name() + " falls behind");
      away.kill();
      workload.start(KEYS_A_ROUND, SECOND);
      world.runFor(random.between(SECOND, 3 * SECOND));
      workload.stop();
      for (Machine peer : random.some(machines, 0.8)) {
        peer.kill();
      }
      machines.forEach(Machine::start);
    }
    world.runFor(random.between(2 * SECOND, 8 * SECOND));
    for (Machine machine : machines) {
      machine.disk().setCapacity(Long.MAX_VALUE);
      if (machine.indexMemoryBytes() != Long.MAX_VALUE) {
        machine.restartWithIndexMemory(Long.MAX_VALUE);
      }
    }
  }

  private void tighten(Machine machine) {
    SimulatedProcess process = machine.process();
    int percent = random.pickInt(0, 30, 55, 60, 70, 90, 95);
    if (process == null || !machine.isReady() || percent == 0) {
      return;
    }
    RecordStore.Stats records =
        process.nodes().stream()
            .map(node -> node.stats().records())
            .reduce(RecordStore.Stats::plus)
            .orElseThrow();
    world.trace(() -> "FAULT " + machine.name() + " is " + percent + "% full");
    if (random.chance(0.6)) {
      machine.restartWithIndexMemory(Math.max(1_000, records.memoryBytes() * 100 / percent));
    } else {
      long free = records.diskBytes() * (100 - percent) / percent;
      // With a quarter of the reserve it is short already, and takes copies until it is full.
      long reserve = StorageSettings.TINY.reserveBytes() / random.pickInt(1, 4);
      machine.disk().setCapacity(machine.disk().usedBytes() + reserve + free);
    }
  }
}
