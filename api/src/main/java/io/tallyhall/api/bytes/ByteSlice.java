package io.tallyhall.api.bytes;

/** Part of an array, for bytes that are too many to copy at each step. */
public record ByteSlice(byte[] array, int offset, int length) {
  public static final ByteSlice EMPTY = of(new byte[0]);

  public static ByteSlice of(byte[] whole) {
    return new ByteSlice(whole, 0, whole.length);
  }

  /** As {@link ByteWriter#bytes} does. */
  public void write(ByteWriter out) {
    out.varint(length).raw(array, offset, length);
  }
}
