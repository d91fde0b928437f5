package io.tallyhall.ledger.budget;

import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * One holder's counters for one budget, or their sum over holders. A split hands over holds but not
 * these running totals, so {@code held} and {@code openHolds} mean something only when summed over
 * the whole workspace.
 *
 * @param overage work that was reported and did not fit; it stops at {@link Rules#MAX_AMOUNT}
 */
public record BudgetCounters(long free, long used, long held, long openHolds, long overage) {
  public static final BudgetCounters ZERO = new BudgetCounters(0, 0, 0, 0, 0);

  public BudgetCounters plus(BudgetCounters other) {
    return new BudgetCounters(
        free + other.free,
        used + other.used,
        held + other.held,
        openHolds + other.openHolds,
        addOverage(overage, other.overage));
  }

  public void write(ByteWriter out) {
    out.varint(free).varint(used).varint(held).varint(openHolds).varint(overage);
  }

  public static BudgetCounters read(ByteReader in) {
    return new BudgetCounters(in.varint(), in.varint(), in.varint(), in.varint(), in.varint());
  }

  static BudgetCounters readVersion1(ByteReader in) {
    long free = in.varint();
    long used = in.varint();
    long everAdmitted = in.varint();
    long everFreed = in.varint();
    return new BudgetCounters(free, used, everAdmitted - everFreed - used, in.varint(), 0);
  }

  static long addOverage(long overage, long more) {
    return Math.min(overage + more, Rules.MAX_AMOUNT);
  }
}
