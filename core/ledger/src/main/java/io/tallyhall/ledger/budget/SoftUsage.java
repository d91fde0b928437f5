package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.math.BigInteger;

/**
 * A change in what a soft budget's holders count. Either figure may be negative. Such a holder has
 * no budget to return when it is gathered, so it sends home this in the same way.
 */
record SoftUsage(long work, long held) {
  static final SoftUsage NONE = new SoftUsage(0, 0);

  /** Above both figures, so that a link's total rises with each transfer, whatever their signs. */
  private static final BigInteger ONE_TRANSFER = BigInteger.ONE.shiftLeft(2 * Long.SIZE);

  static SoftUsage of(Use use, long held, long asked) {
    return use.holds() ? new SoftUsage(0, asked) : new SoftUsage(asked, -held);
  }

  /** From a sum of any number of {@link #asTransfer transfers}. */
  static SoftUsage ofTransfers(BigInteger sum) {
    long held = sum.longValue();
    return new SoftUsage(
        sum.subtract(BigInteger.valueOf(held)).shiftRight(Long.SIZE).longValue(), held);
  }

  BigInteger asTransfer() {
    return ONE_TRANSFER
        .add(BigInteger.valueOf(work).shiftLeft(Long.SIZE))
        .add(BigInteger.valueOf(held));
  }

  SoftUsage plus(SoftUsage other) {
    return new SoftUsage(work + other.work, held + other.held);
  }

  SoftUsage negated() {
    return new SoftUsage(-work, -held);
  }

  void write(ByteWriter out) {
    out.varint(work).varint(held);
  }

  static SoftUsage read(ByteReader in) {
    return new SoftUsage(in.varint(), in.varint());
  }
}
