package io.tallyhall.ledger.limits;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds a name's limits among thousands of deleted ones. A limit keeps its name and meter, so the
 * index changes only when one is added. Workspaces share one as they do a {@link MeterIndex}.
 */
final class NameIndex {
  private static final Comparator<Limit> ORDER =
      Comparator.comparing(Limit::name).thenComparingInt(Limit::meter).thenComparingInt(Limit::id);

  private final int[] ids;

  private NameIndex(int[] ids) {
    this.ids = ids;
  }

  static NameIndex of(List<Limit> limits) {
    return Alike.shared(new NameIndex(limits.stream().sorted(ORDER).mapToInt(Limit::id).toArray()));
  }

  /** With the one that comes after those limits. */
  NameIndex plus(Limit added, List<Limit> limits) {
    int at = firstNotBelow(limits, limit -> ORDER.compare(limit, added));
    int[] more = Arrays.copyOf(ids, ids.length + 1);
    System.arraycopy(ids, at, more, at + 1, ids.length - at);
    more[at] = added.id();
    return Alike.shared(new NameIndex(more));
  }

  /** The ids of that name's limits, lowest first. */
  int[] named(String name, List<Limit> limits) {
    int[] found = matching(limits, limit -> limit.name().compareTo(name));
    Arrays.sort(found);
    return found;
  }

  /** Likewise for those with that one's name and meter. */
  int[] akinTo(Limit wanted, List<Limit> limits) {
    return matching(
        limits,
        limit -> {
          int byName = limit.name().compareTo(wanted.name());
          return byName != 0 ? byName : limit.meter() - wanted.meter();
        });
  }

  private int[] matching(List<Limit> limits, ToIntFunction<Limit> comparison) {
    int from = firstNotBelow(limits, comparison);
    int to = firstNotBelow(limits, limit -> comparison.applyAsInt(limit) > 0 ? 0 : -1);
    return Arrays.copyOfRange(ids, from, to);
  }

  private int firstNotBelow(List<Limit> limits, ToIntFunction<Limit> comparison) {
    int low = 0;
    int high = ids.length;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (comparison.applyAsInt(limits.get(ids[middle])) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof NameIndex that && Arrays.equals(ids, that.ids);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(ids);
  }
}
