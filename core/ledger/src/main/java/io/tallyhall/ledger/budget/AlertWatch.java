package io.tallyhall.ledger.budget;

import io.tallyhall.api.LimitExtras;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * What has been said of one period of a limit with alerts. Home keeps it until the period is final.
 *
 * @param lookAtMs when home must look at the period even if nothing happens
 * @param toldPercent no threshold up to this is armed
 * @param cap the period's limit at the last look
 * @param roseIn the limit set's version when that last rose
 * @param denialsFrom a denial in this version of the limit set or a later one raises an alert
 * @param rearmings tells the alerts of one kind apart
 */
public record AlertWatch(
    Budget budget,
    long lookAtMs,
    int toldPercent,
    long cap,
    long roseIn,
    long denialsFrom,
    long rearmings) {
  private static final long DISARMED = Long.MAX_VALUE;

  public static AlertWatch of(Budget budget, long lookAtMs, long cap) {
    return new AlertWatch(budget, lookAtMs, 0, cap, 0, 1, 0);
  }

  public AlertWatch lookingAt(long timeMs) {
    return new AlertWatch(budget, timeMs, toldPercent, cap, roseIn, denialsFrom, rearmings);
  }

  /** With the period's limit as that version of the limit set has it. */
  public AlertWatch withCap(long newCap, long version) {
    if (newCap <= cap) {
      return new AlertWatch(budget, lookAtMs, toldPercent, newCap, roseIn, denialsFrom, rearmings);
    }
    return new AlertWatch(
        budget,
        lookAtMs,
        toldPercent,
        newCap,
        version,
        Math.min(denialsFrom, version),
        rearmings + (denialsFrom == DISARMED ? 1 : 0));
  }

  public AlertWatch withToldPercent(int percent) {
    return new AlertWatch(
        budget,
        lookAtMs,
        percent,
        cap,
        roseIn,
        denialsFrom,
        rearmings + (percent < toldPercent ? 1 : 0));
  }

  /** A census may bring word of a denial only after the limit has risen again. */
  public AlertWatch afterDenialIn(long version) {
    return version < roseIn
        ? new AlertWatch(budget, lookAtMs, toldPercent, cap, roseIn, roseIn, rearmings + 1)
        : new AlertWatch(budget, lookAtMs, toldPercent, cap, roseIn, DISARMED, rearmings);
  }

  void write(ByteWriter out) {
    budget.write(out);
    out.varint(lookAtMs)
        .varint(toldPercent)
        .varint(cap)
        .varint(roseIn)
        .varint(denialsFrom)
        .varint(rearmings);
  }

  static AlertWatch read(ByteReader in) {
    return new AlertWatch(
        Budget.read(in),
        in.varint(),
        in.upTo(LimitExtras.HIGHEST_PERCENT),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint());
  }
}
