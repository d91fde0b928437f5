package io.tallyhall.ledger.limits;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A size that a limit gave each subject until it was cut. It has repaid overage also in the rows
 * that nobody visited meanwhile.
 *
 * @param cutIn the limit's version that ended it
 * @param lineageBegunIn the version before which every override had ended by then
 * @param hadOtherSoftness whether it was a soft successor's size and this limit is hard, or the
 *     reverse; from cluster format 7
 */
public record Peak(
    long size,
    long periodEndMs,
    long cutIn,
    long lineageBegunIn,
    long cutAtMs,
    boolean hadOtherSoftness) {
  /** A cut that would make more is refused. */
  public static final int MOST = 256;

  static final int FORMAT_6_MOST = 8;

  /** Set in a stored size. */
  private static final long OTHER_SOFTNESS = 1L << 62;

  /** Adds it, and drops those that it covers and those from before the last period. */
  List<Peak> after(List<Peak> earlier, long periodStartMs) {
    List<Peak> kept = new ArrayList<>(earlier);
    kept.removeIf(
        it ->
            it.periodEndMs < periodStartMs
                || (it.periodEndMs == periodEndMs
                    && it.size <= size
                    && it.hadOtherSoftness == hadOtherSoftness));
    kept.add(this);
    return List.copyOf(kept);
  }

  /** By another limit, which may differ in being soft. */
  Peak asSeenIn(long otherEndMs, boolean differsInSoftness) {
    return new Peak(
        size, otherEndMs, cutIn, lineageBegunIn, cutAtMs, hadOtherSoftness != differsInSoftness);
  }

  void write(ByteWriter out) {
    out.varint(size | (hadOtherSoftness ? OTHER_SOFTNESS : 0))
        .varint(periodEndMs)
        .varint(cutIn)
        .varint(lineageBegunIn)
        .varint(cutAtMs);
  }

  static Peak read(ByteReader in) {
    long size = in.varint();
    return new Peak(
        size & ~OTHER_SOFTNESS,
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint(),
        (size & OTHER_SOFTNESS) != 0);
  }
}
