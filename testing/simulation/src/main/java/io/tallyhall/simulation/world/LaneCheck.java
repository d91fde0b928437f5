package io.tallyhall.simulation.world;

import static java.util.Objects.requireNonNull;

import io.tallyhall.replication.ReplicaView;
import java.util.List;

/** Notices a group of which one machine has two votes. */
final class LaneCheck {
  private LaneCheck() {}

  /** Two lanes share a vote while one replaces the other, which makes the voters an even number. */
  static void check(World world, List<Machine> machines, ReplicaView view) {
    int voters = view.voters().size();
    for (Machine machine : machines) {
      if (machine.isAmong(view.voters())) {
        long votes =
            requireNonNull(machine.process()).ids().stream()
                .filter(view.voters()::contains)
                .count();
        if (votes > (voters % 2 == 0 ? 2 : 1)) {
          throw new Violation("placement", machine.name() + " has " + votes + " votes in " + view);
        } else if (votes == 2) {
          world.reached("a replica changed lanes");
        }
      }
    }
  }
}
