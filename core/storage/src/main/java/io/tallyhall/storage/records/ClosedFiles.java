package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The closed files at one instant, by the positions that they cover. Any thread may use it. */
final class ClosedFiles {
  static final ClosedFiles NONE = new ClosedFiles(List.of());

  private final List<RecordFile> byPosition;
  private final Position[] firsts;

  /** For each count of files that have begun: those which had not ended when the last began. */
  private final RecordFile[][] reaching;

  private final RibbonFilter[][] filters;

  private ClosedFiles(List<RecordFile> byPosition) {
    this.byPosition = byPosition;
    firsts = new Position[byPosition.size()];
    reaching = new RecordFile[firsts.length + 1][0];
    filters = new RibbonFilter[firsts.length + 1][0];
    List<RecordFile> unended = new ArrayList<>();
    for (int i = 0; i < firsts.length; i++) {
      Position first = byPosition.get(i).bounds().first();
      firsts[i] = first;
      unended.removeIf(file -> file.bounds().last().compareTo(first) < 0);
      unended.add(byPosition.get(i));
      reaching[i + 1] = unended.toArray(RecordFile[]::new);
      filters[i + 1] = new RibbonFilter[unended.size()];
      Arrays.setAll(filters[i + 1], at -> (RibbonFilter) unended.get(at).filter);
    }
  }

  /** Files that are not closed are ignored. */
  ClosedFiles replacing(Set<RecordFile> removed, List<RecordFile> added) {
    if (Stream.concat(removed.stream(), added.stream()).noneMatch(file -> file.summary.closed())) {
      return this;
    }
    return new ClosedFiles(
        Stream.concat(byPosition.stream(), added.stream())
            .filter(file -> file.summary.closed() && !removed.contains(file))
            .sorted(RecordFile.BY_POSITION)
            .toList());
  }

  List<RecordFile> byPosition() {
    return byPosition;
  }

  /** Every file that covers the position, and perhaps some that end just before it. */
  RecordFile[] at(Position position) {
    return reaching[begunBy(position)];
  }

  RibbonFilter[] filtersAt(Position position) {
    return filters[begunBy(position)];
  }

  /** The same for all positions of the bounds. */
  Stream<RecordFile> near(Bounds bounds) {
    int begun = begunBy(bounds.first());
    return Stream.concat(
        Stream.of(reaching[begun]),
        byPosition.subList(begun, Math.max(begun, begunBy(bounds.last()))).stream());
  }

  private int begunBy(Position position) {
    int low = 0;
    for (int high = firsts.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (firsts[middle].compareTo(position) <= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
