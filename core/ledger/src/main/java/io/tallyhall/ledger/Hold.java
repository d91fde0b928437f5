package io.tallyhall.ledger;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.Cost;
import io.tallyhall.ledger.limits.LimitSet;
import io.tallyhall.ledger.limits.Period;
import java.util.List;

/**
 * An open reservation. It is range state until it ends, and only then gets its record.
 *
 * @param rank with the position's workspace hash, names the account
 * @param owner the only one whose resends of the reserve are replayed while it is open
 * @param limits the ids of the limits that admitted it, which are those that settle it
 * @param periods where each of them admitted it; a split may take it to a range without them
 */
public record Hold(
    Position position,
    int rank,
    byte[] key,
    String owner,
    Cost cost,
    int[] limits,
    List<Period> periods,
    long decidedAtMs,
    long expiresAtMs)
    implements KeyState {
  Hold expiringAt(long timeMs) {
    return new Hold(position, rank, key, owner, cost, limits, periods, decidedAtMs, timeMs);
  }

  /** Adds what version 1 did not write. */
  Hold with(List<Period> newPeriods, String newOwner) {
    return new Hold(
        position, rank, key, newOwner, cost, limits, newPeriods, decidedAtMs, expiresAtMs);
  }

  void write(ByteWriter out) {
    position.write(out);
    out.varint(rank).bytes(key);
    cost.write(out);
    out.varint(limits.length);
    for (int limit : limits) {
      out.varint(limit);
    }
    out.varint(decidedAtMs).varint(expiresAtMs);
    for (Period period : periods) {
      out.varint(decidedAtMs - period.startMs()).varint(period.endMs() - decidedAtMs);
    }
    out.string(owner);
  }

  static Hold read(ByteReader in) {
    return read(in, true);
  }

  /** All that version 1 wrote. */
  static Hold readWithoutPeriods(ByteReader in) {
    return read(in, false);
  }

  /** Of a hold that is known to be at {@code position}. */
  static HoldTerms readTerms(Position position, ByteReader in) {
    in.skip(Position.BYTES);
    int rank = in.upTo(Integer.MAX_VALUE);
    in.skipBytes();
    return readAfterKey(position, rank, in);
  }

  private static Hold read(ByteReader in, boolean withPeriods) {
    Position position = Position.read(in);
    int rank = in.upTo(Integer.MAX_VALUE);
    byte[] key = in.bytes();
    HoldTerms terms = readAfterKey(position, rank, in);
    long decidedAtMs = terms.decidedAtMs();
    Period[] periods = new Period[withPeriods ? terms.limits().length : 0];
    for (int i = 0; i < periods.length; i++) {
      periods[i] = new Period(decidedAtMs - in.varint(), decidedAtMs + in.varint());
    }
    String owner = withPeriods ? in.string() : "";
    return new Hold(
        position,
        rank,
        key,
        owner,
        terms.cost(),
        terms.limits(),
        List.of(periods),
        decidedAtMs,
        terms.expiresAtMs());
  }

  private static HoldTerms readAfterKey(Position position, int rank, ByteReader in) {
    return new HoldTerms(position, rank, Cost.read(in), readLimits(in), in.varint(), in.varint());
  }

  private static int[] readLimits(ByteReader in) {
    int[] limits = new int[in.count()];
    for (int i = 0; i < limits.length; i++) {
      limits[i] = in.upTo(LimitSet.MAX_LIMITS_EVER);
    }
    return limits;
  }
}
