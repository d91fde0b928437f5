package io.tallyhall.ledger.table;

import io.tallyhall.api.Position;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A map sorted by position, in pages that are copied on their first write after a freeze. Freezing
 * or cutting it costs one step a page, which keeps checkpoints and splits off the critical path.
 * Each value has a due time, and the values that are due are found without reading the others'
 * pages.
 */
public final class PagedMap<V> {
  private static final int PAGE_ENTRIES = 64;

  private static final int CACHED_PAGES = 8;

  /** By the lowest position that each may hold; the first is always at {@link Position#MIN}. */
  private final SortedRun<Page<V>> pages;

  private Object token = new Object();
  private long soonest;
  private int size;

  /** Never read: storing it keeps the compiler from removing the loads that warm the cache. */
  @SuppressWarnings("UnusedVariable")
  private long warmth;

  public PagedMap() {
    this(new SortedRun<>(), Long.MAX_VALUE);
    pages.insert(0, Position.MIN, new Page<>(token));
  }

  private PagedMap(SortedRun<Page<V>> pages, long soonest) {
    this.pages = pages;
    this.soonest = soonest;
  }

  /** Not kept by a frozen view. */
  public int size() {
    return size;
  }

  /** Whether it is too large to stay in the cache, so that {@link #warm} pays. */
  public boolean isLarge() {
    return pages.size() > CACHED_PAGES;
  }

  public @Nullable V get(Position key) {
    Page<V> page = pages.value(pages.floor(key));
    int slot = page.slotOf(key);
    return slot == Page.ABSENT ? null : page.value(slot);
  }

  public void put(Position key, V value, long due) {
    int pageIndex = pages.floor(key);
    Page<V> page = writable(pageIndex);
    size += page.put(key, value, due) ? 1 : 0;
    soonest = Math.min(soonest, due);
    if (page.size() == PAGE_ENTRIES) {
      Position middle = page.key(page.inOrder(_ -> true)[PAGE_ENTRIES / 2]);
      pages.insert(pageIndex + 1, middle, page.cutAt(middle, token));
    }
  }

  public void remove(Position key) {
    int pageIndex = pages.floor(key);
    Page<V> page = writable(pageIndex);
    int slot = page.slotOf(key);
    if (slot != Page.ABSENT) {
      page.remove(slot);
      size--;
    }
    if (page.size() == 0 && pageIndex > 0) {
      pages.remove(pageIndex);
    }
  }

  /**
   * Loads what these keys will need into the cache. Reaching a value takes four dependent misses;
   * taking each step for all the keys together lets theirs overlap.
   */
  public void warm(Position[] keys, int count, ToLongFunction<V> warmValue) {
    int[] at = new int[count];
    Arrays.setAll(at, i -> pages.floor(keys[i]));
    int[] slots = new int[count];
    long touched = 0;
    for (int page : at) {
      touched += pages.value(page).size();
    }
    for (int page : at) {
      touched += pages.value(page).warmTags();
    }
    Arrays.setAll(slots, i -> pages.value(at[i]).tagged(keys[i], 0));
    for (int i = 0; i < count; i++) {
      touched += pages.value(at[i]).warmSlot(slots[i]);
    }
    for (int i = 0; i < count; i++) {
      Page<V> page = pages.value(at[i]);
      touched += slots[i] < page.size() ? warmValue.applyAsLong(page.value(slots[i])) : 0;
    }
    warmth = touched;
  }

  /** Visits values in order from {@code first}, for as long as the visitor returns true. */
  public void scan(Position first, Predicate<V> visitor) {
    for (int p = pages.floor(first); p < pages.size(); p++) {
      Page<V> page = pages.value(p);
      if (!visit(page, slot -> page.key(slot).compareTo(first) >= 0, visitor)) {
        return;
      }
    }
  }

  /** Visits the values due by {@code time}, for as long as the visitor returns true. */
  public void scanDue(long time, Predicate<V> visitor) {
    if (soonest > time) {
      return;
    }
    long soonestOfAll = Long.MAX_VALUE;
    for (int p = 0; p < pages.size(); p++) {
      Page<V> page = pages.value(p);
      if (page.soonest <= time) {
        page.findSoonest();
      }
      if (page.soonest <= time && !visit(page, slot -> page.due(slot) <= time, visitor)) {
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
    upper.pages.insert(0, Position.MIN, straddling.cutAt(first, upper.token));
    for (int p = 0; p < upper.pages.size(); p++) {
      upper.size += upper.pages.value(p).size();
    }
    size -= upper.size;
    return upper;
  }

  private static <V> boolean visit(Page<V> page, IntPredicate chosen, Predicate<V> visitor) {
    for (int slot : page.inOrder(chosen)) {
      if (!visitor.test(page.value(slot))) {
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
