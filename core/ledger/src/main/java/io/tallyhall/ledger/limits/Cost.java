package io.tallyhall.ledger.limits;

import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Amounts with each meter named by its index in the {@link LimitSet}; never empty. */
public final class Cost {
  private static final long[] NO_OTHERS = {};

  private final int firstMeter;
  private final long firstAmount;

  /** Each further meter and its amount. All are in the order of the meters' names. */
  private final long[] others;

  private Cost(int firstMeter, long firstAmount, long[] others) {
    this.firstMeter = firstMeter;
    this.firstAmount = firstAmount;
    this.others = others;
  }

  public static Cost of(int meter, long amount) {
    return new Cost(meter, amount, NO_OTHERS);
  }

  /** This cost with one more meter, whose name comes last. */
  Cost and(int meter, long amount) {
    long[] more = Arrays.copyOf(others, others.length + 2);
    more[others.length] = meter;
    more[others.length + 1] = amount;
    return new Cost(firstMeter, firstAmount, more);
  }

  public int size() {
    return 1 + others.length / 2;
  }

  public int meter(int index) {
    return index == 0 ? firstMeter : (int) others[2 * index - 2];
  }

  public long amount(int index) {
    return index == 0 ? firstAmount : others[2 * index - 1];
  }

  /** The amount on that meter, or 0. */
  public long on(int meter) {
    if (meter(0) == meter) {
      return amount(0);
    }
    for (int i = 1; i < size(); i++) {
      if (meter(i) == meter) {
        return amount(i);
      }
    }
    return 0;
  }

  /** Whether {@code other} is no larger on any meter. */
  public boolean covers(Cost other) {
    for (int i = 0; i < other.size(); i++) {
      if (other.amount(i) > on(other.meter(i))) {
        return false;
      }
    }
    return true;
  }

  public boolean hasMetersOf(Cost other) {
    boolean same = size() == other.size();
    for (int i = 0; same && i < size(); i++) {
      same = meter(i) == other.meter(i);
    }
    return same;
  }

  /** The same cost, with at most {@code amount} on that meter. */
  public Cost capped(int meter, long amount) {
    return withAmounts(i -> meter(i) == meter ? Math.min(amount(i), amount) : amount(i));
  }

  public boolean isZero() {
    return IntStream.range(0, size()).allMatch(i -> amount(i) == 0);
  }

  /** On this cost's meters, the greater amount. */
  public Cost atLeast(Cost other) {
    return combined(other, Math::max);
  }

  /** On this cost's meters, the sum. */
  public Cost plus(Cost other) {
    return combined(other, Long::sum);
  }

  /** On this cost's meters, what exceeds {@code other}. */
  public Cost beyond(Cost other) {
    return combined(other, (own, theirs) -> Math.max(0, own - theirs));
  }

  /** Without the meters at 0, unless all are. */
  public Cost withoutZeros() {
    Cost rest = null;
    for (int i = 0; i < size(); i++) {
      if (amount(i) > 0) {
        rest = rest == null ? of(meter(i), amount(i)) : rest.and(meter(i), amount(i));
      }
    }
    return rest == null ? this : rest;
  }

  private Cost combined(Cost other, LongBinaryOperator rule) {
    return withAmounts(i -> rule.applyAsLong(amount(i), other.on(meter(i))));
  }

  private Cost withAmounts(IntToLongFunction byIndex) {
    long[] rest = others.length == 0 ? NO_OTHERS : others.clone();
    for (int i = 1; i < size(); i++) {
      rest[2 * i - 1] = byIndex.applyAsLong(i);
    }
    return new Cost(firstMeter, byIndex.applyAsLong(0), rest);
  }

  public void write(ByteWriter out) {
    for (int i = 0; i < size(); i++) {
      // The low bit says that another part follows, which saves a byte in every stored record.
      out.varint(meter(i) << 1 | (i + 1 < size() ? 1 : 0)).varint(amount(i));
    }
  }

  public static Cost read(ByteReader in) {
    int head = in.upTo(2 * LimitSet.MAX_LIMITS_EVER);
    Cost cost = of(head >> 1, in.varint() & Rules.MAX_AMOUNT);
    while ((head & 1) != 0) {
      if (cost.size() == Rules.MAX_METERS_PER_REQUEST) {
        throw new MalformedException("a cost has too many meters");
      }
      head = in.upTo(2 * LimitSet.MAX_LIMITS_EVER);
      cost = cost.and(head >> 1, in.varint() & Rules.MAX_AMOUNT);
    }
    return cost;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Cost that
        && firstMeter == that.firstMeter
        && firstAmount == that.firstAmount
        && Arrays.equals(others, that.others);
  }

  @Override
  public int hashCode() {
    return 31 * (31 * firstMeter + Long.hashCode(firstAmount)) + Arrays.hashCode(others);
  }
}
