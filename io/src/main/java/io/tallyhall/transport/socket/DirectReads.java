package io.tallyhall.transport.socket;

import io.netty.channel.Channel;
import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.AttributeKey;
import org.jspecify.annotations.Nullable;

/**
 * Netty's epoll poller, except that a {@link DirectSocket} with nothing but bytes to read hears of
 * them first. The channel's own way there passes a dozen objects that have left the cache. Errors,
 * ends and room to write still go to the channel.
 */
final class DirectReads implements IoHandler {
  private static final AttributeKey<Shortcut> SHORTCUT = AttributeKey.valueOf("shortcut");
  private static final int ONLY_BYTES = EpollIoOps.EPOLLIN.value();

  private final IoHandler poller;

  DirectReads(IoHandler poller) {
    this.poller = poller;
  }

  /** Does nothing for a channel of another poller. */
  static void offer(Channel channel, DirectSocket socket) {
    Shortcut shortcut = channel.attr(SHORTCUT).get();
    if (shortcut != null) {
      shortcut.socket = socket;
    }
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    if (handle instanceof EpollIoHandle epoll && handle instanceof Channel.Unsafe inside) {
      Shortcut shortcut = new Shortcut(epoll);
      inside.voidPromise().channel().attr(SHORTCUT).set(shortcut);
      return new LastingRegistration(poller.register(shortcut));
    }
    return poller.register(handle);
  }

  @Override
  public int run(IoHandlerContext context) {
    return poller.run(context);
  }

  @Override
  public void initialize() {
    poller.initialize();
  }

  @Override
  public void prepareToDestroy() {
    poller.prepareToDestroy();
  }

  @Override
  public void destroy() {
    poller.destroy();
  }

  @Override
  public void wakeup() {
    poller.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return poller.isCompatible(handleType);
  }

  private static final class Shortcut implements EpollIoHandle {
    private final EpollIoHandle channel;
    private @Nullable DirectSocket socket;

    Shortcut(EpollIoHandle channel) {
      this.channel = channel;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      if (socket == null || ((EpollIoEvent) event).ops().value() != ONLY_BYTES || !socket.read()) {
        channel.handle(registration, event);
      }
    }

    @Override
    public FileDescriptor fd() {
      return channel.fd();
    }

    @Override
    public void registered() {
      channel.registered();
    }

    @Override
    public void unregistered() {
      channel.unregistered();
    }

    @Override
    public void close() throws Exception {
      channel.close();
    }
  }
}
