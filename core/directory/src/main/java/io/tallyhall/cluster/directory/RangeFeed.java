package io.tallyhall.cluster.directory;

import io.tallyhall.cluster.directory.DirectoryProtocol.Cursor;
import io.tallyhall.cluster.directory.DirectoryProtocol.RangeChanges;
import io.tallyhall.cluster.routes.RangePage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Groups in the order of their last change, so that a reader can fetch only what it lacks. */
final class RangeFeed {
  private final NavigableMap<Long, Long> groupsByChange = new TreeMap<>();
  private final Map<Long, Long> lastChanges = new HashMap<>();
  private long changes;

  /** The order is this copy's own, so a cursor from any other starts again. */
  private long edition;

  void changed(long group) {
    forget(group);
    lastChanges.put(group, ++changes);
    groupsByChange.put(changes, group);
  }

  /** A reader learns of a merge from the range that has grown. */
  void forget(long group) {
    Long before = lastChanges.remove(group);
    if (before != null) {
      groupsByChange.remove(before);
    }
  }

  RangeChanges after(
      Cursor cursor, RandomGenerator random, Function<List<Long>, RangePage> describe) {
    edition = edition == 0 ? random.nextLong() | 1 : edition;
    long last = cursor.edition() == edition ? cursor.change() : 0;
    Iterator<Map.Entry<Long, Long>> rest =
        groupsByChange.tailMap(last, false).entrySet().iterator();
    List<Long> groups = new ArrayList<>();
    while (groups.size() < DirectoryProtocol.PAGE && rest.hasNext()) {
      Map.Entry<Long, Long> next = rest.next();
      last = next.getKey();
      groups.add(next.getValue());
    }
    return new RangeChanges(describe.apply(groups), new Cursor(edition, last), rest.hasNext());
  }
}
