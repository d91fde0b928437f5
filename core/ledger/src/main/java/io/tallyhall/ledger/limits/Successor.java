package io.tallyhall.ledger.limits;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * Says where the counters of a replaced limit's period go on. No change visits the subjects, so
 * each row follows this when it is next used.
 */
public record Successor(long periodEndMs, CounterKey next) {
  void write(ByteWriter out) {
    out.varint(periodEndMs).varint(next.limit()).varint(next.periodEndMs());
  }

  static Successor read(ByteReader in) {
    return new Successor(
        in.varint(), new CounterKey(in.upTo(LimitSet.MAX_LIMITS_EVER), in.varint()));
  }
}
