package io.tallyhall.ledger.budget;

import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * The refunds of one period. Both sums stop at {@link Rules#MAX_AMOUNT}.
 *
 * @param room the part that was billed in the same period, and so has raised its limit
 */
public record Refunded(long amount, long room) {
  public static final Refunded NONE = new Refunded(0, 0);

  public Refunded plus(Refunded other) {
    return other.amount == 0
        ? this
        : new Refunded(
            Math.min(amount + other.amount, Rules.MAX_AMOUNT),
            Math.min(room + other.room, Rules.MAX_AMOUNT));
  }

  public void write(ByteWriter out) {
    out.varint(amount).varint(room);
  }

  public static Refunded read(ByteReader in) {
    return new Refunded(in.varint(), in.varint());
  }
}
