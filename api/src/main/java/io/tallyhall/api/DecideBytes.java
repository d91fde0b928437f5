package io.tallyhall.api;

import io.tallyhall.api.Request.Decide;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/** The fields of a decision call, as the binary protocol has them. */
public final class DecideBytes {
  // The flags of the options.
  private static final int HAS_PARTY = 1;
  private static final int HAS_OFFSET = 2;
  private static final int HAS_LABELS = 4;

  private DecideBytes() {}

  /** All but its op and its options. */
  public static void write(Decide call, ByteWriter out) {
    byte[] workspace = call.workspaceName().encoded;
    call.amounts().write(out.raw(workspace, 0, workspace.length).bytes(call.keyBytes()));
    out.varint(call.ttlMs()).bool(call.finishOnly()).varint(call.firstSentAtMs());
    if (call.op() == Op.RESERVE) {
      out.string(call.owner());
    } else if (call.op() == Op.REPORT) {
      call.growTo().write(out.bool(call.isFinal()));
    }
  }

  public static Decide read(Op op, ByteReader in) {
    Decide call =
        new Decide(
            op,
            WorkspaceName.read(in),
            in.bytes(),
            Amounts.read(in),
            in.varint(),
            in.bool(),
            in.varint(),
            op == Op.RESERVE ? Rules.decode(in.bytes()) : "");
    return op == Op.REPORT ? call.reporting(in.bool(), Amounts.read(in)) : call;
  }

  public static void writeOptions(Decide call, ByteWriter out) {
    out.varint(
        (call.party().isNone() ? 0 : HAS_PARTY)
            | (call.offset() == 0 ? 0 : HAS_OFFSET)
            | (call.labels().isEmpty() ? 0 : HAS_LABELS));
    if (!call.party().isNone()) {
      call.party().write(out);
    }
    if (call.offset() != 0) {
      out.varint(call.offset());
    }
    if (!call.labels().isEmpty()) {
      call.labels().write(out);
    }
  }

  /** Only for a call that has just been {@link #read}. */
  public static Decide readOptions(Decide call, ByteReader in) {
    int flags = in.upTo(HAS_PARTY | HAS_OFFSET | HAS_LABELS);
    return call.placed(
            (flags & HAS_PARTY) == 0 ? Party.NONE : Party.read(in),
            (flags & HAS_OFFSET) == 0 ? 0 : in.varint())
        .setLabels((flags & HAS_LABELS) == 0 ? Labels.NONE : Labels.read(in));
  }
}
