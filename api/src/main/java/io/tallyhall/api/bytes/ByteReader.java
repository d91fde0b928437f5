package io.tallyhall.api.bytes;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link ByteWriter} wrote. Bad bytes throw {@link MalformedException}. */
public final class ByteReader {
  private static final long SCATTER = 0x9e3779b97f4a7c15L;

  private final byte[] buffer;
  private int end;
  private int at;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.at = offset;
    this.end = offset + length;
  }

  /** Turns to another stretch of the same bytes. */
  public ByteReader moveTo(int offset, int length) {
    at = offset;
    end = offset + length;
    return this;
  }

  public int u8() {
    return buffer[take(1)] & 0xff;
  }

  public boolean bool() {
    return u8() != 0;
  }

  public long fixed64() {
    return (long) ByteWriter.LONGS.get(buffer, take(Long.BYTES));
  }

  public long varint() {
    return at < end && buffer[at] >= 0 ? buffer[at++] : longVarint();
  }

  private long longVarint() {
    long value = 0;
    for (int next = at, shift = 0; shift < Long.SIZE; shift += 7) {
      if (next >= end) {
        throw new MalformedException("the bytes end too early");
      }
      byte part = buffer[next++];
      value |= (long) (part & 0x7f) << shift;
      if (part >= 0) {
        at = next;
        return value;
      }
    }
    throw new MalformedException("a varint is longer than ten bytes");
  }

  /** A varint from 0 to {@code max}. */
  public int upTo(int max) {
    long value = varint();
    if (value < 0 || value > max) {
      throw outside(value, max);
    }
    return (int) value;
  }

  private static MalformedException outside(long value, int max) {
    return new MalformedException(value + " is outside 0 to " + max);
  }

  /** A count of things of at least a byte each, so a forged one cannot exhaust memory. */
  public int count() {
    return upTo(remaining());
  }

  public <T> T oneOf(T[] choices) {
    return choices[upTo(choices.length - 1)];
  }

  public byte[] bytes() {
    int length = count();
    int from = take(length);
    return Arrays.copyOfRange(buffer, from, from + length);
  }

  /** As {@link #bytes}, without a copy. */
  public ByteSlice slice() {
    int length = count();
    return new ByteSlice(buffer, take(length), length);
  }

  public void skip(int length) {
    take(length);
  }

  /** Passes over what {@link #bytes} or {@link #string} would read. */
  public void skipBytes() {
    take(count());
  }

  public String string() {
    int length = count();
    return length == 0 ? "" : new String(buffer, take(length), length, StandardCharsets.UTF_8);
  }

  /** Reads nothing. */
  public int hashOfNextString() {
    int start = at;
    int next = take(count());
    long hash = 0;
    for (; next + Long.BYTES <= at; next += Long.BYTES) {
      hash = (hash + (long) ByteWriter.LONGS.get(buffer, next)) * SCATTER;
      hash ^= hash >>> Integer.SIZE;
    }
    for (; next < at; next++) {
      hash = 31 * hash + buffer[next];
    }
    at = start;
    return (int) ((hash * SCATTER) >>> Integer.SIZE);
  }

  /** Reads a byte if it has that value, and otherwise reads nothing. */
  public boolean skipIfNext(int value) {
    boolean same = at < end && (buffer[at] & 0xff) == value;
    at += same ? 1 : 0;
    return same;
  }

  /** Reads exactly those bytes if they come next, and otherwise reads nothing. */
  public boolean skipIfNext(byte[] bytes) {
    boolean same =
        bytes.length <= remaining()
            && Arrays.equals(buffer, at, at + bytes.length, bytes, 0, bytes.length);
    at += same ? bytes.length : 0;
    return same;
  }

  /** Reads a string if it is that short ASCII text, and otherwise reads nothing. */
  public boolean skipIfNext(String text) {
    int length = text.length();
    boolean same = length < remaining() && buffer[at] == length;
    for (int i = 0; same && i < length; i++) {
      same = buffer[at + 1 + i] == text.charAt(i);
    }
    at += same ? 1 + length : 0;
    return same;
  }

  public <T> List<T> list(Function<ByteReader, T> readItem) {
    int count = count();
    List<T> items = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      items.add(readItem.apply(this));
    }
    return items;
  }

  public <T> @Nullable T optional(Function<ByteReader, T> read) {
    return bool() ? read.apply(this) : null;
  }

  public void copyRestTo(ByteWriter out) {
    int length = remaining();
    out.raw(buffer, take(length), length);
  }

  public int remaining() {
    return end - at;
  }

  private int take(int length) {
    if (length > end - at) {
      throw new MalformedException("the bytes end too early");
    }
    at += length;
    return at - length;
  }
}
