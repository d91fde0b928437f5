package io.tallyhall.routing;

import io.tallyhall.api.Position;
import io.tallyhall.api.Route;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Routes that may overlap. Each position maps to the newest route that covers it, so an old one
 * lives on in whatever part no newer one has claimed.
 */
final class RouteMap {
  private static final Comparator<Route> OLDEST_FIRST =
      Comparator.comparingLong(Route::generation)
          .thenComparingLong(Route::term)
          .thenComparing(route -> route.leader() != null);

  private record Piece(Position first, Position last, Route route) {}

  private final TreeMap<Position, Piece> pieces = new TreeMap<>();

  @Nullable Route get(Position position) {
    Piece piece = pieceAt(position);
    return piece == null ? null : piece.route();
  }

  /** Claims every position in the route's bounds that no newer one holds. It wins ties. */
  void put(Route route) {
    Position first = route.bounds().first();
    Position last = route.bounds().last();
    Piece known = pieceAt(first);
    // Every refusal in a storm repeats the same route.
    if (known != null && known.last().compareTo(last) >= 0 && known.route().equals(route)) {
      return;
    }
    List<Piece> replaced = carve(first, last);
    add(new Piece(first, last, route));
    for (Piece piece : replaced) {
      if (OLDEST_FIRST.compare(piece.route(), route) > 0) {
        carve(piece.first(), piece.last());
        add(piece);
      }
    }
  }

  private @Nullable Piece pieceAt(Position position) {
    Map.Entry<Position, Piece> floor = pieces.floorEntry(position);
    return floor != null && position.compareTo(floor.getValue().last()) <= 0
        ? floor.getValue()
        : null;
  }

  /** Empties an interval, and returns what was there, cut to it. */
  private List<Piece> carve(Position from, Position to) {
    Piece atStart = pieceAt(from);
    List<Piece> removed = new ArrayList<>();
    for (Piece piece :
        List.copyOf(
            pieces.subMap(atStart == null ? from : atStart.first(), true, to, true).values())) {
      pieces.remove(piece.first());
      Position first = piece.first();
      Position last = piece.last();
      if (first.compareTo(from) < 0) {
        add(new Piece(first, from.previous(), piece.route()));
        first = from;
      }
      if (last.compareTo(to) > 0) {
        add(new Piece(to.next(), last, piece.route()));
        last = to;
      }
      removed.add(new Piece(first, last, piece.route()));
    }
    return removed;
  }

  private void add(Piece piece) {
    pieces.put(piece.first(), piece);
  }
}
