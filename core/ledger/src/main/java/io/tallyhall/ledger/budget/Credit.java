package io.tallyhall.ledger.budget;

import io.tallyhall.api.Answer;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * A grant that outlasts its period, as one period has it.
 *
 * @param share how much of it is in this period's limit
 * @param takenBack what its deletion answered, or {@link #NOT_TAKEN_BACK}, or {@link
 *     #BEING_TAKEN_BACK}
 */
public record Credit(
    String key, long amount, long expiresAtMs, long grantedInMs, long share, long takenBack) {
  /** Of the credit that a limit's unspent size has become. */
  public static final String ROLLOVER_KEY = "rollover";

  private static final long NOT_TAKEN_BACK = -1;

  /** It can no longer be spent, but what has been spent of it is yet to be counted. */
  private static final long BEING_TAKEN_BACK = -2;

  /** {@code grantedInMs} is the start of the period that gets it. */
  public static Credit of(String key, long amount, long expiresAtMs, long grantedInMs) {
    return new Credit(key, amount, expiresAtMs, grantedInMs, amount, NOT_TAKEN_BACK);
  }

  public boolean isRollover() {
    return key.equals(ROLLOVER_KEY) && takenBack == NOT_TAKEN_BACK;
  }

  public boolean isTakenBack() {
    return takenBack >= 0;
  }

  public boolean isBeingTakenBack() {
    return takenBack == BEING_TAKEN_BACK;
  }

  /** From when it must be taken out of its period's limit; never, if there is nothing to take. */
  public long endsAtMs() {
    return isBeingTakenBack() ? 0 : share > 0 ? expiresAtMs : Answer.NEVER;
  }

  Credit beingTakenBack() {
    return new Credit(key, amount, expiresAtMs, grantedInMs, share, BEING_TAKEN_BACK);
  }

  public Credit withShare(long newShare) {
    return new Credit(key, amount, expiresAtMs, grantedInMs, newShare, takenBack);
  }

  public Credit expiringBy(long timeMs) {
    return new Credit(key, amount, Math.min(expiresAtMs, timeMs), grantedInMs, share, takenBack);
  }

  Credit asTakenBack(long unspent) {
    return new Credit(key, amount, expiresAtMs, grantedInMs, 0, unspent);
  }

  void write(ByteWriter out) {
    out.string(key)
        .varint(amount)
        .varint(expiresAtMs)
        .varint(grantedInMs)
        .varint(share)
        .varint(takenBack - BEING_TAKEN_BACK);
  }

  static Credit read(ByteReader in) {
    return new Credit(
        in.string(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint() + BEING_TAKEN_BACK);
  }
}
