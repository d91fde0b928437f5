package io.tallyhall.range.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** The events that a receiver must hear of. Each has an id of its own, so it counts them by id. */
public final class DueAlerts {
  /**
   * Events that a receiver can tell apart only by their ids.
   *
   * @param owner a limit or a subject
   */
  public record Kind(String type, String owner, long endMs, int percent) {
    @Override
    public String toString() {
      return "%s%s of %s until %s"
          .formatted(type, percent > 0 ? " " + percent : "", owner, Step.clock(endMs));
    }
  }

  private final Map<Kind, Integer> least = new HashMap<>();
  private final Map<Kind, Integer> most = new HashMap<>();

  void add(Kind kind) {
    allow(kind);
    demand(kind);
  }

  /** For one that has been allowed. */
  void demand(Kind kind) {
    least.merge(kind, 1, Integer::sum);
  }

  /** For one that the manual says can come. */
  void allow(Kind kind) {
    most.merge(kind, 1, Integer::sum);
  }

  /** The first is due, and the later ones can come. */
  void addOnce(Kind kind) {
    least.putIfAbsent(kind, 1);
    allow(kind);
  }

  public List<String> differencesFrom(Map<Kind, Integer> ids) {
    Set<Kind> kinds = new HashSet<>(ids.keySet());
    kinds.addAll(most.keySet());
    Set<String> differences = new TreeSet<>();
    for (Kind kind : kinds) {
      int got = ids.getOrDefault(kind, 0);
      int wanted = Math.clamp(got, least.getOrDefault(kind, 0), most.getOrDefault(kind, 0));
      if (got != wanted) {
        differences.add("%s has %d ids, not %d".formatted(kind, got, wanted));
      }
    }
    return new ArrayList<>(differences);
  }
}
