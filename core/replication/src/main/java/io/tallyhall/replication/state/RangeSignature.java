package io.tallyhall.replication.state;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/** By that generation, the range that began at {@code first} had committed this signer's entry. */
public record RangeSignature(Position first, long generation, long signer) {
  public void write(ByteWriter out) {
    first.write(out);
    out.varint(generation).fixed64(signer);
  }

  public static RangeSignature read(ByteReader in) {
    return new RangeSignature(Position.read(in), in.varint(), in.fixed64());
  }
}
