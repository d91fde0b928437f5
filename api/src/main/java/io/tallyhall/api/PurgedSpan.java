package io.tallyhall.api;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;

/** A time in which periods of purged workspaces ended, so that its invoices lack their usage. */
public record PurgedSpan(long fromMs, long throughMs) {
  public void write(ByteWriter out) {
    out.varint(fromMs).varint(throughMs);
  }

  public static PurgedSpan read(ByteReader in) {
    var span = new PurgedSpan(in.varint(), in.varint());
    if (span.fromMs > span.throughMs) {
      throw new MalformedException("a span of purged periods ends before it begins");
    }
    return span;
  }
}
