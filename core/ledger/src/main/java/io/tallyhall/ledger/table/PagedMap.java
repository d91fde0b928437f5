package io.tallyhall.ledger.table;

import io.tallyhall.api.Position;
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

  private static final class Page<V> {
    final SortedRun<V> entries;

    /** The page may be changed in place only by the map that holds this token. */
    final Object owner;

    /** No value here is due earlier. A frozen map never reads it. */
    long soonest;

    Page(SortedRun<V> entries, Object owner, long soonest) {
      this.entries = entries;
      this.owner = owner;
      this.soonest = soonest;
    }
  }

  private final ToLongFunction<V> dueTime;

  /** By the lowest position that each may hold; the first is always at {@link Position#MIN}. */
  private final SortedRun<Page<V>> pages;

  private Object token = new Object();
  private long soonest;
  private int size;

  public PagedMap(ToLongFunction<V> dueTime) {
    this(dueTime, new SortedRun<>(), Long.MAX_VALUE);
    pages.insert(0, Position.MIN, new Page<>(new SortedRun<>(), token, Long.MAX_VALUE));
  }

  private PagedMap(ToLongFunction<V> dueTime, SortedRun<Page<V>> pages, long soonest) {
    this.dueTime = dueTime;
    this.pages = pages;
    this.soonest = soonest;
  }

  /** Not kept by a frozen view. */
  public int size() {
    return size;
  }

  public @Nullable V get(Position key) {
    SortedRun<V> entries = pages.value(pageOf(key)).entries;
    int index = entries.search(key);
    return index < 0 ? null : entries.value(index);
  }

  public void put(Position key, V value) {
    int pageIndex = pageOf(key);
    Page<V> page = writable(pageIndex);
    page.soonest = Math.min(page.soonest, dueTime.applyAsLong(value));
    soonest = Math.min(soonest, page.soonest);
    int index = page.entries.search(key);
    if (index >= 0) {
      page.entries.set(index, value);
      return;
    }
    page.entries.insert(~index, key, value);
    size++;
    if (page.entries.size() == PAGE_ENTRIES) {
      SortedRun<V> upper = page.entries.cutAt(PAGE_ENTRIES / 2);
      pages.insert(pageIndex + 1, upper.key(0), new Page<>(upper, token, page.soonest));
    }
  }

  public void remove(Position key) {
    int pageIndex = pageOf(key);
    SortedRun<V> entries = writable(pageIndex).entries;
    int index = entries.search(key);
    if (index >= 0) {
      entries.remove(index);
      size--;
    }
    if (entries.size() == 0 && pageIndex > 0) {
      pages.remove(pageIndex);
    }
  }

  /** Visits values in order from {@code first}, for as long as the visitor returns true. */
  public void scan(Position first, Predicate<V> visitor) {
    for (int p = pageOf(first); p < pages.size(); p++) {
      SortedRun<V> entries = pages.value(p).entries;
      for (int i = entries.ceiling(first); i < entries.size(); i++) {
        if (!visitor.test(entries.value(i))) {
          return;
        }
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
      if (page.soonest <= time && !scanDue(page, time, visitor)) {
        return;
      }
      soonestOfAll = Math.min(soonestOfAll, page.soonest);
    }
    soonest = soonestOfAll;
  }

  /** A view of this instant, which another thread may {@link #scan}. */
  public PagedMap<V> freeze() {
    token = new Object();
    return new PagedMap<>(dueTime, pages.copy(), soonest);
  }

  /** Removes and returns everything from {@code first} on. */
  public PagedMap<V> cutAt(Position first) {
    int pageIndex = pageOf(first);
    Page<V> page = writable(pageIndex);
    PagedMap<V> upper = new PagedMap<>(dueTime, pages.cutAt(pageIndex + 1), soonest);
    SortedRun<V> straddling = page.entries.cutAt(page.entries.ceiling(first));
    upper.pages.insert(0, Position.MIN, new Page<>(straddling, upper.token, page.soonest));
    for (int p = 0; p < upper.pages.size(); p++) {
      upper.size += upper.pages.value(p).entries.size();
    }
    size -= upper.size;
    return upper;
  }

  private boolean scanDue(Page<V> page, long time, Predicate<V> visitor) {
    long soonestOfPage = Long.MAX_VALUE;
    for (int i = 0; i < page.entries.size(); i++) {
      V value = page.entries.value(i);
      long due = dueTime.applyAsLong(value);
      if (due <= time && !visitor.test(value)) {
        return false;
      }
      soonestOfPage = Math.min(soonestOfPage, due);
    }
    page.soonest = soonestOfPage;
    return true;
  }

  private int pageOf(Position key) {
    int index = pages.search(key);
    return index < 0 ? ~index - 1 : index;
  }

  private Page<V> writable(int index) {
    Page<V> page = pages.value(index);
    if (!page.owner.equals(token)) {
      page = new Page<>(page.entries.copy(), token, page.soonest);
      pages.set(index, page);
    }
    return page;
  }
}
