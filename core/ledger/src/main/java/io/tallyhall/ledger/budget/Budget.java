package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.LimitSet;

/** Names one limit's budget for one period. */
public record Budget(int limit, long periodStartMs) {
  public boolean isOf(int id, Allotment allotment) {
    return limit == id && periodStartMs == allotment.period().startMs();
  }

  public void write(ByteWriter out) {
    out.varint(limit).varint(periodStartMs);
  }

  public static Budget read(ByteReader in) {
    return new Budget(in.upTo(LimitSet.MAX_LIMITS_EVER), in.varint());
  }
}
