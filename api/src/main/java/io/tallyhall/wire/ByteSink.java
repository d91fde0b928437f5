package io.tallyhall.wire;

/** Takes bytes that are reused once it returns. */
public interface ByteSink {
  void write(byte[] bytes, int offset, int length);
}
