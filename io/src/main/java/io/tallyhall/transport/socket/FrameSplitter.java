package io.tallyhall.transport.socket;

import io.netty.handler.codec.TooLongFrameException;
import io.tallyhall.wire.ByteSink;
import io.tallyhall.wire.Frames;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * Cuts a stream into frames, each a big-endian 4-byte length and a body. It keeps bytes only while
 * a frame is incomplete, and then at most twice what has arrived.
 */
public final class FrameSplitter implements ByteSink {
  private static final byte[] NOTHING = {};

  private final int maxBodyBytes;
  private final ByteSink bodies;
  private final IntConsumer keptBytes;
  private byte[] partial = NOTHING;
  private int partialSize;

  /**
   * @param keptBytes hears how much is kept, whenever that changes
   */
  public FrameSplitter(int maxBodyBytes, ByteSink bodies, IntConsumer keptBytes) {
    this.maxBodyBytes = maxBodyBytes;
    this.bodies = bodies;
    this.keptBytes = keptBytes;
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    int end = offset + length;
    while (offset < end) {
      int size = partialSize > 0 ? Integer.MAX_VALUE : frameSize(bytes, offset, end - offset);
      if (size <= end - offset) {
        bodies.write(bytes, offset + Integer.BYTES, size - Integer.BYTES);
        offset += size;
      } else {
        offset += addToPartial(bytes, offset, end - offset);
      }
    }
  }

  /** Returns how many bytes it took. */
  private int addToPartial(byte[] bytes, int offset, int length) {
    int wanted = frameSize(partial, 0, partialSize);
    int taken = Math.min(length, wanted - partialSize);
    if (partialSize + taken > partial.length) {
      partial = Arrays.copyOf(partial, Math.min(wanted, 2 * (partialSize + taken)));
      keptBytes.accept(partial.length);
    }
    System.arraycopy(bytes, offset, partial, partialSize, taken);
    partialSize += taken;
    if (partialSize == frameSize(partial, 0, partialSize)) {
      byte[] frame = partial;
      partial = NOTHING;
      partialSize = 0;
      keptBytes.accept(0);
      bodies.write(frame, Integer.BYTES, frame.length - Integer.BYTES);
    }
    return taken;
  }

  /** With its length, which is all that is known to be needed until that has arrived. */
  private int frameSize(byte[] bytes, int offset, int available) {
    if (available < Integer.BYTES) {
      return Integer.BYTES;
    }
    long body = Frames.lengthAt(bytes, offset);
    if (body > maxBodyBytes) {
      throw new TooLongFrameException("a frame of " + body + " bytes exceeds " + maxBodyBytes);
    }
    return Integer.BYTES + (int) body;
  }
}
