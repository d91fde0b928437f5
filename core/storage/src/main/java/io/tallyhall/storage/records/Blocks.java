package io.tallyhall.storage.records;

import static io.tallyhall.storage.Checksums.checksum;

import io.tallyhall.api.bytes.ByteSlice;
import io.tallyhall.api.bytes.MalformedException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The encoding of a block: records in order of position, then a checksum.
 *
 * <pre>
 * tag        1     bit 7: a workspace follows; bits 6-5: leading bytes of keyHigh that are as in
 *                  the record before; bits 4-0: the payload's length, or 31 if a length follows
 * workspace  0|8
 * keyHigh    5-8
 * keyLow     8
 * time       3|4   milliseconds into the window
 * length     0|2
 * payload
 * </pre>
 */
final class Blocks {
  static final int CHECKSUM_BYTES = Integer.BYTES;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final int NEW_WORKSPACE = 0x80;
  private static final int SHARED_SHIFT = 5;
  private static final int MAX_SHARED = 3;
  private static final int LONG_PAYLOAD = 31;

  private static final int MAX_OVERHEAD_BYTES = 1 + 3 * Long.BYTES + Integer.BYTES + Short.BYTES;

  private Blocks() {}

  /** Encodes blocks one after another into a buffer. */
  static final class Writer {
    final long windowMs;

    private final int timeBytes;
    private byte[] bytes = new byte[256];
    private int size;
    private int blockStart;
    private long workspace;
    private long keyHigh;

    Writer(long windowMs) {
      this(new Window(windowMs, 0));
    }

    Writer(Window window) {
      windowMs = window.startMs();
      timeBytes = window.timeBytes();
    }

    /** Adds a block that has its checksum. None may be open. */
    void addEnded(ByteSlice block) {
      if (size + block.length() > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * bytes.length + block.length());
      }
      System.arraycopy(block.array(), block.offset(), bytes, size, block.length());
      size += block.length();
      blockStart = size;
    }

    void add(Row row) {
      int length = row.payloadLength;
      if (size + MAX_OVERHEAD_BYTES + length + Long.BYTES > bytes.length) {
        bytes = Arrays.copyOf(bytes, 2 * bytes.length + length);
      }
      int tag = Math.min(length, LONG_PAYLOAD);
      int at = size + 1;
      int shared = 0;
      if (size == blockStart || row.workspace != workspace) {
        tag |= NEW_WORKSPACE;
        workspace = row.workspace;
        LONGS.set(bytes, at, workspace);
        at += Long.BYTES;
      } else {
        shared = Math.min(MAX_SHARED, Long.numberOfLeadingZeros(keyHigh ^ row.keyHigh) >>> 3);
      }
      bytes[size] = (byte) (tag | shared << SHARED_SHIFT);
      keyHigh = row.keyHigh;
      LONGS.set(bytes, at, keyHigh << (shared * Byte.SIZE));
      at += Long.BYTES - shared;
      LONGS.set(bytes, at, row.keyLow);
      at += Long.BYTES;
      INTS.set(
          bytes, at, (int) (row.endedAtMs - windowMs) << (Integer.SIZE - timeBytes * Byte.SIZE));
      at += timeBytes;
      if (length >= LONG_PAYLOAD) {
        bytes[at++] = (byte) (length >>> Byte.SIZE);
        bytes[at++] = (byte) length;
      }
      if (length <= Long.BYTES && row.payloadOffset <= row.payload.length - Long.BYTES) {
        LONGS.set(bytes, at, (long) LONGS.get(row.payload, row.payloadOffset));
      } else {
        System.arraycopy(row.payload, row.payloadOffset, bytes, at, length);
      }
      size = at + length;
    }

    /** Bytes in the block that has not been ended. */
    int openBytes() {
      return size - blockStart;
    }

    void endBlock() {
      INTS.set(bytes, size, checksum(bytes, blockStart, openBytes()));
      size += CHECKSUM_BYTES;
      blockStart = size;
    }

    int size() {
      return size;
    }

    /** Valid until the next record is added. */
    ByteSlice written() {
      return new ByteSlice(bytes, 0, size);
    }

    /** The ended blocks, valid until the next record is added. */
    ByteBuffer take() {
      ByteBuffer blocks = ByteBuffer.wrap(bytes, 0, size);
      size = 0;
      blockStart = 0;
      return blocks;
    }
  }

  /** Decodes a block; it is itself the current row. */
  static class Reader extends Row {
    private final long windowMs;
    private final int timeBytes;
    private final long timeMask;
    private int at;
    private int end;

    Reader(long windowMs) {
      this(new Window(windowMs, 0));
    }

    Reader(Window window) {
      windowMs = window.startMs();
      timeBytes = window.timeBytes();
      timeMask = (1L << (timeBytes * Byte.SIZE)) - 1;
    }

    /** False, and the block seems empty, if it fails its checksum. */
    final boolean start(ByteSlice block) {
      return start(block.array(), block.offset(), block.length());
    }

    final boolean start(byte[] bytes, int offset, int length) {
      int recordBytes = length - CHECKSUM_BYTES;
      boolean sound =
          recordBytes > 0
              && checksum(bytes, offset, recordBytes)
                  == (int) INTS.get(bytes, offset + recordBytes);
      payload = bytes;
      at = offset;
      end = sound ? offset + recordBytes : offset;
      return sound;
    }

    final void skipBlock() {
      at = end;
    }

    /** Moves to the block's next record; false if there is none. */
    final boolean nextInBlock() {
      if (at == end) {
        return false;
      }
      byte[] bytes = payload;
      int tag = bytes[at++];
      if ((tag & NEW_WORKSPACE) != 0) {
        workspace = (long) LONGS.get(bytes, take(Long.BYTES));
      }
      int shared = tag >>> SHARED_SHIFT & MAX_SHARED;
      int key = take(2 * Long.BYTES - shared + timeBytes);
      int sharedBits = shared * Byte.SIZE;
      keyHigh = (keyHigh & ~(-1L >>> sharedBits)) | (long) LONGS.get(bytes, key) >>> sharedBits;
      keyLow = (long) LONGS.get(bytes, key + Long.BYTES - shared);
      endedAtMs = windowMs + ((int) INTS.get(bytes, at - Integer.BYTES) & timeMask);
      payloadLength = tag & LONG_PAYLOAD;
      if (payloadLength == LONG_PAYLOAD) {
        int length = take(Short.BYTES);
        payloadLength = (bytes[length] & 0xff) << Byte.SIZE | (bytes[length + 1] & 0xff);
      }
      payloadOffset = take(payloadLength);
      return true;
    }

    private int take(int length) {
      if (length > end - at) {
        throw new MalformedException("a record runs past its block");
      }
      at += length;
      return at - length;
    }
  }
}
