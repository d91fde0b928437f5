package io.tallyhall.api;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongBiFunction;
import org.jspecify.annotations.Nullable;

/** Whole numbers by meter, ordered by meter name. Immutable and always valid. */
public final class Amounts {
  private static final long[] NO_VALUES = {};

  public static final Amounts NONE = new Amounts(new String[0], 0, NO_VALUES);

  /** Those that the thread read last. Sharing them spares making and checking them again. */
  private static final ThreadLocal<String[]> LAST_METERS =
      ThreadLocal.withInitial(() -> NONE.meters);

  private final String[] meters;

  /** Most requests have one meter, and so need no array of their own. */
  private final long first;

  private final long[] others;

  /** The meters must have passed {@link #checked}. */
  private Amounts(String[] meters, long first, long[] others) {
    this.meters = meters;
    this.first = first;
    this.others = others;
    for (int i = 0; i < meters.length; i++) {
      if (value(i) < 0 || value(i) > Rules.MAX_AMOUNT) {
        Rules.checkAmount("amounts." + meters[i], value(i));
      }
    }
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
    return new Amounts(checked(meter), amount, NO_VALUES);
  }

  /** The meters must be in order. */
  public static Amounts of(int count, IntFunction<String> meter, IntToLongFunction amount) {
    if (count == 0) {
      return NONE;
    }
    String[] meters = new String[count];
    long[] others = count == 1 ? NO_VALUES : new long[count - 1];
    Arrays.setAll(meters, meter);
    Arrays.setAll(others, i -> amount.applyAsLong(i + 1));
    return new Amounts(checked(meters), amount.applyAsLong(0), others);
  }

  public static Amounts of(Map<String, Long> byMeter) {
    String[] meters = byMeter.keySet().toArray(String[]::new);
    Arrays.sort(meters);
    return of(meters.length, i -> meters[i], i -> requireNonNull(byMeter.get(meters[i])));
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
    return Objects.checkIndex(index, meters.length) == 0 ? first : others[index - 1];
  }

  /** The amount on that meter, or 0. */
  public long get(String meter) {
    int index = Arrays.binarySearch(meters, meter);
    return index < 0 ? 0 : value(index);
  }

  /** These amounts, each with that of {@code other} on its meter added. */
  Amounts plus(Amounts other) {
    return other.isEmpty() ? this : of(size(), this::meter, i -> value(i) + other.get(meter(i)));
  }

  public boolean has(String meter) {
    return Arrays.binarySearch(meters, meter) >= 0;
  }

  /** Whether no meter has more than 0. */
  public boolean isZero() {
    return first == 0 && Arrays.stream(others).allMatch(amount -> amount == 0);
  }

  /** By how much each of these amounts exceeds that of {@code other} on its meter, or 0. */
  public Amounts beyond(Amounts other) {
    return map((meter, amount) -> Math.max(0, amount - other.get(meter)));
  }

  /** Other amounts on the same meters. */
  public Amounts map(ToLongBiFunction<String, Long> amount) {
    long[] rest = others.length == 0 ? NO_VALUES : new long[others.length];
    Arrays.setAll(rest, i -> amount.applyAsLong(meters[i + 1], others[i]));
    return isEmpty() ? this : new Amounts(meters, amount.applyAsLong(meters[0], first), rest);
  }

  /** On the meters of either, the greater amount. */
  public Amounts atLeast(Amounts other) {
    Map<String, Long> greater = toMap();
    other.toMap().forEach((meter, amount) -> greater.merge(meter, amount, Math::max));
    return of(greater);
  }

  public Amounts withoutZeros() {
    Map<String, Long> some = toMap();
    some.values().removeIf(amount -> amount == 0);
    return of(some);
  }

  public Map<String, Long> toMap() {
    Map<String, Long> byMeter = new LinkedHashMap<>();
    for (int i = 0; i < meters.length; i++) {
      byMeter.put(meters[i], value(i));
    }
    return byMeter;
  }

  public void write(ByteWriter out) {
    out.varint(meters.length);
    for (int i = 0; i < meters.length; i++) {
      out.string(meters[i]).varint(value(i));
    }
  }

  @SuppressWarnings("ReferenceEquality") // Whether the names are still the shared ones.
  public static Amounts read(ByteReader in) {
    int count = in.count();
    if (count == 0) {
      return NONE;
    }
    String[] last = LAST_METERS.get();
    String[] meters = last.length == count ? last : new String[count];
    long first = 0;
    long[] others = count == 1 ? NO_VALUES : new long[count - 1];
    for (int i = 0; i < count; i++) {
      if (meters == last && !in.skipIfNext(last[i])) {
        meters = last.clone();
      }
      if (meters != last) {
        meters[i] = in.string();
      }
      if (i == 0) {
        first = in.varint();
      } else {
        others[i - 1] = in.varint();
      }
    }
    if (meters != last) {
      LAST_METERS.set(checked(meters));
    }
    return new Amounts(meters, first, others);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Amounts that
        && Arrays.equals(meters, that.meters)
        && first == that.first
        && Arrays.equals(others, that.others);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * Arrays.hashCode(meters) + Long.hashCode(first)) + Arrays.hashCode(others);
  }

  @Override
  public String toString() {
    return toMap().toString();
  }
}
