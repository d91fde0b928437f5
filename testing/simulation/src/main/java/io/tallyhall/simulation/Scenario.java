package io.tallyhall.simulation;

import static io.tallyhall.simulation.world.World.MICRO;

import io.tallyhall.simulation.faults.Fault;
import io.tallyhall.simulation.world.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The size and faults of one run. Each seed draws only a subset of the faults, since the severe
 * ones would otherwise hide the effects of the mild ones.
 *
 * @param rounds each is load with faults, healing and an audit; hours pass between them
 */
record Scenario(int nodes, int replicas, long latencyNanos, int rounds, List<Fault> faults) {
  /** Whether its faults can take a minority's votes for good, so that no other node may go too. */
  boolean usesUpTheMinority() {
    return faults.contains(Fault.EMPTY_DISK)
        || faults.contains(Fault.MIXED_FILES)
        || faults.contains(Fault.VANISHING_FILES)
        || faults.contains(Fault.MACHINE_LOST)
        || (replicas > 3 && faults.stream().anyMatch(Fault::losesData));
  }

  static Scenario draw(SeededRandom random, Set<Fault> allowed) {
    List<Fault> faults =
        new ArrayList<>(
            random.some(List.of(Fault.values()), random.pickInt(10, 25, 50, 100) / 100.0));
    if (random.chance(0.7) && !faults.contains(Fault.SPLIT)) {
      faults.add(Fault.SPLIT);
    }
    faults.retainAll(allowed);
    return ofSomeSize(random, faults);
  }

  /** For the cluster that this one is restored into. */
  Scenario ofAnotherSize(SeededRandom random) {
    Scenario other = ofSomeSize(random, faults);
    return other.nodes == nodes ? ofAnotherSize(random) : other;
  }

  private static Scenario ofSomeSize(SeededRandom random, List<Fault> wanted) {
    List<Fault> faults = new ArrayList<>(wanted);
    int replicas = random.chance(0.2) ? 5 : 3;
    int nodes = random.chance(0.04) ? 1 : replicas + random.pickInt(0, 1, 1, 2);
    if (nodes == 1) {
      // A single node has no peers to correct its clock or rebuild its disk.
      faults.removeIf(fault -> fault.losesData() || fault.spoilsOneClock());
    }
    return new Scenario(
        nodes,
        replicas,
        random.scaleBetween(50 * MICRO, 3_000 * MICRO),
        random.pickInt(1, 1, 2, 3),
        faults);
  }
}
