package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.plan.LimitSet;
import java.util.List;

/**
 * Evidence that no more than each of {@code rooms} fits in the whole workspace, good while the plan
 * has that version. Only with a proof may one holder of several deny or report a shortfall.
 */
public record Proof(long planVersion, List<Units> rooms) {
  public static final Proof NONE = new Proof(0, List.of());

  /**
   * Keeps even a workspace's sole holder from denying or reporting a shortfall, because expired
   * holds still take up its budget. No plan has this version.
   */
  public static final Proof WITHHELD = new Proof(Long.MAX_VALUE, List.of());

  /** The most that can fit, or {@link Long#MAX_VALUE} if this proves nothing about that budget. */
  public long room(LimitSet plan, Budget budget) {
    if (plan.version() == planVersion) {
      for (Units room : rooms) {
        if (room.budget().equals(budget)) {
          return room.amount();
        }
      }
    }
    return Long.MAX_VALUE;
  }

  public void write(ByteWriter out) {
    out.varint(planVersion);
    if (planVersion != 0) {
      out.list(rooms, Units::write);
    }
  }

  public static Proof read(ByteReader in) {
    long planVersion = in.varint();
    return planVersion == 0 ? NONE : new Proof(planVersion, in.list(Units::read));
  }
}
