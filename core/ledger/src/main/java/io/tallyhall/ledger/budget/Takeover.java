package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * Takes the usage of a replaced limit off its successor's period.
 *
 * @param usageOfSuccessor when it took over
 * @param limitSetVersion the first in which the old limit is deleted
 * @param setAside of the successor's budget, while the usage has yet to be counted
 */
public record Takeover(
    Budget from, Budget to, long usageOfSuccessor, long limitSetVersion, long setAside) {
  void write(ByteWriter out) {
    from.write(out);
    to.write(out);
    out.varint(usageOfSuccessor).varint(limitSetVersion).varint(setAside);
  }

  static Takeover read(ByteReader in) {
    return new Takeover(Budget.read(in), Budget.read(in), in.varint(), in.varint(), in.varint());
  }

  /** The successor's, given what is used and held of the old limit. */
  public Adjustments adjustments(Account home, long usage) {
    Allotment old = home.peek(from);
    Adjustments before = home.peek(to).pool().adjustments();
    return before.takingOver(
        Adjustments.takenOver(
            old.ofSize(usage),
            old.pool().adjustments().takenOver(),
            usageOfSuccessor,
            before.takenOver()));
  }
}
