package io.tallyhall.ledger.command;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;

/**
 * Keys within the bounds that ended by {@code throughMs} may be missing, though usage has them.
 *
 * @param restoredAtMs when the earlier restore that lost them finished; 0 if the last one lost them
 */
public record LostKeys(Bounds bounds, long throughMs, long restoredAtMs) {
  /** In the stored time, from cluster format 7. */
  private static final long EARLIER_RESTORE_FOLLOWS = 1L << 62;

  public LostKeys(Bounds bounds, long throughMs) {
    this(bounds, throughMs, 0);
  }

  /** The latest time of a key that may be missing at the position; the least long if none is. */
  public static long throughMsAt(List<LostKeys> losses, Position position) {
    long throughMs = Long.MIN_VALUE;
    for (LostKeys loss : losses) {
      if (loss.bounds.contains(position)) {
        throughMs = Math.max(throughMs, loss.throughMs);
      }
    }
    return throughMs;
  }

  /** The part that lies in {@code other}, which must overlap this. */
  public LostKeys within(Bounds other) {
    return new LostKeys(
        new Bounds(
            other.contains(bounds.first()) ? bounds.first() : other.first(),
            other.contains(bounds.last()) ? bounds.last() : other.last()),
        throughMs,
        restoredAtMs);
  }

  /** As the next restore takes it over from one that finished at that time. */
  public LostKeys inheritedFrom(long finishedAtMs) {
    return restoredAtMs == 0 ? new LostKeys(bounds, throughMs, finishedAtMs) : this;
  }

  public boolean covers(LostKeys other) {
    return bounds.covers(other.bounds)
        && throughMs >= other.throughMs
        && restoredAtMs == other.restoredAtMs;
  }

  public void write(ByteWriter out) {
    bounds.write(out);
    if (restoredAtMs == 0) {
      out.varint(throughMs);
    } else {
      out.varint(throughMs | EARLIER_RESTORE_FOLLOWS).varint(restoredAtMs);
    }
  }

  public static LostKeys read(ByteReader in) {
    Bounds bounds = Bounds.read(in);
    long throughMs = in.varint();
    return new LostKeys(
        bounds,
        throughMs & ~EARLIER_RESTORE_FOLLOWS,
        (throughMs & EARLIER_RESTORE_FOLLOWS) == 0 ? 0 : in.varint());
  }
}
