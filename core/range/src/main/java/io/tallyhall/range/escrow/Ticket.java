package io.tallyhall.range.escrow;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/** Covers the requests that one spell of one holder parked, up to a serial number. */
record Ticket(long spell, long serial) {
  static final Ticket NONE = new Ticket(0, 0);

  void write(ByteWriter out) {
    out.fixed64(spell).varint(serial);
  }

  static Ticket read(ByteReader in) {
    return new Ticket(in.fixed64(), in.varint());
  }
}
