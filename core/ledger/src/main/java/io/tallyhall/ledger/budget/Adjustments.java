package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * What a period's limit is made of, beside its size and its grants.
 *
 * @param takenOver usage of the limit that this one replaced, which comes off the size
 */
public record Adjustments(long takenOver) {
  public static final Adjustments NONE = new Adjustments(0);

  long capFor(long size) {
    return Math.max(0, size - takenOver);
  }

  void write(ByteWriter out) {
    out.varint(takenOver);
  }

  static Adjustments read(ByteReader in) {
    return new Adjustments(in.varint());
  }
}
