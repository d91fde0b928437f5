package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;

/** So many periods of a limit, none of them stored, make up that span. Each of them rolls over. */
public record IdleRun(int limit, Period span, long periods) {
  public void write(ByteWriter out) {
    span.write(out.varint(limit));
    out.varint(periods);
  }

  public static IdleRun read(ByteReader in) {
    return new IdleRun(in.upTo(LimitSet.MAX_LIMITS_EVER), Period.read(in), in.varint());
  }
}
