package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.math.BigInteger;

/**
 * The running totals of one budget's transfers with one peer. A receiver keeps the highest total
 * that it has seen, so a message may be lost or repeated. The same budget can be transferred any
 * number of times, so the totals are unbounded.
 */
public record TransferTotals(BigInteger given, BigInteger received) {
  public static final TransferTotals UNUSED = new TransferTotals(BigInteger.ZERO, BigInteger.ZERO);

  /** How much of what the peer has given is not yet received here. */
  public long dueFrom(BigInteger peerGiven) {
    return unreceived(peerGiven).longValueExact();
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
