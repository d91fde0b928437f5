package io.tallyhall.transport.socket;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;

/** What all of one thread's sockets read and write through, so that it stays in the cache. */
final class ThreadBuffers {
  static final int MAX_READ_BYTES = 64 << 10;
  static final int RECORD_TEXT_BYTES = 16 << 10;

  /** The most that either TLS library asks for one record. */
  static final int RECORD_ROOM = 34 << 10;

  private static final ThreadLocal<ThreadBuffers> OWN = ThreadLocal.withInitial(ThreadBuffers::new);

  /** Has room in front of a read for the part of a record that the last one ended in. */
  final ByteBuffer fromSocket = ByteBuffer.allocateDirect(RECORD_ROOM + MAX_READ_BYTES);

  final ByteBuf readTarget = Unpooled.unreleasableBuffer(Unpooled.wrappedBuffer(fromSocket));
  final ByteBuffer decrypted = ByteBuffer.allocateDirect(RECORD_ROOM);
  final byte[] received = new byte[MAX_READ_BYTES];
  final ByteBuffer toEncrypt = ByteBuffer.allocateDirect(RECORD_TEXT_BYTES);
  final ByteBuffer toSocket = ByteBuffer.allocateDirect(RECORD_ROOM + (64 << 10));

  static ThreadBuffers ofThisThread() {
    return OWN.get();
  }
}
