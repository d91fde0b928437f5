package io.tallyhall.routing;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.Route;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Descriptors of intervals that may overlap. Each position maps to the newest descriptor that
 * covers it, so an old one lives on in whatever part no newer one has claimed.
 */
public final class RangeMap<V> {
  private record Piece<V>(Position first, Position last, V value) {}

  private final Function<V, Bounds> boundsOf;
  private final Comparator<V> oldestFirst;
  private final TreeMap<Position, Piece<V>> pieces = new TreeMap<>();

  public RangeMap(Function<V, Bounds> boundsOf, Comparator<V> oldestFirst) {
    this.boundsOf = boundsOf;
    this.oldestFirst = oldestFirst;
  }

  /** Routes by generation, then term, then whether they name a leader. */
  public static RangeMap<Route> ofRoutes() {
    return new RangeMap<>(
        Route::bounds,
        Comparator.comparingLong(Route::generation)
            .thenComparingLong(Route::term)
            .thenComparing(route -> route.leader() != null));
  }

  public @Nullable V get(Position position) {
    Piece<V> piece = pieceAt(position);
    return piece == null ? null : piece.value();
  }

  /**
   * Claims every position in the descriptor's bounds that no newer one holds. It wins ties.
   *
   * @return whether any position now maps to something else
   */
  public boolean put(V value) {
    Bounds bounds = boundsOf.apply(value);
    Piece<V> known = pieceAt(bounds.first());
    if (known != null
        && known.last().compareTo(bounds.last()) >= 0
        && (known.value().equals(value) || oldestFirst.compare(known.value(), value) > 0)) {
      return false;
    }
    boolean changed = false;
    Position unclaimed = bounds.first();
    List<Piece<V>> newer = new ArrayList<>();
    for (Piece<V> piece : carve(bounds)) {
      if (oldestFirst.compare(piece.value(), value) > 0) {
        newer.add(piece);
      } else {
        changed |= !piece.value().equals(value);
      }
      changed |= !piece.first().equals(unclaimed);
      unclaimed = piece.last().next();
    }
    add(new Piece<>(bounds.first(), bounds.last(), value));
    for (Piece<V> piece : newer) {
      carve(new Bounds(piece.first(), piece.last()));
      add(piece);
    }
    return changed || known == null || !unclaimed.equals(bounds.last().next());
  }

  /** Forgets these positions. */
  public void remove(Bounds bounds) {
    carve(bounds);
  }

  /** Up to {@code max} descriptors that hold {@code position} or later ones, in order. */
  public List<V> from(Position position, int max) {
    return collect(new Bounds(position, Position.MAX), max);
  }

  /** The descriptors that hold some of these positions, in order, each once. */
  public List<V> overlapping(Bounds bounds) {
    return collect(bounds, Integer.MAX_VALUE);
  }

  public List<V> values() {
    return overlapping(Bounds.ALL);
  }

  private List<V> collect(Bounds bounds, int max) {
    Set<V> found = new LinkedHashSet<>();
    for (Piece<V> piece : touching(bounds)) {
      if (found.size() == max) {
        break;
      }
      found.add(piece.value());
    }
    return new ArrayList<>(found);
  }

  private @Nullable Piece<V> pieceAt(Position position) {
    Map.Entry<Position, Piece<V>> floor = pieces.floorEntry(position);
    return floor != null && position.compareTo(floor.getValue().last()) <= 0
        ? floor.getValue()
        : null;
  }

  private Collection<Piece<V>> touching(Bounds bounds) {
    Piece<V> first = pieceAt(bounds.first());
    return pieces
        .subMap(first == null ? bounds.first() : first.first(), true, bounds.last(), true)
        .values();
  }

  /** Empties the bounds, and returns what was there, cut to them. */
  private List<Piece<V>> carve(Bounds bounds) {
    List<Piece<V>> removed = new ArrayList<>();
    for (Piece<V> piece : List.copyOf(touching(bounds))) {
      pieces.remove(piece.first());
      Position first = piece.first();
      Position last = piece.last();
      if (first.compareTo(bounds.first()) < 0) {
        add(new Piece<>(first, bounds.first().previous(), piece.value()));
        first = bounds.first();
      }
      if (last.compareTo(bounds.last()) > 0) {
        add(new Piece<>(bounds.last().next(), last, piece.value()));
        last = bounds.last();
      }
      removed.add(new Piece<>(first, last, piece.value()));
    }
    return removed;
  }

  private void add(Piece<V> piece) {
    pieces.put(piece.first(), piece);
  }
}
