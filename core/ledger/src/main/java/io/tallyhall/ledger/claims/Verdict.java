package io.tallyhall.ledger.claims;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.List;

/**
 * Home's decision on a claim.
 *
 * @param deniedLine the index of the line that did not fit, if it was denied
 * @param overages by line, the work that did not fit; empty if all did
 */
public record Verdict(Kind kind, int deniedLine, List<Long> overages) {
  /** The order is part of the disk format. */
  public enum Kind {
    GRANTED,
    DENIED,
    /** A pool is short, but budget may lie elsewhere. Nothing was paid. */
    AGAIN
  }

  public static final Verdict GRANTED = new Verdict(Kind.GRANTED, 0, List.of());
  public static final Verdict AGAIN = new Verdict(Kind.AGAIN, 0, List.of());

  private static final Kind[] KINDS = Kind.values();

  public long overage(int line) {
    return overages.isEmpty() ? 0 : overages.get(line);
  }

  public void write(ByteWriter out) {
    out.u8(kind.ordinal()).varint(deniedLine).list(overages, (overage, to) -> to.varint(overage));
  }

  public static Verdict read(ByteReader in) {
    return new Verdict(
        in.oneOf(KINDS), in.upTo(LimitSet.MAX_LIVE_LIMITS), in.list(ByteReader::varint));
  }
}
