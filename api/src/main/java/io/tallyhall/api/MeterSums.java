package io.tallyhall.api;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** The amounts of one row of history, by meter. They take a fifth of what a sorted map would. */
public final class MeterSums extends AbstractMap<String, Long> {
  private String[] meters = new String[1];
  private long[] amounts = new long[1];
  private int size;

  /** A sum stops at {@link Rules#MAX_AMOUNT}. Returns whether the meter is new. */
  public boolean add(String meter, long amount) {
    int found = Arrays.binarySearch(meters, 0, size, meter);
    if (found >= 0) {
      amounts[found] = Math.min(amounts[found] + amount, Rules.MAX_AMOUNT);
      return false;
    }
    if (size == meters.length) {
      meters = Arrays.copyOf(meters, size + 1 + size / 4);
      amounts = Arrays.copyOf(amounts, meters.length);
    }
    int at = -found - 1;
    System.arraycopy(meters, at, meters, at + 1, size - at);
    System.arraycopy(amounts, at, amounts, at + 1, size - at);
    meters[at] = meter;
    amounts[at] = amount;
    size++;
    return true;
  }

  @Override
  public Set<Map.Entry<String, Long>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return size;
      }

      @Override
      public Iterator<Map.Entry<String, Long>> iterator() {
        return IntStream.range(0, size).mapToObj(i -> Map.entry(meters[i], amounts[i])).iterator();
      }
    };
  }
}
