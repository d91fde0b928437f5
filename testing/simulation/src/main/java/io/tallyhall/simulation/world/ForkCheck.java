package io.tallyhall.simulation.world;

import io.tallyhall.replication.ReplicaView;
import io.tallyhall.simulation.history.Violation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Notices a group that has forked, even if no request reaches it. */
final class ForkCheck {
  private record Stage(long group, long number) {}

  private final Map<Stage, String> leaderOfTerm = new HashMap<>();
  private final Map<Stage, List<Long>> votersOfGeneration = new HashMap<>();

  void check(Machine machine, ReplicaView view) {
    if (view.serving()) {
      demandSame(leaderOfTerm, new Stage(view.group(), view.term()), machine.name(), "term");
    }
    if (view.bounds() != null) {
      Stage generation = new Stage(view.group(), view.generation());
      demandSame(votersOfGeneration, generation, view.voters(), "generation");
    }
  }

  private static <T> void demandSame(Map<Stage, T> seen, Stage stage, T value, String unit) {
    T first = seen.putIfAbsent(stage, value);
    if (first != null && !first.equals(value)) {
      throw new Violation(
          "agreement",
          "group %d has both %s and %s in %s %d"
              .formatted(stage.group(), first, value, unit, stage.number()));
    }
  }
}
