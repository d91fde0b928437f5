package io.tallyhall.wire;

import io.tallyhall.api.Rules;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodings that requests and answers share. */
final class Fields {
  private Fields() {}

  static <T> void writeOptional(
      @Nullable T value, ByteWriter out, BiConsumer<T, ByteWriter> write) {
    out.bool(value != null);
    if (value != null) {
      write.accept(value, out);
    }
  }

  static <T> @Nullable T readOptional(ByteReader in, Function<ByteReader, T> read) {
    return in.bool() ? read.apply(in) : null;
  }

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
