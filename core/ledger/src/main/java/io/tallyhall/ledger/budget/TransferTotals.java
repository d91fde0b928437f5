package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.wallet.Usage;
import java.math.BigInteger;

/**
 * The running totals of one budget's transfers with one peer. A receiver keeps the highest total
 * that it has seen, so a message may be lost or repeated. The same budget can be transferred any
 * number of times, so the totals are unbounded.
 */
public record TransferTotals(BigInteger given, BigInteger received) {
  public static final TransferTotals UNUSED = new TransferTotals(BigInteger.ZERO, BigInteger.ZERO);

  /** Above this bit, a total carries the usage that a holder has told home's wallet. */
  private static final int USAGE_FROM_BIT = 4 * Long.SIZE;

  private static final BigInteger BUDGET_BITS =
      BigInteger.ONE.shiftLeft(USAGE_FROM_BIT).subtract(BigInteger.ONE);

  /** The leading 1 makes the total rise with each transfer, whatever the figures' signs. */
  static BigInteger asTransfer(Usage usage) {
    BigInteger packed = BigInteger.ONE;
    for (long figure : new long[] {usage.holds(), usage.held(), usage.work()}) {
      packed = packed.shiftLeft(Long.SIZE).add(BigInteger.valueOf(figure));
    }
    return packed.shiftLeft(USAGE_FROM_BIT);
  }

  /** From a sum of any transfers. Each figure's sum is the change in a counter, so it fits. */
  static Usage usageIn(BigInteger transfers) {
    BigInteger fromWork = transfers.shiftRight(USAGE_FROM_BIT);
    BigInteger fromHeld = withoutLowest(fromWork);
    return new Usage(
        fromWork.longValue(), fromHeld.longValue(), withoutLowest(fromHeld).longValue());
  }

  private static BigInteger withoutLowest(BigInteger figures) {
    return figures.subtract(BigInteger.valueOf(figures.longValue())).shiftRight(Long.SIZE);
  }

  static BigInteger withoutUsage(BigInteger transfers) {
    return transfers.and(BUDGET_BITS);
  }

  /** How much of what the peer has given is not yet received here. */
  public long dueFrom(BigInteger peerGiven) {
    return withoutUsage(unreceived(peerGiven)).longValueExact();
  }

  public boolean lacks(BigInteger peerGiven) {
    return received.compareTo(peerGiven) < 0;
  }

  BigInteger unreceived(BigInteger peerGiven) {
    return peerGiven.subtract(received).max(BigInteger.ZERO);
  }

  TransferTotals giving(BigInteger more) {
    return new TransferTotals(given.add(more), received);
  }

  public void write(ByteWriter out) {
    writeTotal(given, out);
    writeTotal(received, out);
  }

  public static TransferTotals read(ByteReader in) {
    return new TransferTotals(readTotal(in), readTotal(in));
  }

  public static void writeTotal(BigInteger total, ByteWriter out) {
    out.bytes(total.toByteArray());
  }

  public static BigInteger readTotal(ByteReader in) {
    return new BigInteger(1, in.bytes());
  }
}
