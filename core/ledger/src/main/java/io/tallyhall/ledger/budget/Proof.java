package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.List;

/**
 * Evidence that no more than each of {@code rooms} fits in the whole workspace, good while the
 * limit set has that version. Only with a proof may one holder of several deny or report a
 * shortfall.
 */
public record Proof(long limitSetVersion, List<Units> rooms) {
  public static final Proof NONE = new Proof(0, List.of());

  /**
   * Keeps even a workspace's sole holder from denying or reporting a shortfall, because expired
   * holds still take up its budget. No limit set has this version.
   */
  public static final Proof WITHHELD = new Proof(Long.MAX_VALUE, List.of());

  /** The most that can fit, or {@link Long#MAX_VALUE} if this proves nothing about that budget. */
  public long room(LimitSet limitSet, Budget budget) {
    if (limitSet.version() == limitSetVersion) {
      for (Units room : rooms) {
        if (room.budget().equals(budget)) {
          return room.amount();
        }
      }
    }
    return Long.MAX_VALUE;
  }

  public void write(ByteWriter out) {
    out.varint(limitSetVersion);
    if (limitSetVersion != 0) {
      out.list(rooms, Units::write);
    }
  }

  public static Proof read(ByteReader in) {
    long limitSetVersion = in.varint();
    return limitSetVersion == 0 ? NONE : new Proof(limitSetVersion, in.list(Units::read));
  }
}
