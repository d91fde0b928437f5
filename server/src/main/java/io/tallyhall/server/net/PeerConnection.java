package io.tallyhall.server.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.tallyhall.platform.Network;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Either end of a connection between peers. Each sends a greeting, then frames and notes:
 *
 * <pre>
 * length:4 frame | ~length:4 note
 * </pre>
 *
 * <p>A node of 0.2.0 reads no notes. As the end that accepted, it sends nothing but zeros for
 * receipts. As the end that dialled, it takes any bytes for a receipt.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which is seen.
abstract class PeerConnection extends ByteToMessageDecoder {
  /** "TALLYP", then the version of the peer protocol. */
  private static final long GREETING = 0x54414c4c5950_0001L;

  private static final int WRITE_BUFFER_BYTES = 1 << 20;

  private final Consumer<byte[]> frames;
  private @Nullable Channel channel;
  private boolean greeted;

  PeerConnection(Consumer<byte[]> frames) {
    this.frames = frames;
  }

  /** Bytes have arrived, which may be less than a frame. */
  abstract void heard(ByteBuf in);

  abstract void noted(String note);

  final Channel channel() {
    return requireNonNull(channel);
  }

  final boolean isGreeted() {
    return greeted;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    channel = context.channel();
    channel.config().setWriteBufferHighWaterMark(WRITE_BUFFER_BYTES);
  }

  final void writeGreeting() {
    channel().write(channel().alloc().ioBuffer(Long.BYTES).writeLong(GREETING));
  }

  final void writeFrame(byte[] frame) {
    write(frame.length, frame);
  }

  final void sendNote(String note) {
    byte[] bytes = note.getBytes(UTF_8);
    write(~bytes.length, bytes);
    channel().flush();
  }

  @Override
  protected final void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    heard(in);
    if (!greeted && in.readableBytes() >= Long.BYTES) {
      if (in.getLong(in.readerIndex()) != GREETING) {
        throw new CorruptedFrameException("not version 1 of the peer protocol");
      }
      in.skipBytes(Long.BYTES);
      greeted = true;
    }
    while (greeted && in.readableBytes() >= Integer.BYTES) {
      int header = in.getInt(in.readerIndex());
      int length = header < 0 ? ~header : header;
      if (length > Network.MAX_FRAME_BYTES) {
        throw new CorruptedFrameException("a frame of " + length + " bytes");
      }
      if (in.readableBytes() < Integer.BYTES + length) {
        return;
      }
      byte[] body = new byte[length];
      in.skipBytes(Integer.BYTES).readBytes(body);
      if (header < 0) {
        noted(new String(body, UTF_8));
      } else {
        frames.accept(body);
      }
    }
  }

  private void write(int header, byte[] body) {
    ByteBuf bytes = channel().alloc().ioBuffer(Integer.BYTES + body.length);
    channel().write(bytes.writeInt(header).writeBytes(body), channel().voidPromise());
  }
}
