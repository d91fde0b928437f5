package io.tallyhall.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.tallyhall.platform.Network;
import java.net.ConnectException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The way to one peer on one lane. All of it runs on one event loop. A connection whose frames get
 * no receipt is dropped and made again, because after a partition TCP's own back-off could keep it
 * silent for minutes.
 *
 * <p>While the link is used, it invites the peer once a second to send over its connection too. A
 * link that is invited keeps its own connection, whose end alone shows that the peer is gone.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel, which is seen.
final class PeerLink {
  private static final Logger log = LoggerFactory.getLogger(PeerLink.class);
  private static final long MAX_UNSENT_BYTES = 2L * Network.MAX_FRAME_BYTES;
  private static final long REDIAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  static final int CHECK_SECONDS = 1;
  private static final int MAX_CHECKS_WITHOUT_RECEIPT = 4;

  /**
   * A slow link gets this many times its time to connect on top, for TLS and the receipt's trip.
   */
  private static final int ROUND_TRIPS_TO_RECEIPT = 3;

  private static final int MAX_IDLE_CHECKS = 60;
  private static final int MAX_CHECKS_WITHOUT_INVITATION = 2;

  private final EventLoop loop;
  private final String address;
  private final String invitation;
  private final @Nullable SslContext tls;
  private final Consumer<byte[]> frames;
  private final Runnable lost;
  private final Queue<byte[]> outbox = new ArrayDeque<>();
  private final BoundedCounter unsentBytes = new BoundedCounter(MAX_UNSENT_BYTES);
  private @Nullable Connection connection;
  private long nextDialNanos = System.nanoTime();
  private boolean warned;

  /** {@code invitation} is this node's address, or empty to invite nobody. */
  PeerLink(
      EventLoop loop,
      String address,
      String invitation,
      @Nullable SslContext tls,
      Consumer<byte[]> frames,
      Runnable lost) {
    this.invitation = invitation;
    this.frames = frames;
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

  void invitedTo(PeerConnection peers) {
    if (connection != null) {
      connection.shared = peers;
      connection.checksWithoutInvitation = 0;
    }
  }

  /** A connection that was full has room again. */
  void resume() {
    loop.execute(
        () -> {
          if (connection != null) {
            connection.writeOutbox();
          }
        });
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

  private final class Connection extends PeerConnection {
    private @Nullable Channel channel;
    private @Nullable PeerConnection shared;
    private int checksWithoutInvitation;
    private boolean awaitsReceipt;
    private int checksWithoutReceipt;
    private int idleChecks;
    private long maxChecksWithoutReceipt;
    private final long dialledNanos = System.nanoTime();

    Connection() {
      super(frames);
    }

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
      writeGreeting();
      writeOutbox();
      Sockets.whileOpen(channel, CHECK_SECONDS, this::check);
    }

    void writeOutbox() {
      if (channel == null || connection != this) {
        return;
      }
      PeerConnection way = shared != null && shared.channel().isActive() ? shared : this;
      byte[] frame;
      while (way.channel().isWritable() && (frame = outbox.poll()) != null) {
        unsentBytes.giveBack(frame.length);
        try {
          way.writeFrame(frame);
        } catch (OutOfMemoryError e) {
          log.warn("Closing the link to {}: {}", address, e.getMessage());
          end(false);
          return;
        }
        awaitsReceipt |= way == this;
        idleChecks = 0;
      }
      way.channel().flush();
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (context.channel().isWritable()) {
        resume();
      }
    }

    @Override
    void noted(String receipt) {}

    @Override
    void heard(ByteBuf in) {
      while (!isGreeted() && in.isReadable() && in.getByte(in.readerIndex()) == 0) {
        in.skipBytes(1);
      }
      awaitsReceipt = false;
      checksWithoutReceipt = 0;
      warned = false;
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) throws Exception {
      super.channelInactive(context);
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
        return;
      }
      if (idleChecks == 1 && isGreeted() && !invitation.isEmpty()) {
        sendNote(invitation);
        awaitsReceipt = true;
      }
      if (shared != null && ++checksWithoutInvitation > MAX_CHECKS_WITHOUT_INVITATION) {
        shared = null;
        writeOutbox();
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
