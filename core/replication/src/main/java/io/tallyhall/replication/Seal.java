package io.tallyhall.replication;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/**
 * Stops a range, so that its left neighbour can absorb it. That may happen only while the neighbour
 * has this generation, so the neighbour's log decides between the merge and its end.
 */
public record Seal(long into, long generation) {
  public byte[] encode() {
    return new ByteWriter().fixed64(into).varint(generation).toArray();
  }

  public static Seal decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new Seal(in.fixed64(), in.varint());
  }
}
