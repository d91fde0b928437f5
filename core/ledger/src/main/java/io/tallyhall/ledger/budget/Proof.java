package io.tallyhall.ledger.budget;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;

/**
 * Evidence that no more than each of {@code rooms} fits in the whole workspace, good while the
 * account has that {@link Account#roomVersion}. Only with a proof may one holder of several deny or
 * report a shortfall.
 */
public record Proof(long version, List<Units> rooms) implements Evidence {
  public static final Proof NONE = new Proof(0, List.of());

  /**
   * Keeps even a workspace's sole holder from denying or reporting a shortfall, because expired
   * holds still take up its budget. No account has this version.
   */
  public static final Proof WITHHELD = new Proof(Long.MAX_VALUE, List.of());

  /** A workspace's sole holder needs no proof, since it has all there is. */
  @Override
  public long room(Account account, int limit, Allotment own) {
    return account.isShared() || version == WITHHELD.version
        ? provenRoom(account, limit, own)
        : own.free();
  }

  public long provenRoom(Account account, int limit, Allotment own) {
    if (account.roomVersion() == version) {
      for (Units room : rooms) {
        if (room.budget().isOf(limit, own)) {
          return room.amount();
        }
      }
    }
    return Long.MAX_VALUE;
  }

  public void write(ByteWriter out) {
    out.varint(version);
    if (version != 0) {
      out.list(rooms, Units::write);
    }
  }

  public static Proof read(ByteReader in) {
    long version = in.varint();
    return version == 0 ? NONE : new Proof(version, in.list(Units::read));
  }
}
