package io.tallyhall.ledger.table;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.Prefetch;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A map sorted by position, in pages that are copied on their first write after a freeze. Freezing
 * or cutting it costs one step a page, which keeps checkpoints and splits off the critical path.
 * Each value has a due time, and the values that are due are found without reading the others'
 * pages.
 */
public final class PagedMap<V> {
  private static final int CACHED_PAGES = 8;

  /** By the lowest position that each may hold; the first is always at {@link Position#MIN}. */
  private final SortedRun<Page<V>> pages;

  private Object token = new Object();
  private long soonest;
  private int size;
  private long heapBytes;

  /** For values that {@link #heapBytes} leaves out. */
  public PagedMap(Function<V, Position> keyOf) {
    this(keyOf, _ -> 0);
  }

  /** {@code bytesOf} gives the heap that a value takes, which must not change. */
  public PagedMap(Function<V, Position> keyOf, ToIntFunction<V> bytesOf) {
    this(new SortedRun<>(), Long.MAX_VALUE);
    pages.insert(0, Position.MIN, new Page<>(token, keyOf, bytesOf));
    heapBytes = pages.value(0).heapBytes();
  }

  private PagedMap(SortedRun<Page<V>> pages, long soonest) {
    this.pages = pages;
    this.soonest = soonest;
  }

  /** Not kept by a frozen view. */
  public int size() {
    return size;
  }

  /** The pages and their values. Not kept by a frozen view. */
  public long heapBytes() {
    return heapBytes;
  }

  /** About the part of {@link #heapBytes} that lies within the bounds, to the nearest page. */
  public long heapBytesWithin(Bounds bounds) {
    return heapBytes / pages.size() * (pages.floor(bounds.last()) - pages.floor(bounds.first()));
  }

  /** The key at which the middle page begins, if there are several pages. */
  public Optional<Position> midpoint() {
    return pages.size() < 2 ? Optional.empty() : Optional.of(pages.key(pages.size() / 2));
  }

  /** Whether it is too large to stay in the cache, so that {@link #warm} pays. */
  public boolean isLarge() {
    return pages.size() > CACHED_PAGES;
  }

  public @Nullable V get(Position key) {
    return pages.value(pages.floor(key)).get(key);
  }

  /** The key must be the value's own. */
  public void put(Position key, V value, long due) {
    int pageIndex = pages.floor(key);
    Page<V> page = writable(pageIndex);
    heapBytes -= page.heapBytes();
    size += page.put(key, value, due) ? 1 : 0;
    soonest = Math.min(soonest, due);
    if (page.size() == Page.MOST_VALUES) {
      Position middle = page.entries().get(Page.MOST_VALUES / 2).key();
      pages.insert(pageIndex + 1, middle, page.cutAt(middle, token));
      heapBytes += pages.value(pageIndex + 1).heapBytes();
    }
    heapBytes += page.heapBytes();
  }

  public void remove(Position key) {
    int pageIndex = pages.floor(key);
    Page<V> page = writable(pageIndex);
    heapBytes -= page.heapBytes();
    size -= page.remove(key) ? 1 : 0;
    if (page.size() == 0 && pageIndex > 0) {
      pages.remove(pageIndex);
    } else {
      heapBytes += page.heapBytes();
    }
  }

  /**
   * Loads what these keys will need into the cache. Reaching a value takes a chain of dependent
   * misses; taking each step for all the keys together lets theirs overlap.
   */
  public void warm(Position[] keys, int count, ToLongFunction<V> warmValue) {
    int[] at = pages.floors(keys, count);
    long touched = 0;
    for (int page : at) {
      touched += pages.value(page).size();
    }
    for (int i = 0; i < count; i++) {
      touched += pages.value(at[i]).warmSlot(keys[i]);
    }
    for (int i = 0; i < count; i++) {
      V value = pages.value(at[i]).guess(keys[i]);
      touched += value == null ? 0 : warmValue.applyAsLong(value);
    }
    Prefetch.keep(touched);
  }

  /** Visits values in order from {@code first}, for as long as the visitor returns true. */
  public void scan(Position first, Predicate<V> visitor) {
    for (int p = pages.floor(first); p < pages.size(); p++) {
      if (!visit(pages.value(p).entries(), first, visitor)) {
        return;
      }
    }
  }

  /** Visits every value, in no order. */
  public void forEach(Consumer<V> visitor) {
    for (int p = 0; p < pages.size(); p++) {
      pages.value(p).forEach(visitor);
    }
  }

  /** Whether a value within the bounds is due by {@code time}. */
  public boolean hasDue(Bounds bounds, long time) {
    int last = pages.floor(bounds.last());
    for (int p = pages.floor(bounds.first()); p <= last; p++) {
      Page<V> page = pages.value(p);
      if (page.hasDue(time)
          && page.entriesDueBy(time).stream().anyMatch(entry -> bounds.contains(entry.key()))) {
        return true;
      }
    }
    return false;
  }

  /** No value is due earlier. A complete {@link #scanDue} brings it up to date. */
  public long soonest() {
    return soonest;
  }

  /** Visits the values due by {@code time}, for as long as the visitor returns true. */
  public void scanDue(long time, Predicate<V> visitor) {
    if (soonest > time) {
      return;
    }
    long soonestOfAll = Long.MAX_VALUE;
    for (int p = 0; p < pages.size(); p++) {
      Page<V> page = pages.value(p);
      if (page.hasDue(time) && !visit(page.entriesDueBy(time), Position.MIN, visitor)) {
        return;
      }
      soonestOfAll = Math.min(soonestOfAll, page.soonest);
    }
    soonest = soonestOfAll;
  }

  /** A view of this instant, which another thread may {@link #scan}. */
  public PagedMap<V> freeze() {
    token = new Object();
    return new PagedMap<>(pages.copy(), soonest);
  }

  /** Removes and returns everything from {@code first} on. */
  public PagedMap<V> cutAt(Position first) {
    int pageIndex = pages.floor(first);
    Page<V> straddling = writable(pageIndex);
    PagedMap<V> upper = new PagedMap<>(pages.cutAt(pageIndex + 1), soonest);
    // The two share no page, so what this map may change in place, that one may too.
    upper.token = token;
    heapBytes -= straddling.heapBytes();
    upper.pages.insert(0, Position.MIN, straddling.cutAt(first, upper.token));
    for (int p = 0; p < upper.pages.size(); p++) {
      upper.size += upper.pages.value(p).size();
      upper.heapBytes += upper.pages.value(p).heapBytes();
    }
    heapBytes += straddling.heapBytes() + upper.pages.value(0).heapBytes() - upper.heapBytes;
    size -= upper.size;
    return upper;
  }

  private static <V> boolean visit(
      List<Page.Entry<V>> entries, Position first, Predicate<V> visitor) {
    for (Page.Entry<V> entry : entries) {
      if (entry.key().compareTo(first) >= 0 && !visitor.test(entry.value())) {
        return false;
      }
    }
    return true;
  }

  private Page<V> writable(int index) {
    Page<V> page = pages.value(index);
    if (!page.owner.equals(token)) {
      page = page.copy(token);
      pages.set(index, page);
    }
    return page;
  }
}
