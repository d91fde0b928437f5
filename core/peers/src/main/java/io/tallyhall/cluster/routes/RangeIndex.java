package io.tallyhall.cluster.routes;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.replication.Groups;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The newest descriptor seen of each range, in key order. There may be gaps and overlaps. */
public final class RangeIndex {
  private final NavigableMap<Position, RangeDescriptor> byFirst = new TreeMap<>();
  private final Map<Long, RangeDescriptor> byGroup = new LinkedHashMap<>();

  public int size() {
    return byFirst.size();
  }

  public @Nullable RangeDescriptor get(long group) {
    return byGroup.get(group);
  }

  /** Whether a descriptor here shows that a merge has ended that range. */
  public boolean isAbsorbed(RangeDescriptor range) {
    RangeDescriptor owner = nearest(range.bounds().first());
    return owner != null && owner.supersedes(range);
  }

  /**
   * For a range that is not {@link #isAbsorbed}. The directory's descriptor is kept too, but owns
   * no position.
   *
   * @return those that it supersedes, which are removed
   */
  public List<RangeDescriptor> put(RangeDescriptor range) {
    byGroup.put(range.group(), range);
    if (range.group() == Groups.DIRECTORY) {
      return List.of();
    }
    List<RangeDescriptor> absorbed =
        new ArrayList<>(
            byFirst.subMap(range.bounds().first(), true, range.bounds().last(), true).values());
    absorbed.removeIf(other -> !range.supersedes(other));
    absorbed.forEach(other -> remove(other.group()));
    byFirst.put(range.bounds().first(), range);
    return absorbed;
  }

  public void remove(long group) {
    RangeDescriptor range = byGroup.remove(group);
    if (range != null && group != Groups.DIRECTORY) {
      byFirst.remove(range.bounds().first(), range);
    }
  }

  /** The last range that starts at or before the position: its owner, or else a relative. */
  public @Nullable RangeDescriptor nearest(Position position) {
    Map.Entry<Position, RangeDescriptor> entry = byFirst.floorEntry(position);
    return entry == null ? null : entry.getValue();
  }

  /** The ranges that start at or before the position, the nearest first. */
  Stream<RangeDescriptor> before(Position position) {
    return Stream.iterate(
            byFirst.floorEntry(position), Objects::nonNull, at -> byFirst.lowerEntry(at.getKey()))
        .map(Map.Entry::getValue);
  }

  public @Nullable RangeDescriptor owner(Position position) {
    RangeDescriptor range = nearest(position);
    return range != null && range.bounds().contains(position) ? range : null;
  }

  /** Whether every position has an owner. */
  public boolean isWhole() {
    RangeDescriptor range = owner(Position.MIN);
    while (range != null && !range.bounds().last().equals(Position.MAX)) {
      range = owner(range.bounds().last().next());
    }
    return range != null;
  }

  /** Up to {@code max} ranges that overlap the bounds. */
  public List<RangeDescriptor> within(Bounds bounds, int max) {
    RangeDescriptor owner = owner(bounds.first());
    Position from = owner == null ? bounds.first() : owner.bounds().first();
    List<RangeDescriptor> ranges = new ArrayList<>();
    Iterator<RangeDescriptor> rest =
        byFirst.subMap(from, true, bounds.last(), true).values().iterator();
    while (ranges.size() < max && rest.hasNext()) {
      ranges.add(rest.next());
    }
    return ranges;
  }

  /** With the directory's, in the order first seen. */
  public Collection<RangeDescriptor> all() {
    return Collections.unmodifiableCollection(byGroup.values());
  }
}
