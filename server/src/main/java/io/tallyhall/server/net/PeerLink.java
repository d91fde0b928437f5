package io.tallyhall.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import io.tallyhall.platform.Network;
import java.net.ConnectException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sending end of one peer connection. All of it runs on one event loop. A connection whose
 * frames get no receipt is dropped and made again, because after a partition TCP's own back-off
 * could keep it silent for minutes.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which is seen.
final class PeerLink {
  private static final Logger log = LoggerFactory.getLogger(PeerLink.class);
  private static final long MAX_UNSENT_BYTES = 2L * Network.MAX_FRAME_BYTES;
  private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int CHECK_SECONDS = 1;
  private static final int MAX_CHECKS_WITHOUT_RECEIPT = 4;

  /**
   * A slow link gets this many times its time to connect on top, for TLS and the receipt's trip.
   */
  private static final int ROUND_TRIPS_TO_RECEIPT = 3;

  private static final int MAX_IDLE_CHECKS = 60;

  private final EventLoop loop;
  private final String address;
  private final @Nullable SslContext tls;
  private final Runnable lost;
  private final Queue<byte[]> outbox = new ArrayDeque<>();
  private final BoundedCounter unsentBytes = new BoundedCounter(MAX_UNSENT_BYTES);
  private @Nullable Connection connection;
  private long nextDialNanos = System.nanoTime();
  private boolean warned;

  PeerLink(EventLoop loop, String address, @Nullable SslContext tls, Runnable lost) {
    this.loop = loop;
    this.address = address;
    this.tls = tls;
    this.lost = lost;
  }

  void send(byte[] frame) {
    if (unsentBytes.tryTake(frame.length)) {
      outbox.add(frame);
      drain();
    }
  }

  long unsentBytes() {
    return unsentBytes.taken();
  }

  private void drain() {
    if (connection != null) {
      connection.writeOutbox();
    } else if (System.nanoTime() - nextDialNanos >= 0) {
      nextDialNanos = System.nanoTime() + REDIAL_NANOS;
      connection = new Connection();
      connection.dial();
    } else {
      dropOutbox();
    }
  }

  private void dropOutbox() {
    for (byte[] frame = outbox.poll(); frame != null; frame = outbox.poll()) {
      unsentBytes.giveBack(frame.length);
    }
  }

  private final class Connection extends ChannelInboundHandlerAdapter {
    private @Nullable Channel channel;
    private boolean awaitsReceipt;
    private int checksWithoutReceipt;
    private int idleChecks;
    private long maxChecksWithoutReceipt;
    private final long dialledNanos = System.nanoTime();

    void dial() {
      Sockets.dial(
          loop,
          Address.parse(address),
          tls,
          made -> made.pipeline().addLast(this),
          cause ->
              end(
                  cause instanceof ConnectException
                      && !(cause instanceof ConnectTimeoutException)));
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      channel = context.channel();
      long margin = ROUND_TRIPS_TO_RECEIPT * (System.nanoTime() - dialledNanos);
      maxChecksWithoutReceipt =
          MAX_CHECKS_WITHOUT_RECEIPT + TimeUnit.NANOSECONDS.toSeconds(margin) / CHECK_SECONDS;
      channel.config().setWriteBufferHighWaterMark(1 << 20);
      context.write(context.alloc().ioBuffer(Long.BYTES).writeLong(PeerNetwork.GREETING));
      writeOutbox();
      Sockets.whileOpen(channel, CHECK_SECONDS, this::check);
    }

    void writeOutbox() {
      if (channel == null || connection != this) {
        return;
      }
      byte[] frame;
      while (channel.isWritable() && (frame = outbox.poll()) != null) {
        unsentBytes.giveBack(frame.length);
        try {
          ByteBuf bytes = channel.alloc().ioBuffer(Integer.BYTES + frame.length);
          channel.write(bytes.writeInt(frame.length).writeBytes(frame), channel.voidPromise());
        } catch (OutOfMemoryError e) {
          log.warn("Closing the link to {}: {}", address, e.getMessage());
          end(false);
          return;
        }
        awaitsReceipt = true;
        idleChecks = 0;
      }
      channel.flush();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (context.channel().isWritable()) {
        loop.execute(this::writeOutbox);
      }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object receipt) {
      ReferenceCountUtil.release(receipt);
      awaitsReceipt = false;
      checksWithoutReceipt = 0;
      warned = false;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      end(true);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!warned && cause.getCause() instanceof SSLException failure) {
        warned = true;
        log.warn(
            "TLS with {} failed; both nodes need credentials of one cluster: {}",
            address,
            failure.getMessage());
      }
      end(true);
    }

    private void check() {
      if (++idleChecks > MAX_IDLE_CHECKS
          || (awaitsReceipt && ++checksWithoutReceipt > maxChecksWithoutReceipt)) {
        end(false);
      }
    }

    private void end(boolean byPeer) {
      if (connection != this) {
        return;
      }
      connection = null;
      if (channel != null) {
        channel.close();
      }
      dropOutbox();
      if (byPeer) {
        lost.run();
      }
    }
  }
}
