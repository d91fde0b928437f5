package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * What a census found of a replaced soft limit that is about to be put again.
 *
 * @param limitVersion the limit's when the census began. While it stays, no new work is admitted.
 * @param sum over all holders
 */
public record ReturningUsage(Budget budget, long limitVersion, BudgetCounters sum) {
  public void write(ByteWriter out) {
    budget.write(out);
    sum.write(out.varint(limitVersion));
  }

  public static ReturningUsage read(ByteReader in) {
    return new ReturningUsage(Budget.read(in), in.varint(), BudgetCounters.read(in));
  }
}
