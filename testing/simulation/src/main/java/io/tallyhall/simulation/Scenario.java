package io.tallyhall.simulation;

import static io.tallyhall.simulation.world.World.MICRO;

import io.tallyhall.simulation.faults.Fault;
import io.tallyhall.simulation.world.SeededRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The shape of one run. Drawing a subset of the faults for each seed finds more than mixing all of
 * them every time, where the harsh ones would crowd out the subtle.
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

  static Scenario draw(SeededRandom dice, Set<Fault> allowed) {
    int replicas = dice.chance(0.2) ? 5 : 3;
    List<Fault> faults =
        new ArrayList<>(dice.some(List.of(Fault.values()), dice.pickInt(10, 25, 50, 100) / 100.0));
    if (dice.chance(0.7) && !faults.contains(Fault.SPLIT)) {
      faults.add(Fault.SPLIT);
    }
    faults.retainAll(allowed);
    int nodes = dice.chance(0.04) ? 1 : replicas + dice.pickInt(0, 1, 1, 2);
    if (nodes == 1) {
      // A lone node has nobody to outvote its clock or to rebuild its disk from.
      faults.removeIf(
          fault -> fault.losesData() || fault == Fault.CLOCK_JUMP || fault == Fault.SLEEP);
    }
    return new Scenario(
        nodes,
        replicas,
        dice.scaleBetween(50 * MICRO, 3_000 * MICRO),
        dice.pickInt(1, 1, 2, 3),
        faults);
  }
}
