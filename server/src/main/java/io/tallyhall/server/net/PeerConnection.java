package io.tallyhall.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.FastThreadLocal;
import io.tallyhall.platform.Network;
import io.tallyhall.transport.socket.DirectSocket;
import io.tallyhall.transport.socket.FrameSplitter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Either end of a connection between peers. Each sends a greeting, and then frames, each after its
 * 32-bit length. A frame that begins with the greeting is a note to the other end of the
 * connection.
 */
abstract class PeerConnection implements DirectSocket.Listener {
  /** Ends with the version of the peer protocol. */
  private static final String GREETING = "TALLYP\0\1";

  private static final byte[] GREETING_BYTES = GREETING.getBytes(UTF_8);
  private static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final int BUFFER_BYTES = 64 << 10;

  /** Joins a length to its frame, so that they leave in one packet. */
  private static final FastThreadLocal<byte[]> OUTPUT =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[BUFFER_BYTES];
        }
      };

  final Channel channel;

  private final DirectSocket socket;
  private final Consumer<byte[]> frames;
  private final FrameSplitter splitter =
      new FrameSplitter(Network.MAX_FRAME_BYTES, this::take, _ -> {});
  private int greetingBytesRead;

  PeerConnection(Channel channel, @Nullable SslContext tls, Consumer<byte[]> frames) {
    this.channel = channel;
    this.frames = frames;
    channel.config().setWriteBufferHighWaterMark(MAX_QUEUED_BYTES);
    socket =
        new DirectSocket(
            channel, tls == null ? null : tls.newEngine(channel.alloc()), BUFFER_BYTES, this);
  }

  /** Bytes have arrived, which may be less than a frame. */
  abstract void heard();

  abstract void noted(String note);

  final boolean isGreeted() {
    return greetingBytesRead == GREETING_BYTES.length;
  }

  final boolean isOpen() {
    return socket.isOpen();
  }

  final void close() {
    socket.close();
  }

  final void sendGreeting() {
    socket.write(GREETING_BYTES, 0, GREETING_BYTES.length);
  }

  final void sendNote(String note) {
    send((GREETING + note).getBytes(UTF_8));
  }

  final void send(byte[] frame) {
    byte[] output = OUTPUT.get();
    int first = Math.min(frame.length, output.length - Integer.BYTES);
    ByteBuffer.wrap(output).putInt(frame.length).put(frame, 0, first);
    socket.write(output, 0, Integer.BYTES + first);
    if (first < frame.length) {
      socket.write(frame, first, frame.length - first);
    }
  }

  @Override
  public final void received(byte[] bytes, int offset, int length) {
    heard();
    int at = offset;
    for (; !isGreeted() && at < offset + length; at++) {
      if (bytes[at] != GREETING_BYTES[greetingBytesRead]) {
        throw new CorruptedFrameException("not version 1 of the peer protocol");
      }
      greetingBytesRead++;
    }
    splitter.write(bytes, at, offset + length - at);
  }

  private void take(byte[] bytes, int offset, int length) {
    int mark = GREETING_BYTES.length;
    if (length >= mark && Arrays.equals(bytes, offset, offset + mark, GREETING_BYTES, 0, mark)) {
      noted(new String(bytes, offset + mark, length - mark, UTF_8));
    } else {
      frames.accept(Arrays.copyOfRange(bytes, offset, offset + length));
    }
  }
}
