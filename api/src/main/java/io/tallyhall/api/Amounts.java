package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Whole numbers by meter, ordered by meter name. Immutable and always valid. */
public final class Amounts {
  public static final Amounts NONE = new Amounts(new String[0], new long[0]);

  private final String[] meters;
  private final long[] values;

  /** The meters must have passed {@link #checked}. */
  private Amounts(String[] meters, long[] values) {
    for (int i = 0; i < meters.length; i++) {
      if (values[i] < 0 || values[i] > Rules.MAX_AMOUNT) {
        Rules.checkAmount("amounts." + meters[i], values[i]);
      }
    }
    this.meters = meters;
    this.values = values;
  }

  private static String[] checked(String... meters) {
    Rules.checkRange("amounts", meters.length, 0, Rules.MAX_METERS_PER_REQUEST, " meters");
    for (int i = 0; i < meters.length; i++) {
      Rules.checkName("each meter in amounts", meters[i]);
      Rules.check(
          i == 0 || meters[i - 1].compareTo(meters[i]) < 0,
          "amounts must name each meter once, in order");
    }
    return meters;
  }

  public static Amounts of(String meter, long amount) {
    return new Amounts(checked(meter), new long[] {amount});
  }

  public static Amounts of(Map<String, Long> byMeter) {
    Map<String, Long> sorted = new TreeMap<>(byMeter);
    return new Amounts(
        checked(sorted.keySet().toArray(String[]::new)),
        sorted.values().stream().mapToLong(Long::longValue).toArray());
  }

  public int size() {
    return meters.length;
  }

  public boolean isEmpty() {
    return meters.length == 0;
  }

  public String meter(int index) {
    return meters[index];
  }

  public long value(int index) {
    return values[index];
  }

  /** The amount on that meter, or 0. */
  public long get(String meter) {
    int index = Arrays.binarySearch(meters, meter);
    return index < 0 ? 0 : values[index];
  }

  public Map<String, Long> toMap() {
    Map<String, Long> byMeter = new LinkedHashMap<>();
    for (int i = 0; i < meters.length; i++) {
      byMeter.put(meters[i], values[i]);
    }
    return byMeter;
  }

  public void write(ByteWriter out) {
    out.varint(meters.length);
    for (int i = 0; i < meters.length; i++) {
      out.string(meters[i]).varint(values[i]);
    }
  }

  public static Amounts read(ByteReader in) {
    return read(in, NONE);
  }

  /** Shares the names of {@code like} if it has the same, which spares making and checking them. */
  public static Amounts read(ByteReader in, Amounts like) {
    int count = in.count();
    if (count == 0) {
      return NONE;
    }
    long[] values = new long[count];
    int known = 0;
    while (count == like.size() && known < count && in.skipIfNext(like.meters[known])) {
      values[known++] = in.varint();
    }
    if (known == count) {
      return new Amounts(like.meters, values);
    }
    String[] meters = Arrays.copyOf(like.meters, count);
    for (int i = known; i < count; i++) {
      meters[i] = in.string();
      values[i] = in.varint();
    }
    return new Amounts(checked(meters), values);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Amounts that
        && Arrays.equals(meters, that.meters)
        && Arrays.equals(values, that.values);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(meters) + Arrays.hashCode(values);
  }

  @Override
  public String toString() {
    return toMap().toString();
  }
}
