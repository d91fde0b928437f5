package io.tallyhall.platform.inmemory;

import io.tallyhall.platform.Disk;
import java.io.EOFException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A file in a growing array. Bytes beyond its size are zero. */
public final class HeapFile implements Disk.File {
  private byte[] bytes = new byte[0];
  private int size;

  @Override
  public long size() {
    return size;
  }

  @Override
  public void read(long offset, ByteBuffer target) throws EOFException {
    if (offset < 0 || offset + target.remaining() > size) {
      throw new EOFException("the file ends at " + size);
    }
    target.put(bytes, (int) offset, target.remaining());
  }

  @Override
  public void write(long offset, ByteBuffer source) {
    int length = source.remaining();
    resize(Math.max(size, Math.toIntExact(offset + length)));
    source.get(bytes, (int) offset, length);
  }

  @Override
  public void truncate(long newSize) {
    resize((int) Math.min(size, newSize));
  }

  @Override
  public void sync() {}

  @Override
  public void close() {}

  public void resize(int newSize) {
    if (newSize > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(newSize, 2 * bytes.length));
    } else if (newSize < size) {
      Arrays.fill(bytes, newSize, size, (byte) 0);
    }
    size = newSize;
  }

  /** The file's bytes, shared with it until it next grows. */
  public ByteBuffer content() {
    return ByteBuffer.wrap(bytes, 0, size);
  }
}
