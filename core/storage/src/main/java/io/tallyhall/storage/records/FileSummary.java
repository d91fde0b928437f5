package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * What the manifest says of a record file, which is its blocks, then its index, then its filter.
 *
 * @param checksum of the index and the filter
 * @param closed it has a {@link RibbonFilter}, and is merged only once its window is past
 * @param origin the {@link #fingerprint} under which it was copied here, or 0
 */
record FileSummary(
    long id,
    Window window,
    long newestMs,
    long records,
    Bounds bounds,
    long blockBytes,
    int indexBytes,
    long filterBytes,
    int checksum,
    boolean closed,
    long origin) {
  /** Wide records count as one for each so many bytes. */
  static final int BYTES_PER_WEIGHT = 64;

  long windowMs() {
    return window.startMs();
  }

  RecordSpan span() {
    return new RecordSpan(bounds, window.startMs(), newestMs);
  }

  long weight() {
    return Math.max(records, blockBytes / BYTES_PER_WEIGHT);
  }

  /**
   * Names the records that the file has of a span which it overlaps. On any node, the same name
   * means the same records.
   */
  long fingerprint(RecordSpan wanted) {
    long whole = origin != 0 ? origin : hash(Row.hash(checksum, records, blockBytes), span());
    return wanted.covers(span()) ? whole : hash(whole, span().intersect(wanted));
  }

  private static long hash(long seed, RecordSpan span) {
    long placed = Row.hash(seed, Row.hash(span.bounds().first()), Row.hash(span.bounds().last()));
    return Row.hash(placed, span.fromMs(), span.throughMs());
  }

  /** Whether it says anything that {@link #write} leaves out. */
  boolean hasLayout() {
    return window.level() > 0 || closed || origin != 0;
  }

  void writeLayout(ByteWriter out) {
    out.varint(window.level()).bool(closed).fixed64(origin);
  }

  FileSummary withLayout(ByteReader in) {
    Window stored = new Window(windowMs(), in.upTo(Window.MAX_LEVEL));
    return new FileSummary(
        id,
        stored,
        newestMs,
        records,
        bounds,
        blockBytes,
        indexBytes,
        filterBytes,
        checksum,
        in.bool(),
        in.fixed64());
  }

  long fileBytes() {
    return blockBytes + memoryBytes();
  }

  long memoryBytes() {
    return indexBytes + filterBytes;
  }

  void write(ByteWriter out) {
    out.varint(id).varint(windowMs()).varint(newestMs).varint(records);
    bounds.write(out);
    out.varint(blockBytes)
        .varint(indexBytes)
        .varint(filterBytes)
        .varint(Integer.toUnsignedLong(checksum));
  }

  static FileSummary read(ByteReader in) {
    return new FileSummary(
        in.varint(),
        new Window(in.varint(), 0),
        in.varint(),
        in.varint(),
        Bounds.read(in),
        in.varint(),
        in.upTo(Integer.MAX_VALUE),
        in.varint(),
        (int) in.varint(),
        false,
        0);
  }
}
