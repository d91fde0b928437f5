package io.tallyhall.transport.socket;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.socket.nio.NioChannelOption;
import java.net.SocketOption;
import java.nio.channels.NetworkChannel;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a caller's next request carry TCP's acknowledgement of an answer. Once Linux has waited for
 * that in vain, it gives the next answer a packet of its own, unless it is told otherwise. Other
 * systems have no such option. See journal/packets.md.
 */
public final class DelayedAcks {
  private static final long KERNELS_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private final Channel channel;
  private @Nullable ChannelOption<Boolean> quickAcks;

  public DelayedAcks(Channel channel) {
    this.channel = channel;
    quickAcks =
        channel instanceof AbstractNioChannel nio
            ? quickAcksOf((NetworkChannel) nio.unsafe().ch())
            : EpollChannelOption.TCP_QUICKACK;
  }

  /** A request is about to leave, that long after anything was last heard. */
  public void sendingAfter(long silentNanos) {
    if (silentNanos >= KERNELS_WAIT_NANOS && quickAcks != null) {
      try {
        channel.config().setOption(quickAcks, false);
      } catch (ChannelException closedOrRefused) {
        quickAcks = null;
      }
    }
  }

  /** By its name, since an application's runtime may lack the module that has the constant. */
  @SuppressWarnings("unchecked")
  private static @Nullable ChannelOption<Boolean> quickAcksOf(NetworkChannel socket) {
    return socket.supportedOptions().stream()
        .filter(option -> option.name().equals("TCP_QUICKACK"))
        .findAny()
        .map(option -> NioChannelOption.of((SocketOption<Boolean>) option))
        .orElse(null);
  }
}
