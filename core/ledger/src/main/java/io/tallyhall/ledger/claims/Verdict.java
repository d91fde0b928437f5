package io.tallyhall.ledger.claims;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.List;

/**
 * Home's decision on a claim.
 *
 * @param deniedLine the index of the line that did not fit, if it was denied
 * @param overages by line, the work that did not fit; empty if all did
 * @param digest of its claim; 0 unless home has stored it, from cluster format 9
 */
public record Verdict(Kind kind, int deniedLine, List<Long> overages, long digest) {
  /** It comes before the stored kind. */
  private static final int DIGEST_FOLLOWS = 128;

  public Verdict(Kind kind, int deniedLine, List<Long> overages) {
    this(kind, deniedLine, overages, 0);
  }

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

  /** As home stores it. */
  public Verdict on(Claim claim) {
    return new Verdict(kind, deniedLine, overages, claim.digest());
  }

  /** After a loss, its claim's number may be another's. With no digest, only its shape can tell. */
  public boolean answers(Claim claim) {
    if (digest != 0) {
      return digest == claim.digest();
    }
    boolean admission = claim.use().isAdmission();
    return kind == Kind.DENIED
        ? admission && deniedLine < claim.lines().size()
        : overages.isEmpty() || (!admission && overages.size() == claim.lines().size());
  }

  public void write(ByteWriter out) {
    if (digest != 0) {
      out.u8(DIGEST_FOLLOWS).fixed64(digest);
    }
    writeWithoutDigest(out);
  }

  public void writeWithoutDigest(ByteWriter out) {
    out.u8(kind.ordinal()).varint(deniedLine).list(overages, (overage, to) -> to.varint(overage));
  }

  public static Verdict read(ByteReader in) {
    int first = in.u8();
    long digest = first == DIGEST_FOLLOWS ? in.fixed64() : 0;
    int kind = first == DIGEST_FOLLOWS ? in.u8() : first;
    if (kind >= KINDS.length) {
      throw new MalformedException("no verdict has the kind " + kind);
    }
    return new Verdict(
        KINDS[kind], in.upTo(LimitSet.MAX_LIVE_LIMITS), in.list(ByteReader::varint), digest);
  }
}
