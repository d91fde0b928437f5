package io.tallyhall.ledger.budget;

import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * One holder's counters for one budget, or their sum over holders. A split hands over holds but not
 * these running totals, so {@code held} and {@code openHolds} mean something only when summed over
 * the whole workspace.
 *
 * @param overage work that was reported and did not fit, whether or not it has been repaid since
 * @param workAtRaise what was billed when the holder last learnt of a raise of a limit with alerts
 * @param lateWork of holds that ended after the period, in a split workspace with {@code
 *     alert_below}
 */
public record BudgetCounters(
    long free,
    long used,
    long held,
    long openHolds,
    long overage,
    Refunded refunded,
    Denials denials,
    long workAtRaise,
    long lateWork) {
  public static final BudgetCounters ZERO = new BudgetCounters(0, 0, 0, 0, 0);

  /** Up to the greatest amount of it may have been repaid, and as much may still be read. */
  public static final long MOST_OVERAGE = 2 * Rules.MAX_AMOUNT;

  /** Set in a stored overage if refunds follow, so that all other counters keep their bytes. */
  private static final long REFUNDS_FOLLOW = 1L << 62;

  private static final long DENIAL_FOLLOWS = 1L << 61;
  private static final long RAISE_FOLLOWS = 1L << 60;
  private static final long LATE_WORK_FOLLOWS = 1L << 59;

  public BudgetCounters(
      long free, long used, long held, long openHolds, long overage, Refunded refunded) {
    this(free, used, held, openHolds, overage, refunded, Denials.NONE, 0, 0);
  }

  public BudgetCounters(long free, long used, long held, long openHolds, long overage) {
    this(free, used, held, openHolds, overage, Refunded.NONE);
  }

  public BudgetCounters plus(BudgetCounters other) {
    return new BudgetCounters(
        free + other.free,
        used + other.used,
        held + other.held,
        openHolds + other.openHolds,
        Math.min(overage + other.overage, MOST_OVERAGE),
        refunded.plus(other.refunded),
        denials.plus(other.denials),
        Math.min(workAtRaise + other.workAtRaise, MOST_OVERAGE),
        Math.min(lateWork + other.lateWork, MOST_OVERAGE));
  }

  BudgetCounters withOverageUpTo(long most) {
    return overage <= most
        ? this
        : new BudgetCounters(
            free, used, held, openHolds, most, refunded, denials, workAtRaise, lateWork);
  }

  public void write(ByteWriter out) {
    out.varint(free).varint(used).varint(held).varint(openHolds);
    out.varint(
        overage
            | (refunded.amount() == 0 ? 0 : REFUNDS_FOLLOW)
            | (denials.equals(Denials.NONE) ? 0 : DENIAL_FOLLOWS)
            | (workAtRaise == 0 ? 0 : RAISE_FOLLOWS)
            | (lateWork == 0 ? 0 : LATE_WORK_FOLLOWS));
    if (refunded.amount() != 0) {
      refunded.write(out);
    }
    if (!denials.equals(Denials.NONE)) {
      denials.write(out);
    }
    if (workAtRaise != 0) {
      out.varint(workAtRaise);
    }
    if (lateWork != 0) {
      out.varint(lateWork);
    }
  }

  public static BudgetCounters read(ByteReader in) {
    long free = in.varint();
    long used = in.varint();
    long held = in.varint();
    long openHolds = in.varint();
    long overage = in.varint();
    Refunded refunded = (overage & REFUNDS_FOLLOW) == 0 ? Refunded.NONE : Refunded.read(in);
    return new BudgetCounters(
        free,
        used,
        held,
        openHolds,
        overage & ~(REFUNDS_FOLLOW | DENIAL_FOLLOWS | RAISE_FOLLOWS | LATE_WORK_FOLLOWS),
        refunded,
        (overage & DENIAL_FOLLOWS) == 0 ? Denials.NONE : Denials.read(in),
        (overage & RAISE_FOLLOWS) == 0 ? 0 : in.varint(),
        (overage & LATE_WORK_FOLLOWS) == 0 ? 0 : in.varint());
  }

  static BudgetCounters readVersion1(ByteReader in) {
    long free = in.varint();
    long used = in.varint();
    long everAdmitted = in.varint();
    long everFreed = in.varint();
    return new BudgetCounters(free, used, everAdmitted - everFreed - used, in.varint(), 0);
  }
}
