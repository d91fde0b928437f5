package io.tallyhall.ledger.claims;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Items numbered from 0 in the order of their arrival, of which the oldest are dropped. */
public final class NumberedQueue<T> {
  private final List<T> items;
  private long first;

  public NumberedQueue() {
    this(0, List.of());
  }

  private NumberedQueue(long first, List<T> items) {
    this.first = first;
    this.items = new ArrayList<>(items);
  }

  /** The number of the oldest item that is kept. */
  public long first() {
    return first;
  }

  /** The number that the next item will get. */
  public long next() {
    return first + items.size();
  }

  public int size() {
    return items.size();
  }

  /** A view of the items that are kept, from that number on. */
  public List<T> from(long number) {
    return items.subList(Math.clamp(number - first, 0, items.size()), items.size());
  }

  public void add(T item) {
    items.add(item);
  }

  public void dropBefore(long number) {
    items.subList(0, Math.clamp(number - first, 0, items.size())).clear();
    first = Math.max(first, number);
  }

  public NumberedQueue<T> copy() {
    return new NumberedQueue<>(first, items);
  }

  public void write(ByteWriter out, BiConsumer<T, ByteWriter> writeItem) {
    out.varint(first).list(items, writeItem);
  }

  public static <T> NumberedQueue<T> read(ByteReader in, Function<ByteReader, T> readItem) {
    return new NumberedQueue<>(in.varint(), in.list(readItem));
  }
}
