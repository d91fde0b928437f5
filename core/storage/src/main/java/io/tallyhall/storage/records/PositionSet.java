package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Some positions.
 *
 * @param stretches in order, with a gap between each two
 */
public record PositionSet(List<Bounds> stretches) {
  public static final PositionSet NONE = new PositionSet(List.of());

  /** The bounds may overlap, and come in any order. */
  public static PositionSet of(Collection<Bounds> all) {
    List<Bounds> joined = new ArrayList<>();
    for (Bounds next : all.stream().sorted(Comparator.comparing(Bounds::first)).toList()) {
      if (joined.isEmpty() || !reaches(joined.getLast(), next.first())) {
        joined.add(next);
      } else if (!joined.getLast().covers(next)) {
        joined.add(new Bounds(joined.removeLast().first(), next.last()));
      }
    }
    return new PositionSet(joined);
  }

  public PositionSet complement() {
    List<Bounds> gaps = new ArrayList<>(List.of(Bounds.ALL));
    stretches.forEach(stretch -> gaps.addAll(gaps.removeLast().without(stretch)));
    return new PositionSet(gaps);
  }

  public PositionSet with(Collection<Bounds> more) {
    return of(Stream.concat(stretches.stream(), more.stream()).toList());
  }

  PositionSet without(Bounds gone) {
    return new PositionSet(stretches.stream().flatMap(it -> it.without(gone).stream()).toList());
  }

  List<Bounds> within(Bounds bounds) {
    List<Bounds> parts = new ArrayList<>();
    Bounds start = new Bounds(bounds.first(), bounds.first());
    int found = Collections.binarySearch(stretches, start, Comparator.comparing(Bounds::last));
    for (int i = found < 0 ? -found - 1 : found;
        i < stretches.size() && stretches.get(i).overlaps(bounds);
        i++) {
      parts.add(stretches.get(i).intersect(bounds));
    }
    return parts;
  }

  public List<Bounds> gapsIn(Bounds bounds) {
    return complement().within(bounds);
  }

  private static boolean reaches(Bounds lower, Position position) {
    return lower.contains(position) || lower.last().next().equals(position);
  }
}
