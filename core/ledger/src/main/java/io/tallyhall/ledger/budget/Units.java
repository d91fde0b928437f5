package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/** An amount of one budget. */
public record Units(Budget budget, long amount) {
  public void write(ByteWriter out) {
    budget.write(out);
    out.varint(amount);
  }

  public static Units read(ByteReader in) {
    return new Units(Budget.read(in), in.varint());
  }
}
