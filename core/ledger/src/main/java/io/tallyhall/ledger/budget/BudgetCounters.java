package io.tallyhall.ledger.budget;

import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * One holder's counters for one budget, or their sum over holders. A split hands over holds but not
 * these running totals, so {@link #held} and {@code openHolds} mean something only when summed over
 * the whole workspace. {@code admitted} and {@code freed} may wrap; their difference stays right.
 *
 * @param admitted everything ever charged or held
 * @param freed everything that holds ever gave back
 * @param overage work that was reported and did not fit; it stops at {@link Rules#MAX_AMOUNT}
 */
public record BudgetCounters(
    long free, long used, long admitted, long freed, long openHolds, long overage) {
  public static final BudgetCounters ZERO = new BudgetCounters(0, 0, 0, 0, 0, 0);

  public long held() {
    return admitted - freed - used;
  }

  public BudgetCounters plus(BudgetCounters other) {
    return new BudgetCounters(
        free + other.free,
        used + other.used,
        admitted + other.admitted,
        freed + other.freed,
        openHolds + other.openHolds,
        addOverage(overage, other.overage));
  }

  public void write(ByteWriter out) {
    out.varint(free).varint(used).varint(admitted).varint(freed).varint(openHolds).varint(overage);
  }

  public static BudgetCounters read(ByteReader in) {
    return new BudgetCounters(
        in.varint(), in.varint(), in.varint(), in.varint(), in.varint(), in.varint());
  }

  static BudgetCounters readVersion1(ByteReader in) {
    return new BudgetCounters(in.varint(), in.varint(), in.varint(), in.varint(), in.varint(), 0);
  }

  static long addOverage(long overage, long more) {
    return Math.min(overage + more, Rules.MAX_AMOUNT);
  }
}
