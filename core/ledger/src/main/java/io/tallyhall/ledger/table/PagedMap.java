package io.tallyhall.ledger.table;

import io.tallyhall.api.Position;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Objects sorted by position, in pages that are copied on their first write after a freeze.
 * Freezing or cutting it costs one step a page, which keeps checkpoints and splits short.
 */
public final class PagedMap<V> {
  private final Function<V, Position> keyOf;

  /** By the lowest position that each may hold; the first is always at {@link Position#MIN}. */
  private final SortedRun<Page<V>> pages;

  private Object token = new Object();
  private int size;

  public PagedMap(Function<V, Position> keyOf) {
    this(keyOf, new SortedRun<>());
    pages.insert(0, Position.MIN, new Page<>(token, keyOf));
  }

  private PagedMap(Function<V, Position> keyOf, SortedRun<Page<V>> pages) {
    this.keyOf = keyOf;
    this.pages = pages;
  }

  /** Not kept by a frozen view. */
  public int size() {
    return size;
  }

  /** The key at which the middle page begins, if there are several pages. */
  public Optional<Position> midpoint() {
    return pages.size() < 2 ? Optional.empty() : Optional.of(pages.key(pages.size() / 2));
  }

  public @Nullable V get(Position key) {
    return pages.value(pages.floor(key)).get(key);
  }

  public void put(V value) {
    int index = pages.floor(keyOf.apply(value));
    if (!pages.value(index).owner.equals(token)) {
      pages.set(index, pages.value(index).copy(token));
    }
    Page<V> page = pages.value(index);
    size += page.put(value) ? 1 : 0;
    if (page.size() == Page.MOST_VALUES) {
      divide(index, keyOf.apply(page.sorted().get(Page.MOST_VALUES / 2)));
    }
  }

  public void remove(Position key) {
    int index = pages.floor(key);
    Page<V> page = pages.value(index);
    pages.set(index, page.select(other -> !other.equals(key), token));
    size -= page.size() - pages.value(index).size();
  }

  /** Visits values in order from {@code first}, for as long as the visitor returns true. */
  public void scan(Position first, Predicate<V> visitor) {
    for (int index = pages.floor(first); index < pages.size(); index++) {
      for (V value : pages.value(index).sorted()) {
        if (keyOf.apply(value).compareTo(first) >= 0 && !visitor.test(value)) {
          return;
        }
      }
    }
  }

  /** Visits every value, in no order. */
  public void forEach(Consumer<V> visitor) {
    for (int index = 0; index < pages.size(); index++) {
      pages.value(index).forEach(visitor);
    }
  }

  /** A view of this instant, which another thread may {@link #scan}. */
  public PagedMap<V> freeze() {
    token = new Object();
    return new PagedMap<>(keyOf, pages.copy());
  }

  /** Removes and returns everything from {@code first} on. */
  public PagedMap<V> cutAt(Position first) {
    int index = pages.floor(first);
    divide(index, first);
    PagedMap<V> upper = new PagedMap<>(keyOf, pages.cutAt(index + 1));
    upper.pages.setKey(0, Position.MIN);
    // The two share no page, so what this map may change in place, that one may too.
    upper.token = token;
    for (int i = 0; i < upper.pages.size(); i++) {
      upper.size += upper.pages.value(i).size();
    }
    size -= upper.size;
    return upper;
  }

  /** Replaces a page by two, of which the second begins at {@code first}. */
  private void divide(int index, Position first) {
    Page<V> whole = pages.value(index);
    pages.set(index, whole.select(key -> key.compareTo(first) < 0, token));
    pages.insert(index + 1, first, whole.select(key -> key.compareTo(first) >= 0, token));
  }
}
