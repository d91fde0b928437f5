package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * What has paid for a final period. The first three add up to its {@code used}, less the room that
 * its refunds gave back.
 *
 * @param size with any that earlier periods rolled over
 * @param grants those that end with their period
 * @param credit grants with an expiry, even of never
 * @param creditExpired what expired unspent in the period, and has not been taken back
 * @param creditLeft what the period left to later ones
 */
public record PaidBy(long size, long grants, long credit, long creditExpired, long creditLeft) {
  /** If so, a row leaves it out. */
  public boolean isOnlyTheSize() {
    return (grants | credit | creditExpired | creditLeft) == 0;
  }

  public void write(ByteWriter out) {
    out.varint(size).varint(grants).varint(credit).varint(creditExpired).varint(creditLeft);
  }

  public static PaidBy read(ByteReader in) {
    return new PaidBy(in.varint(), in.varint(), in.varint(), in.varint(), in.varint());
  }
}
