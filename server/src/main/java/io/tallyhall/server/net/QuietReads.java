package io.tallyhall.server.net;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.Socket;
import io.tallyhall.transport.socket.DirectSocket;
import java.io.IOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.ByteBuffer;

/**
 * Lets an answer carry TCP's acknowledgement of the requests before it. Linux gives that a packet
 * of its own if a second request is read before the first is answered, but only if the read empties
 * the socket. So this peeks, and leaves the last byte there. See journal/call-trace.md.
 */
public final class QuietReads implements DirectSocket.Reads {
  private static final int MSG_PEEK = 2;
  private static final int SOL_SOCKET = 1;
  private static final int SO_RCVLOWAT = 18;

  /** Netty's own takes no flags. */
  private static final MethodHandle RECV =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("recv"),
              FunctionDescriptor.of(JAVA_LONG, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  /** All threads share it, since none reads it. */
  private static final ByteBuffer DROPPED = ByteBuffer.allocateDirect(1);

  /** How many bytes in the socket have been passed on already: 0 or 1. */
  private int kept;

  @Override
  public int read(Socket socket, ByteBuffer buffer, int offset) throws IOException {
    int start = offset - kept;
    int size = peek(socket, buffer, start) - kept;
    if (size > 0) {
      take(socket, buffer, start, kept + size - 1);
      keep(socket, 1);
    }
    return size;
  }

  @Override
  public void dropWhatWasRead(Socket socket) throws IOException {
    take(socket, DROPPED, 0, kept);
    keep(socket, 0);
  }

  /** The poller must not wake the thread for those. */
  private void keep(Socket socket, int bytes) throws IOException {
    if (kept != bytes) {
      kept = bytes;
      socket.setIntOpt(SOL_SOCKET, SO_RCVLOWAT, bytes + 1);
    }
  }

  private static void take(Socket socket, ByteBuffer buffer, int start, int bytes)
      throws IOException {
    if (bytes > 0 && socket.recv(buffer, start, start + bytes) != bytes) {
      throw new IOException("the socket has lost bytes that it had shown");
    }
  }

  private static int peek(Socket socket, ByteBuffer buffer, int start) {
    long address = Buffer.memoryAddress(buffer) + start;
    long room = (long) buffer.capacity() - start;
    try {
      return (int) (long) RECV.invokeExact(socket.intValue(), address, room, MSG_PEEK);
    } catch (Throwable e) {
      throw new AssertionError("a C function cannot throw", e);
    }
  }
}
