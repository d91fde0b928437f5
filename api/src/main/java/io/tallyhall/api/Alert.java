package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;

/**
 * Something that a limit with {@code alert_at} or {@code alert_below} tells the webhook.
 *
 * @param id the same in every repeat
 * @param percent 0 unless it is a threshold
 * @param usage the limit's row when it was raised
 * @param party whose row that is, if not the workspace's
 * @param balance 0 unless it is about a low balance
 */
public record Alert(
    Position id,
    Type type,
    long raisedAtMs,
    String workspace,
    int percent,
    LimitUsage usage,
    Party party,
    long balance) {
  /** For how long it is resent. */
  public static final long LIFE_MS = 24 * 3_600_000;

  // Added to the stored type from cluster format 8, so that other alerts keep their bytes.
  private static final int WITH_PARTY = 32;
  private static final int WITH_PAYERS = 64;

  /** The order is part of the disk format. */
  public enum Type {
    THRESHOLD,
    FIRST_DENIAL,
    FINAL,
    LOW_BALANCE
  }

  public Alert(
      Position id, Type type, long raisedAtMs, String workspace, int percent, LimitUsage usage) {
    this(id, type, raisedAtMs, workspace, percent, usage, Party.NONE, 0);
  }

  /** The range that owns this keeps it until it is taken. */
  public Position position() {
    return party.isNone() ? Position.home(workspace) : id;
  }

  public void write(ByteWriter out) {
    id.write(out);
    int flags = (party.isNone() ? 0 : WITH_PARTY) | (usage.paidBy() == null ? 0 : WITH_PAYERS);
    out.u8(type.ordinal() | flags).varint(raisedAtMs).string(workspace).varint(percent);
    usage.write(formOf(flags), out);
    if (!party.isNone()) {
      party.write(out);
    }
    if (type == Type.LOW_BALANCE) {
      out.varint(balance);
    }
  }

  public static Alert read(ByteReader in) {
    Position id = Position.read(in);
    int head = in.u8();
    int type = head & ~(WITH_PARTY | WITH_PAYERS);
    if (type >= Type.values().length) {
      throw new MalformedException("no alert has the type " + type);
    }
    return new Alert(
        id,
        Type.values()[type],
        in.varint(),
        in.string(),
        in.upTo(LimitExtras.HIGHEST_PERCENT),
        LimitUsage.read(formOf(head), in),
        (head & WITH_PARTY) == 0 ? Party.NONE : Party.read(in),
        type == Type.LOW_BALANCE.ordinal() ? in.varint() : 0);
  }

  private static LimitUsage.Form formOf(int flags) {
    return (flags & WITH_PAYERS) == 0 ? LimitUsage.Form.WHOLE : LimitUsage.Form.WITH_PAYERS;
  }
}
