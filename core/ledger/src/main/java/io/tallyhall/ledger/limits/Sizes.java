package io.tallyhall.ledger.limits;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.List;

/**
 * The size that a limit gives each subject or member, or that an override gives one. Counters are
 * not visited when it changes, so it keeps the size that the last period ended with.
 *
 * @param earlier the size of the periods that ended by {@code fromMs}
 * @param earlierLineage the lineage of those periods
 * @param peaks empty in an override
 */
public record Sizes(
    Lineage lineage,
    long size,
    long fromMs,
    long earlier,
    Lineage earlierLineage,
    List<Peak> peaks) {
  /** In an override: the limit's size applies. */
  public static final long UNSET = -1;

  public static Sizes of(Lineage lineage, long size) {
    return new Sizes(lineage, size, 0, size, lineage, List.of());
  }

  public long in(long periodEndMs) {
    return periodEndMs <= fromMs ? earlier : size;
  }

  public Lineage lineageIn(long periodEndMs) {
    return periodEndMs <= fromMs ? earlierLineage : lineage;
  }

  /** For the period that starts then, and for all later ones. */
  public Sizes resized(long newSize, long periodStartMs) {
    return periodStartMs > fromMs
        ? new Sizes(lineage, newSize, periodStartMs, size, lineage, peaks)
        : new Sizes(lineage, newSize, fromMs, earlier, earlierLineage, peaks);
  }

  /** An override as it applies in that stint. An older stint's periods mean nothing there. */
  public Sizes carriedInto(Lineage stint) {
    return stint.equals(lineage) ? this : of(stint, size);
  }

  Sizes withPeaks(List<Peak> others) {
    return new Sizes(lineage, size, fromMs, earlier, earlierLineage, others);
  }

  Sizes withoutOldestPeak() {
    return withPeaks(peaks.subList(1, peaks.size()));
  }

  Sizes ofLineage(Lineage other) {
    return new Sizes(other, size, fromMs, earlier, earlierLineage, peaks);
  }

  public void write(ByteWriter out) {
    out.varint(lineage.first()).varint(lineage.stint() ^ lineage.first());
    out.varint(size + 1).varint(fromMs).varint(earlier + 1);
    out.varint(earlierLineage.first() ^ lineage.first());
    out.varint(earlierLineage.stint() ^ lineage.stint());
    out.list(peaks, Peak::write);
  }

  public static Sizes read(ByteReader in) {
    long first = in.varint();
    long stint = in.varint() ^ first;
    return new Sizes(
        new Lineage(first, stint),
        in.varint() - 1,
        in.varint(),
        in.varint() - 1,
        new Lineage(in.varint() ^ first, in.varint() ^ stint),
        in.list(Peak::read));
  }
}
