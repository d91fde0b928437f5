package io.tallyhall.server.net;

import java.util.ArrayList;
import java.util.function.Consumer;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import java.util.concurrent.TimeUnit;

import io.netty.bootstrap.*;
import io.netty.channel.*;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.*;
import io.netty.handler.ssl.*;
import io.netty.util.concurrent.*;
import java.net.InetSocketAddress;

/** A set of I/O threads, and the one place that names the transport. */
public final class Sockets {
  private static final int CONNECT_TIMEOUT_MS = 1_000;

  private final EventLoopGroup loops;

  public Sockets(String name, int threads) {
    loops =
        new MultiThreadIoEventLoopGroup(
            threads, new DefaultThreadFactory(name, true), NioIoHandler.newFactory());
  }

  public List<EventLoop> loops() {
    List<EventLoop> all = new ArrayList<>();
    loops.forEach(loop -> all.add((EventLoop) loop));
    return all;
  }

  /** {@code accept} runs on the new connection's own thread. */
  public void listen(InetSocketAddress address, @Nullable SslContext tls, Consumer<Channel> accept)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(initializer(tls, accept))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), bound.cause().getMessage()),
          bound.cause());
    }
  }

  static ChannelFuture dial(
      EventLoop loop, Address address, @Nullable SslContext tls, Consumer<Channel> prepare) {
    return new Bootstrap()
        .group(loop)
        .channel(NioSocketChannel.class)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
        .handler(initializer(tls, prepare))
        .connect(address.host(), address.port());
  }

  /** Closes every socket, after what was already handed to these threads. */
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private static ChannelHandler initializer(@Nullable SslContext tls, Consumer<Channel> prepare) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (tls != null) {
          channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
        prepare.accept(channel);
      }
    };
  }
}
