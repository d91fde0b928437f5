package io.tallyhall.api;

import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * Something that a limit with {@code alert_at} tells the webhook.
 *
 * @param id the same in every repeat
 * @param percent 0 unless it is a threshold
 * @param usage the limit's row when it was raised
 */
public record Alert(
    Position id, Type type, long raisedAtMs, String workspace, int percent, LimitUsage usage) {
  /** For how long it is resent. */
  public static final long LIFE_MS = 24 * 3_600_000;

  /** Added to the stored type from cluster format 8, so that other alerts keep their bytes. */
  private static final int WITH_PAYERS = 64;

  /** The order is part of the disk format. */
  public enum Type {
    THRESHOLD,
    FIRST_DENIAL,
    FINAL
  }

  public void write(ByteWriter out) {
    id.write(out);
    int flags = usage.paidBy() == null ? 0 : WITH_PAYERS;
    out.u8(type.ordinal() | flags).varint(raisedAtMs).string(workspace).varint(percent);
    usage.write(formOf(flags), out);
  }

  public static Alert read(ByteReader in) {
    Position id = Position.read(in);
    int head = in.u8();
    int type = head & ~WITH_PAYERS;
    if (type >= Type.values().length) {
      throw new MalformedException("no alert has the type " + type);
    }
    return new Alert(id, Type.values()[type],
        in.varint(),
        in.string(),
        in.upTo(LimitExtras.HIGHEST_PERCENT),
        LimitUsage.read(formOf(head), in));
  }

  private static LimitUsage.Form formOf(int flags) {
    return (flags & WITH_PAYERS) == 0 ? LimitUsage.Form.WHOLE : LimitUsage.Form.WITH_PAYERS;
  }
}
