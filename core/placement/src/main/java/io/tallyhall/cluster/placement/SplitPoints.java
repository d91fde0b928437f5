package io.tallyhall.cluster.placement;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.replication.Groups;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Where to split. A range holds either whole workspaces or a slice of one, never both. */
public final class SplitPoints {
  private SplitPoints() {}

  /** The starts of {@code ways} slices of equal key width, then of the next workspace, if any. */
  public static List<Position> spread(Position home, int ways) {
    List<Position> points = new ArrayList<>(List.of(home));
    points.addAll(evenly(Bounds.ofWorkspace(home), ways));
    if (home.workspace() != Position.MAX.workspace()) {
      points.add(home.lastOfWorkspace().next());
    }
    return points;
  }

  /** Those points, and the edges of each workspace that one of them lies within. */
  public static List<Position> withEdges(Collection<Position> points) {
    List<Position> all = new ArrayList<>(points);
    points.stream()
        .filter(point -> !point.equals(point.firstOfWorkspace()))
        .map(Position::firstOfWorkspace)
        .distinct()
        .forEach(home -> all.addAll(spread(home, 1)));
    return all;
  }

  /** The points that cut a slice of one workspace into equal parts, and divide no subject. */
  static List<Position> evenly(Bounds slice, int ways) {
    long span = slice.last().keyHigh() - slice.first().keyHigh();
    long step = Long.divideUnsigned(span, ways) + 1;
    if (Long.compareUnsigned(span, (long) ways * ways) < 0) {
      return List.of();
    }
    return IntStream.range(1, ways)
        .mapToObj(
            i ->
                new Position(slice.first().workspace(), slice.first().keyHigh() + i * step, 0)
                    .firstOfSubject())
        .toList();
  }

  /** The points that divide a slice within that width of its end, in order, or else the last. */
  static List<Position> lastWithin(Bounds slice, Collection<Position> points, double width) {
    List<Position> last = new ArrayList<>();
    for (Position point : points.stream().sorted(Comparator.reverseOrder()).toList()) {
      if (divides(slice, point)
          && (last.isEmpty() || new Bounds(point, slice.last()).width() <= width + Crew.ROUNDING)) {
        last.add(point);
      }
    }
    return last.reversed();
  }

  /** Those that would really divide the range, in order, and no more than fit in one entry. */
  public static List<Position> inside(Bounds range, Collection<Position> points) {
    return points.stream()
        .filter(point -> divides(range, point))
        .distinct()
        .sorted()
        .limit(Groups.MAX_SPLIT_CHILDREN)
        .toList();
  }

  private static boolean divides(Bounds range, Position point) {
    return range.contains(point) && !point.equals(range.first());
  }
}
