package io.tallyhall.api;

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

  /** The order is part of the disk format. */
  public enum Type {
    THRESHOLD,
    FIRST_DENIAL,
    FINAL
  }

  public void write(ByteWriter out) {
    id.write(out);
    out.u8(type.ordinal()).varint(raisedAtMs).string(workspace).varint(percent);
    usage.write(LimitUsage.Form.WHOLE, out);
  }

  public static Alert read(ByteReader in) {
    return new Alert(
        Position.read(in),
        in.oneOf(Type.values()),
        in.varint(),
        in.string(),
        in.upTo(LimitExtras.HIGHEST_PERCENT),
        LimitUsage.read(LimitUsage.Form.WHOLE, in));
  }
}
