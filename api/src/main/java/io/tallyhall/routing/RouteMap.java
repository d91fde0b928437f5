package io.tallyhall.routing;

import io.tallyhall.api.Position;
import io.tallyhall.api.Route;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Routes that may overlap. Each position maps to the newest route that covers it, so an old one
 * lives on in whatever part no newer one has claimed.
 *
 * <p>The whole keyspace is cut into pieces, each reaching to the start of the next. Every attempt
 * searches their starts, so those lie side by side in one array. Nothing here calls a record's
 * {@code equals}, which is very slow until it is compiled, and routes change too rarely for that.
 */
final class RouteMap {
  private static final int LONGS_PER_START = 3;

  private long[] starts = new long[LONGS_PER_START];
  private @Nullable Route[] routes = new Route[1];
  private int pieces = 1;

  @Nullable Route get(Position position) {
    return routes[pieceAt(position)];
  }

  /**
   * Claims every position in the route's bounds that no newer one holds. It wins ties.
   *
   * @return whether any position has another leader than before
   */
  @SuppressWarnings("ReferenceEquality")
  boolean put(Route route) {
    Position last = route.bounds().last();
    int from = cutAt(route.bounds().first());
    int to = last.compareTo(Position.MAX) == 0 ? pieces : cutAt(last.next());
    boolean changed = false;
    for (int piece = from; piece < to; piece++) {
      Route known = routes[piece];
      if (known == null || !isNewer(known, route)) {
        routes[piece] = route;
        changed |= known == null || !Objects.equals(known.leader(), route.leader());
      }
    }
    for (int piece = Math.min(to, pieces - 1); piece >= Math.max(from, 1); piece--) {
      if (routes[piece - 1] == routes[piece]) {
        moveTail(piece + 1, piece);
      }
    }
    return changed;
  }

  private static boolean isNewer(Route one, Route other) {
    if (one.generation() != other.generation()) {
      return one.generation() > other.generation();
    }
    return one.term() != other.term()
        ? one.term() > other.term()
        : one.leader() != null && other.leader() == null;
  }

  private int pieceAt(Position position) {
    int low = 0;
    int high = pieces - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      if (startOf(middle).compareTo(position) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private Position startOf(int piece) {
    int at = piece * LONGS_PER_START;
    return new Position(starts[at], starts[at + 1], starts[at + 2]);
  }

  /** Returns the piece that starts there. */
  private int cutAt(Position start) {
    int piece = pieceAt(start);
    if (startOf(piece).compareTo(start) == 0) {
      return piece;
    }
    moveTail(piece, piece + 1);
    int at = (piece + 1) * LONGS_PER_START;
    starts[at] = start.workspace();
    starts[at + 1] = start.keyHigh();
    starts[at + 2] = start.keyLow();
    return piece + 1;
  }

  /** Moves all pieces from one on, by one place. */
  private void moveTail(int from, int to) {
    int count = pieces - from;
    pieces = to + count;
    if (pieces > routes.length) {
      routes = Arrays.copyOf(routes, 2 * pieces);
      starts = Arrays.copyOf(starts, 2 * pieces * LONGS_PER_START);
    }
    System.arraycopy(routes, from, routes, to, count);
    System.arraycopy(
        starts, from * LONGS_PER_START, starts, to * LONGS_PER_START, count * LONGS_PER_START);
  }
}
