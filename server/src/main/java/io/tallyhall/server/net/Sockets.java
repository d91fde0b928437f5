package io.tallyhall.server.net;

import static io.tallyhall.transport.socket.BestTransport.CHANNEL_TYPE;
import static io.tallyhall.transport.socket.BestTransport.LISTENER_TYPE;
import static io.tallyhall.transport.socket.BestTransport.POLLERS;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallyhall.platform.Clock;
import io.tallyhall.transport.BackgroundResolver;
import io.tallyhall.transport.socket.DirectSocket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A set of I/O threads. */
public final class Sockets {
  private static final int LINGER_SECONDS = 2;
  private static final long LONGEST_ROUND_TRIP_MS = 3_500;

  private final EventLoopGroup loops;
  private final List<Channel> listeners = new ArrayList<>();

  private Sockets(EventLoopGroup loops) {

    this.loops = loops;
  }

  public static Sockets onThreads(String name, int threads) {
    EventLoopGroup loops =
        new MultiThreadIoEventLoopGroup(threads, new DefaultThreadFactory(name, true), POLLERS);
    return new Sockets(loops);
  }

  /** Its loops are {@link IoThread}s. */
  public static Sockets onBeat(String name, int threads, Beat beat, Clock clock) {
    EventLoopGroup loops =
        new MultiThreadIoEventLoopGroup(threads, new DefaultThreadFactory(name, true), POLLERS) {
          @Override
          protected IoLoop newChild(Executor thread, IoHandlerFactory pollers, Object... unused) {
            return new IoLoop(this, thread, pollers, beat, clock);
          }
        };
    return new Sockets(loops);
  }

  /** A loop for a thread that has other work too, and so runs it by hand. */
  public static ManualIoEventLoop manualLoop() {
    return new ManualIoEventLoop(null, POLLERS);
  }

  public List<EventLoop> loops() {
    List<EventLoop> all = new ArrayList<>();
    loops.forEach(loop -> all.add((EventLoop) loop));
    return all;
  }

  /** Of threads that keep to a beat; see {@link Occupancy}. */
  public long meanOccupiedNanos() {
    List<EventLoop> all = loops();
    return all.stream().mapToLong(loop -> ((IoThread) loop).occupiedNanos()).sum() / all.size();
  }

  /** {@code accept} runs on the new connection's own thread. */
  public void listen(
      InetSocketAddress address, @Nullable ConnectionLimit limit, Consumer<Channel> accept)
      throws IOException {
    ChannelHandler prepare = initializer(null, accept);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(LISTENER_TYPE)
            .option(ChannelOption.SO_REUSEADDR, true)
            .handler(
                initializer(
                    null,
                    listener ->
                        listener.pipeline().addLast(gate(limit), new EvenLoops(loops(), prepare))))
            .childHandler(prepare)
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw cannotListen(address, bound.cause());
    }
    listeners.add(bound.channel());
    AcceptQueue.watch(bound.channel());
  }

  public static IOException cannotListen(InetSocketAddress address, Throwable cause) {
    return new IOException(
        "cannot listen on %s:%d: %s"
            .formatted(address.getHostString(), address.getPort(), cause.getMessage()),
        cause);
  }

  /** For a library that binds a {@link #listener} itself. */
  public EventLoopGroup group() {
    return loops;
  }

  /** {@code accept} sees each new connection before that library does. */
  public static ServerChannel listener(ConnectionLimit limit, Consumer<Channel> accept) {
    ServerChannel listener = new ReflectiveChannelFactory<>(LISTENER_TYPE).newChannel();
    listener
        .pipeline()
        .addLast(
            gate(limit),
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                ((Channel) accepted).pipeline().addLast(initializer(null, accept));
                context.fireChannelRead(accepted);
              }
            });
    return listener;
  }

  /** Refuses new connections. Those that are open go on. */
  public void stopListening() {
    listeners.forEach(listener -> listener.close().awaitUninterruptibly());
  }

  /** Repeats {@code check} on the channel's thread until the channel closes. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public static void whileOpen(Channel channel, int everySeconds, Runnable check) {
    var checks =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(check, everySeconds, everySeconds, TimeUnit.SECONDS);
    channel.closeFuture().addListener(_ -> checks.cancel(false));
  }

  /** {@code failed} runs on the loop, if no connection is made. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public static void dial(
      EventLoop loop,
      Address address,
      @Nullable SslContext tls,
      Consumer<Channel> prepare,
      Consumer<Throwable> failed) {
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(CHANNEL_TYPE)
            .resolver(BackgroundResolver.SHARED)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, DirectSocket.CONNECT_TIMEOUT_MS)
            .handler(initializer(tls, prepare));
    BackgroundResolver.SHARED
        .connect(bootstrap, InetSocketAddress.createUnresolved(address.host(), address.port()))
        .addListener(
            dialled -> {
              if (!dialled.isSuccess()) {
                loop.execute(() -> failed.accept(dialled.cause()));
              }
            });
  }

  /**
   * Sends what was written, and then the end of the stream. Closing at once would reset a
   * connection that has unread input, and the caller could lose its last answer.
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public static void closeAfterWrites(Channel channel) {
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> linger((DuplexChannel) channel));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private static void linger(DuplexChannel socket) {
    if (socket.isInputShutdown()) {
      socket.close();
    } else {
      socket.shutdownOutput();
      whileOpen(socket, LINGER_SECONDS, socket::close);
    }
  }

  /**
   * Acknowledges what has been read, and returns the time within which the peer's kernel should
   * have sent what it kept back until then. Without epoll it can do neither, and returns 0.
   */
  public static long acknowledgeNow(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket) || !socket.isActive()) {
      return 0;
    }
    socket.config().setTcpQuickAck(true);
    EpollTcpInfo link = socket.tcpInfo();
    return Math.min(Math.ceilDiv(link.rtt() + link.rttvar(), 1_000), LONGEST_ROUND_TRIP_MS);
  }

  /** How long ago the kernel got the socket's last data, to a few ms. It is 0 without epoll. */
  public static long sinceLastDataNanos(Channel channel) {
    return channel instanceof EpollSocketChannel socket && socket.isActive()
        ? TimeUnit.MILLISECONDS.toNanos(socket.tcpInfo().lastDataRecv())
        : 0;
  }

  /** Closes without TLS's close_notify, which would wait behind the unsent data. Any thread may. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public static void abort(Channel channel) {
    ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
    (tls == null ? channel : tls).close();
  }

  /** Closes every socket, after what was already handed to these threads. */
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** On the accepting thread, or connections would pile up while their own thread is busy. */
  private static ChannelHandler gate(@Nullable ConnectionLimit limit) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object accepted) {
        if (limit == null || limit.enter((Channel) accepted)) {
          context.fireChannelRead(accepted);
        } else {
          ((Channel) accepted).unsafe().closeForcibly();
        }
      }
    };
  }

  private static ChannelHandler initializer(@Nullable SslContext tls, Consumer<Channel> prepare) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        if (tls != null) {
          CountedTls.addTo(channel, tls, _ -> {});
        }
        prepare.accept(channel);
      }
    };
  }
}
