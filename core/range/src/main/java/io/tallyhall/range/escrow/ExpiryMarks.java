package io.tallyhall.range.escrow;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.util.Map;
import java.util.TreeMap;

/** The best {@link ExpiryMark} that home has for each part of a workspace. */
final class ExpiryMarks {
  private final TreeMap<Position, ExpiryMark> byFirst = new TreeMap<>();

  /** False if it says nothing new. */
  boolean note(Position first, ExpiryMark mark) {
    ExpiryMark known = byFirst.get(first);
    if (known != null && known.beforeMs() >= mark.beforeMs()) {
      return false;
    } else if (known != null && known.last().compareTo(mark.last()) > 0) {
      // It still speaks for what a split has cut off.
      byFirst.putIfAbsent(mark.last().next(), known);
    }
    byFirst.put(first, mark);
    return true;
  }

  /** Every hold within those bounds that expires sooner has ended. 0 unless marks cover them. */
  long endedBeforeMs(Bounds bounds) {
    long beforeMs = Long.MAX_VALUE;
    for (Position at = bounds.first(); at != null && bounds.contains(at); ) {
      Map.Entry<Position, ExpiryMark> nearest = byFirst.floorEntry(at);
      if (nearest == null || nearest.getValue().last().compareTo(at) < 0) {
        return 0;
      }
      beforeMs = Math.min(beforeMs, nearest.getValue().beforeMs());
      at = CensusRound.successor(new Bounds(at, nearest.getValue().last()));
    }
    return beforeMs;
  }
}
