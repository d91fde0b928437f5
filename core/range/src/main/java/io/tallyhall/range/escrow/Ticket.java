package io.tallyhall.range.escrow;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/** Names the requests that one {@link Holder} object has parked, up to a serial number. */
record Ticket(long incarnation, long serial) {
  static final Ticket NONE = new Ticket(0, 0);

  void write(ByteWriter out) {
    out.fixed64(incarnation).varint(serial);
  }

  static Ticket read(ByteReader in) {
    return new Ticket(in.fixed64(), in.varint());
  }
}
