package io.tallyhall.wire;

import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;

/** Encodings that requests and answers share. */
final class Fields {
  private Fields() {}

  /** A workspace or a key, whose bad bytes must be refused and not replaced. */
  static String readText(ByteReader in) {
    return Rules.decode(in.bytes());
  }

  static void writeNumber(long value, ByteWriter out) {
    out.varint(value);
  }

  static void writeString(String value, ByteWriter out) {
    out.string(value);
  }
}
