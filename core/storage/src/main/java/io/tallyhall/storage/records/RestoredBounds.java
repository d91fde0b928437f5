package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.util.ArrayList;
import java.util.List;

/**
 * Where a store has all the records of its cluster's restore. Those reach each node directly and
 * are in no log, so only this says whether they came. It is saved with the files that have them.
 *
 * @param stretches share no position
 */
record RestoredBounds(List<Bounds> stretches) {
  static final RestoredBounds NONE = new RestoredBounds(List.of());

  RestoredBounds with(Bounds loaded) {
    List<Bounds> apart = new ArrayList<>();
    Position first = loaded.first();
    Position last = loaded.last();
    for (Bounds other : without(loaded).stretches) {
      if (adjoin(other, loaded)) {
        first = other.first();
      } else if (adjoin(loaded, other)) {
        last = other.last();
      } else {
        apart.add(other);
      }
    }
    apart.add(new Bounds(first, last));
    return new RestoredBounds(apart);
  }

  RestoredBounds without(Bounds gone) {
    return new RestoredBounds(stretches.stream().flatMap(it -> it.without(gone).stream()).toList());
  }

  List<Bounds> gapsIn(Bounds bounds) {
    RestoredBounds gaps = new RestoredBounds(List.of(bounds));
    for (Bounds stretch : stretches) {
      gaps = gaps.without(stretch);
    }
    return gaps.stretches;
  }

  private static boolean adjoin(Bounds lower, Bounds upper) {
    return !lower.last().equals(Position.MAX) && lower.last().next().equals(upper.first());
  }
}
