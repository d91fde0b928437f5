package io.tallyhall.ledger;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.plan.Cost;
import io.tallyhall.ledger.plan.Plan;
import java.util.Arrays;

/**
 * An open reservation. It is range state until it ends, and only then gets its record.
 *
 * @param rank with the position's workspace hash, names the account
 * @param limits the ids of the limits that admitted it, which are those that settle it
 */
public record Hold(
    Position position,
    int rank,
    byte[] key,
    Cost cost,
    int[] limits,
    long decidedAtMs,
    long expiresAtMs)
    implements KeyState {
  Hold expiringAt(long timeMs) {
    return new Hold(position, rank, key, cost, limits, decidedAtMs, timeMs);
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
  }

  static Position positionOf(byte[] written) {
    return Position.read(new ByteReader(written));
  }

  static Hold read(ByteReader in) {
    return new Hold(
        Position.read(in),
        in.upTo(Integer.MAX_VALUE),
        in.bytes(),
        Cost.read(in),
        readLimits(in),
        in.varint(),
        in.varint());
  }

  private static int[] readLimits(ByteReader in) {
    int[] limits = new int[in.count()];
    Arrays.setAll(limits, _ -> in.upTo(Plan.MAX_LIMITS_EVER));
    return limits;
  }
}
