package io.tallyhall.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tallyhall.api.bytes.ByteWriter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A body so far. It is kept in blocks, since one growing array takes up to twice its content. */
final class ArrivingBody {
  private static final int BLOCK_BYTES = 4_096;

  private final List<byte[]> blocks = new ArrayList<>();
  private ByteWriter last = new ByteWriter(0);
  private int size;

  int size() {
    return size;
  }

  void append(ByteBuf piece) {
    size += piece.readableBytes();
    byte[] bytes = ByteBufUtil.getBytes(piece);
    if (size > bytes.length && last.size() + bytes.length < BLOCK_BYTES) {
      last.raw(bytes, 0, bytes.length);
    } else {
      if (last.size() > 0) {
        blocks.add(last.toArray());
        last = new ByteWriter(0);
      }
      blocks.add(bytes);
    }
  }

  byte[] toArray() {
    if (blocks.size() == 1 && last.size() == 0) {
      return blocks.getFirst();
    }
    ByteBuffer whole = ByteBuffer.allocate(size);
    blocks.forEach(whole::put);
    return whole.put(last.toArray()).array();
  }
}
