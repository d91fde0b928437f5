package io.tallyhall.raft;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * The last thing that a replica stores before a clean stop. If {@code holder} still has the same
 * value at the next start, no run has used the disk since, so the replica has forgotten nothing.
 *
 * @param membership the entry that set the group's members, and was committed
 */
public record Seal(long holder, long value, LogId membership) {
  /**
   * How long a seal can be redeemed, and so how long a vouch past its holder takes. A longer life
   * would cover slower restarts beside a dead node, and delay that vouch as much.
   */
  public static final long LIFE_MILLIS = 30_000;

  /** Stored over a seal that no run can redeem any more. */
  public static final Seal SPENT = new Seal(Raft.NOBODY, 0, LogId.NONE);

  public static boolean hasExpired(long sinceMillis, long nowMillis) {
    return nowMillis - sinceMillis >= LIFE_MILLIS;
  }

  public void write(ByteWriter out) {
    membership.write(out.fixed64(holder).fixed64(value));
  }

  public static Seal read(ByteReader in) {
    return new Seal(in.fixed64(), in.fixed64(), LogId.read(in));
  }
}
