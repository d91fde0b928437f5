package io.tallyhall.transport.socket;

import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.ServerSocketChannel;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;

/** Netty's epoll transport where its native library loads, and otherwise the JDK's sockets. */
public final class BestTransport {
  private static final boolean EPOLL = Epoll.isAvailable();

  /** A socket that is closed for its memory gives that back only when the thread's round ends. */
  public static final int MAX_SOCKETS_PER_ROUND = 256;

  public static final Class<? extends SocketChannel> CHANNEL_TYPE =
      EPOLL ? EpollSocketChannel.class : NioSocketChannel.class;
  public static final Class<? extends ServerSocketChannel> LISTENER_TYPE =
      EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  public static final IoHandlerFactory POLLERS = pollers(MAX_SOCKETS_PER_ROUND);

  /** For a caller's thread, which must read all its answers however long its other work takes. */
  public static final IoHandlerFactory POLLERS_OF_ALL_SOCKETS = pollers(0);

  private BestTransport() {}

  private static IoHandlerFactory pollers(int socketsPerRound) {
    if (!EPOLL) {
      return NioIoHandler.newFactory();
    }
    IoHandlerFactory plain =
        EpollIoHandler.newFactory(socketsPerRound, DefaultSelectStrategyFactory.INSTANCE);
    return thread -> new DirectReads(plain.newHandler(thread));
  }
}
