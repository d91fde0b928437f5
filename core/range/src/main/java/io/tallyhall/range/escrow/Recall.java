package io.tallyhall.range.escrow;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * What home says of the requests that it has put off.
 *
 * @param throughMs it can now judge those that have waited since this time or longer
 * @param censusNanos how long its slowest holder takes to answer, which the others must outwait
 * @param endsThroughMs so may {@link LateEnds} until then, which home will merge; from format 8
 */
record Recall(long throughMs, long censusNanos, long endsThroughMs) {
  /** Before cluster format 6, home can say only one of these two. */
  static final Recall NONE = new Recall(0, 0, 0);

  static final Recall ALL = new Recall(Long.MAX_VALUE, 0, 0);

  /** It has a short form at the end of a message. */
  void write(ByteWriter out, boolean isLast) {
    out.bool(throughMs != 0);
    if (!isLast || (!equals(NONE) && !equals(ALL))) {
      out.varint(throughMs).varint(censusNanos);
    }
  }

  static Recall read(ByteReader in) {
    Recall plain = in.bool() ? ALL : NONE;
    return in.remaining() == 0 ? plain : new Recall(in.varint(), in.varint(), 0);
  }
}
