package io.tallyhall.ledger.limits;

import java.util.Arrays;
import java.util.BitSet;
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

  /** The ids of those that share name and meter with another. Each decision asks, and few do. */
  private final BitSet withKin;

  private NameIndex(int[] ids, BitSet withKin) {
    this.ids = ids;
    this.withKin = withKin;
  }

  static NameIndex of(List<Limit> limits) {
    List<Limit> sorted = limits.stream().sorted(ORDER).toList();
    BitSet withKin = new BitSet();
    for (int i = 1; i < sorted.size(); i++) {
      noteIfAkin(sorted.get(i - 1), sorted.get(i), withKin);
    }
    return Alike.shared(new NameIndex(sorted.stream().mapToInt(Limit::id).toArray(), withKin));
  }

  /** With the one that comes after those limits. */
  NameIndex plus(Limit added, List<Limit> limits) {
    int at = firstNotBelow(limits, limit -> ORDER.compare(limit, added));
    int[] more = Arrays.copyOf(ids, ids.length + 1);
    System.arraycopy(ids, at, more, at + 1, ids.length - at);
    more[at] = added.id();
    BitSet moreKin = (BitSet) withKin.clone();
    if (at > 0) {
      noteIfAkin(limits.get(ids[at - 1]), added, moreKin);
    }
    return Alike.shared(new NameIndex(more, moreKin));
  }

  private static boolean areAkin(Limit one, Limit other) {
    return one.name().equals(other.name()) && one.meter() == other.meter();
  }

  private static void noteIfAkin(Limit one, Limit other, BitSet withKin) {
    if (areAkin(one, other)) {
      withKin.set(one.id());
      withKin.set(other.id());
    }
  }

  /** The ids of that name's limits, lowest first. */
  int[] named(String name, List<Limit> limits) {
    int[] found = matching(limits, limit -> limit.name().compareTo(name));
    Arrays.sort(found);
    return found;
  }

  /** Likewise for those with that one's name and meter. */
  int[] akinTo(Limit wanted, List<Limit> limits) {
    if (wanted.id() < ids.length
        && !withKin.get(wanted.id())
        && areAkin(wanted, limits.get(wanted.id()))) {
      return new int[] {wanted.id()};
    }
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
    return other instanceof NameIndex that
        && Arrays.equals(ids, that.ids)
        && withKin.equals(that.withKin);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(ids);
  }
}
