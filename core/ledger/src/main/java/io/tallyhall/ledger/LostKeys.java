package io.tallyhall.ledger;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;

/** Keys within the bounds that ended by {@code throughMs} may be missing, though usage has them. */
public record LostKeys(Bounds bounds, long throughMs) {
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
        throughMs);
  }

  boolean covers(LostKeys other) {
    return bounds.covers(other.bounds) && throughMs >= other.throughMs;
  }

  void write(ByteWriter out) {
    bounds.write(out);
    out.varint(throughMs);
  }

  static LostKeys read(ByteReader in) {
    return new LostKeys(Bounds.read(in), in.varint());
  }
}
