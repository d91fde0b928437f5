package io.tallyhall.ledger.limits;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * The size that a limit gives each subject or member, or that an override gives one. Counters are
 * not visited when it changes, so it keeps the size that the last period ended with.
 *
 * @param lineage ties an override to its limit. It changes when the limit is deleted and put again
 * @param earlier the size of the periods that ended by {@code fromMs}
 */
public record Sizes(long lineage, long size, long fromMs, long earlier) {
  /** In an override: the limit's size applies. */
  public static final long UNSET = -1;

  public static Sizes of(long lineage, long size) {
    return new Sizes(lineage, size, 0, size);
  }

  public long in(long periodEndMs) {
    return periodEndMs <= fromMs ? earlier : size;
  }

  /** For the period that starts then, and for all later ones. */
  public Sizes resized(long newSize, long periodStartMs) {
    return periodStartMs > fromMs
        ? new Sizes(lineage, newSize, periodStartMs, size)
        : new Sizes(lineage, newSize, fromMs, earlier);
  }

  Sizes ofLineage(long other) {
    return new Sizes(other, size, fromMs, earlier);
  }

  public void write(ByteWriter out) {
    out.varint(lineage).varint(size + 1).varint(fromMs).varint(earlier + 1);
  }

  public static Sizes read(ByteReader in) {
    return new Sizes(in.varint(), in.varint() - 1, in.varint(), in.varint() - 1);
  }
}
