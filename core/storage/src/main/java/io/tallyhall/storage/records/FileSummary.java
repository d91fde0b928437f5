package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * What the manifest says of a record file, which is its blocks, then its index, then its filter.
 *
 * @param checksum of the index and the filter
 */
record FileSummary(
    long id,
    long windowMs,
    long newestMs,
    long records,
    Bounds bounds,
    long blockBytes,
    int indexBytes,
    long filterBytes,
    int checksum) {
  long fileBytes() {
    return blockBytes + memoryBytes();
  }

  long memoryBytes() {
    return indexBytes + filterBytes;
  }

  void write(ByteWriter out) {
    out.varint(id).varint(windowMs).varint(newestMs).varint(records);
    bounds.write(out);
    out.varint(blockBytes)
        .varint(indexBytes)
        .varint(filterBytes)
        .varint(Integer.toUnsignedLong(checksum));
  }

  static FileSummary read(ByteReader in) {
    return new FileSummary(
        in.varint(),
        in.varint(),
        in.varint(),
        in.varint(),
        Bounds.read(in),
        in.varint(),
        in.upTo(Integer.MAX_VALUE),
        in.varint(),
        (int) in.varint());
  }
}
