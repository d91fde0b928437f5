package io.tallyhall.bench.caller;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslContext;
import io.tallyhall.api.Answer;
import io.tallyhall.api.Status;
import io.tallyhall.transport.socket.BestTransport;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** One TCP or TLS connection that reads messages of type {@code T}. */
abstract class Link<T> extends SimpleChannelInboundHandler<T> {
  static final Answer NEVER_SENT = new Answer.Retry(Status.BUSY, "it was never sent", 0, null);
  static final Answer LOST = new Answer.Retry(Status.UNKNOWN, "its answer was lost", 0, null);

  private static final int CONNECT_TIMEOUT_MS = 2_000;

  private @Nullable Channel channel;
  private boolean ended;

  /** The socket is open. */
  abstract void connected();

  /** Called once, whether or not the socket ever opened. */
  abstract void ended();

  final void open(
      EventLoop loop, String hostAndPort, @Nullable SslContext tls, ChannelHandler decoder) {
    URI address = URI.create("//" + hostAndPort);
    ChannelFuture connecting =
        new Bootstrap()
            .group(loop)
            .channel(BestTransport.CHANNEL_TYPE)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel socket) {
                    if (tls != null) {
                      socket
                          .pipeline()
                          .addLast(
                              tls.newHandler(socket.alloc(), address.getHost(), address.getPort()));
                    }
                    socket.pipeline().addLast(decoder, Link.this);
                  }
                })
            .connect(address.getHost(), address.getPort());
    channel = connecting.channel();
    // As a task, so that a connection that fails at once does not end inside its first attempt.
    var _ =
        connecting.addListener(
            result -> loop.execute(result.isSuccess() ? this::connectedUnlessEnded : this::end));
  }

  final void write(Object message) {
    if (channel != null) {
      var _ = channel.writeAndFlush(message, channel.voidPromise());
    }
  }

  final long unsentBytes() {
    return channel == null ? 0 : channel.bytesBeforeWritable();
  }

  final boolean hasEnded() {
    return ended;
  }

  final void end() {
    if (!ended) {
      ended = true;
      if (channel != null) {
        var _ = channel.close();
      }
      ended();
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    end();
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    end();
  }

  private void connectedUnlessEnded() {
    if (!ended) {
      connected();
    }
  }
}
