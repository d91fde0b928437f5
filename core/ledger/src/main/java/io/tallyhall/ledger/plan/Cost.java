package io.tallyhall.ledger.plan;

import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Amounts with each meter named by its index in the {@link LimitSet}; never empty. */
public final class Cost {
  private static final int AMOUNT_BITS = 53;

  /** Each holds a meter above an amount, in the order of the meters' names. */
  private final long[] parts;

  Cost(long[] parts) {
    this.parts = parts;
  }

  static long part(int meter, long amount) {
    return (long) meter << AMOUNT_BITS | amount;
  }

  public int size() {
    return parts.length;
  }

  public int meter(int index) {
    return (int) (parts[index] >>> AMOUNT_BITS);
  }

  public long amount(int index) {
    return parts[index] & Rules.MAX_AMOUNT;
  }

  /** The amount on that meter, or 0. */
  public long on(int meter) {
    for (int i = 0; i < parts.length; i++) {
      if (meter(i) == meter) {
        return amount(i);
      }
    }
    return 0;
  }

  public boolean hasMetersOf(Cost other) {
    boolean same = size() == other.size();
    for (int i = 0; same && i < parts.length; i++) {
      same = meter(i) == other.meter(i);
    }
    return same;
  }

  /** The same cost, with at most {@code amount} on that meter. */
  public Cost capped(int meter, long amount) {
    long[] capped = parts.clone();
    for (int i = 0; i < parts.length; i++) {
      if (meter(i) == meter) {
        capped[i] = part(meter, Math.min(amount, amount(i)));
      }
    }
    return new Cost(capped);
  }

  public void write(ByteWriter out) {
    for (int i = 0; i < parts.length; i++) {
      // The low bit says that another part follows, which saves a byte in every stored record.
      out.varint(meter(i) << 1 | (i + 1 < parts.length ? 1 : 0)).varint(amount(i));
    }
  }

  public static Cost read(ByteReader in) {
    long[] parts = new long[1];
    while (parts.length <= Rules.MAX_METERS_PER_REQUEST) {
      int head = in.upTo(2 * LimitSet.MAX_LIMITS_EVER);
      parts[parts.length - 1] = part(head >> 1, in.varint() & Rules.MAX_AMOUNT);
      if ((head & 1) == 0) {
        return new Cost(parts);
      }
      parts = Arrays.copyOf(parts, parts.length + 1);
    }
    throw new MalformedException("a cost has too many meters");
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Cost that && Arrays.equals(parts, that.parts);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(parts);
  }
}
