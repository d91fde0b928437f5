package io.tallyhall.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.tallyhall.platform.Network;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The receiving end of a peer connection: a greeting, then frames, each after its 32-bit length. It
 * sends back nothing but a one-byte receipt within a second of hearing anything.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
public final class PeerReceiver extends ByteToMessageDecoder {
  private static final Logger log = LoggerFactory.getLogger(PeerReceiver.class);

  /** Longer than the sender's own idle time, so that only a dead sender is timed out. */
  private static final int MAX_SILENT_SECONDS = 120;

  private final Consumer<byte[]> frames;
  private boolean greeted;
  private boolean receiptDue;

  private PeerReceiver(Consumer<byte[]> frames) {
    this.frames = frames;
  }

  public static void serve(Channel channel, Consumer<byte[]> frames) {
    channel
        .pipeline()
        .addLast(new ReadTimeoutHandler(MAX_SILENT_SECONDS), new PeerReceiver(frames));
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (!greeted) {
      if (in.readableBytes() < Long.BYTES) {
        return;
      }
      if (in.getLong(in.readerIndex()) != PeerNetwork.GREETING) {
        throw new CorruptedFrameException("not version 1 of the peer protocol");
      }
      in.skipBytes(Long.BYTES);
      greeted = true;
    }
    scheduleReceipt(context);
    while (in.readableBytes() >= Integer.BYTES) {
      int length = in.getInt(in.readerIndex());
      if (length < 0 || length > Network.MAX_FRAME_BYTES) {
        throw new CorruptedFrameException("a frame of " + length + " bytes");
      }
      if (in.readableBytes() < Integer.BYTES + length) {
        return;
      }
      byte[] frame = new byte[length];
      in.skipBytes(Integer.BYTES).readBytes(frame);
      frames.accept(frame);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    log.debug("Closing the peer connection from {}", context.channel().remoteAddress(), cause);
    context.close();
  }

  private void scheduleReceipt(ChannelHandlerContext context) {
    if (!receiptDue) {
      receiptDue = true;
      context
          .executor()
          .schedule(
              () -> {
                receiptDue = false;
                context.writeAndFlush(Unpooled.wrappedBuffer(new byte[1]));
              },
              1,
              TimeUnit.SECONDS);
    }
  }
}
