package io.tallyhall.simulation.world;

import io.tallyhall.replication.ReplicaView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Notices a group that has forked, even if no request reaches it. */
final class ForkCheck {
  private record GroupEpoch(long group, long number) {}

  private final Map<GroupEpoch, String> leaderOfTerm = new HashMap<>();
  private final Map<GroupEpoch, List<Long>> votersOfGeneration = new HashMap<>();

  void check(String lane, ReplicaView view) {
    if (view.serving()) {
      demandSame(leaderOfTerm, new GroupEpoch(view.group(), view.term()), lane, "term");
    }
    if (view.bounds() != null) {
      GroupEpoch generation = new GroupEpoch(view.group(), view.generation());
      demandSame(votersOfGeneration, generation, view.voters(), "generation");
    }
  }

  private static <T> void demandSame(
      Map<GroupEpoch, T> seen, GroupEpoch epoch, T value, String unit) {
    T first = seen.putIfAbsent(epoch, value);
    if (first != null && !first.equals(value)) {
      throw new Violation(
          "agreement",
          "group %d has both %s and %s in %s %d"
              .formatted(epoch.group(), first, value, unit, epoch.number()));
    }
  }
}
