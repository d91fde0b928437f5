package io.tallyhall.raft;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A list that drops its head without visiting the rest. Shifting a busy node's logs took
 * milliseconds, because a concurrent collector works on every reference that moves.
 */
final class ChunkedList<T> {
  private static final int CHUNK = 64;
  private static final Object[] NONE = {};

  private final List<@Nullable Object[]> chunks = new ArrayList<>();

  /** Where the list begins in the first chunk. */
  private int head;

  private int size;

  /** The chunk that was last added to, which most reads are for, and its place in the list. */
  private @Nullable Object[] newest = NONE;

  private int newestPlace = -1;

  int size() {
    return size;
  }

  @SuppressWarnings("unchecked")
  T get(int index) {
    int at = head + Objects.checkIndex(index, size);
    return (T) requireNonNull(chunk(at / CHUNK)[at % CHUNK]);
  }

  void add(T item) {
    int at = head + size++;
    if (at / CHUNK != newestPlace) {
      newestPlace = at / CHUNK;
      if (newestPlace == chunks.size()) {
        chunks.add(new Object[CHUNK]);
      }
      newest = chunks.get(newestPlace);
    }
    newest[at % CHUNK] = item;
  }

  void dropFirst(int count) {
    chunks.subList(0, (head + count) / CHUNK).clear();
    newest = NONE;
    newestPlace = -1;
    head = (head + count) % CHUNK;
    size -= count;
    if (head > 0) {
      Arrays.fill(chunks.getFirst(), 0, head, null);
    }
  }

  void keepFirst(int count) {
    for (; size > count; size--) {
      int at = head + size - 1;
      chunks.get(at / CHUNK)[at % CHUNK] = null;
    }
  }

  private @Nullable Object[] chunk(int place) {
    return place == newestPlace ? newest : chunks.get(place);
  }
}
