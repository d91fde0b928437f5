package io.tallyhall.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.channel.EventLoop;
import io.netty.util.UncheckedBooleanSupplier;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;

/**
 * Takes a connection to the peer port to the thread of the lane that it is for. One to any lane but
 * the first begins with a byte that names the lane. Neither TLS nor the greeting begins with such a
 * byte, so the first lane is reached just as a node without lanes is.
 */
public final class PeerDoor extends ChannelInboundHandlerAdapter {
  private static final int LANE_MARK = 0xC0;

  private final List<EventLoop> lanes;
  private final ObjIntConsumer<Channel> serve;
  private final Future<?> timeout;
  private boolean hasRead;

  private PeerDoor(Channel channel, List<EventLoop> lanes, ObjIntConsumer<Channel> serve) {
    this.lanes = lanes;
    this.serve = serve;
    long seconds = (long) PeerLink.MAX_CHECKS_TO_OPEN * PeerLink.CHECK_SECONDS;
    timeout = channel.eventLoop().schedule(() -> Sockets.abort(channel), seconds, TimeUnit.SECONDS);
  }

  /** {@code serve} runs on the lane's thread, as if that had accepted the connection. */
  public static void open(Channel accepted, List<EventLoop> lanes, ObjIntConsumer<Channel> serve) {
    accepted.config().setRecvByteBufAllocator(new OneByte(accepted));
    accepted.pipeline().addLast(new PeerDoor(accepted, lanes, serve));
  }

  /** For the front of a dialled connection's pipeline. */
  static ChannelHandler naming(int lane) {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelActive(ChannelHandlerContext context) {
        var _ = context.writeAndFlush(context.alloc().ioBuffer(1).writeByte(LANE_MARK + lane));
        context.fireChannelActive();
        context.pipeline().remove(this);
      }
    };
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object read) {
    int first = ((ByteBuf) read).readUnsignedByte();
    ((ByteBuf) read).release();
    Channel channel = context.channel();
    int lane = Math.max(0, first - LANE_MARK);
    // A second read comes only once the other end has closed.
    if (hasRead || lane >= lanes.size()) {
      Sockets.abort(channel);
      return;
    }
    hasRead = true;
    timeout.cancel(false);
    channel.config().setAutoRead(false);
    var _ =
        channel
            .deregister()
            .addListener(
                _ -> {
                  if (channel.isOpen()) {
                    var _ =
                        lanes
                            .get(lane)
                            .register(channel)
                            .addListener(_ -> enter(channel, lane, first));
                  }
                });
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    timeout.cancel(false);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    Sockets.abort(context.channel());
  }

  private void enter(Channel channel, int lane, int first) {
    if (!channel.isOpen()) {
      return;
    }
    channel.pipeline().remove(this);
    serve.accept(channel, lane);
    channel.config().setAutoRead(true);
    channel.pipeline().fireChannelActive();
    if (lane == 0) {
      channel.pipeline().fireChannelRead(nextBuffer(channel).writeByte(first));
    }
  }

  private static ByteBuf nextBuffer(Channel channel) {
    return channel.config().getRecvByteBufAllocator().newHandle().allocate(channel.alloc());
  }

  /**
   * A channel keeps the handle of its first read, so that must follow the allocator's successor.
   */
  private static final class OneByte extends DefaultMaxMessagesRecvByteBufAllocator {
    private final Channel channel;

    OneByte(Channel channel) {
      this.channel = channel;
    }

    private boolean isReplaced() {
      return !equals(channel.config().getRecvByteBufAllocator());
    }

    @Override
    public ExtendedHandle newHandle() {
      return new MaxMessageHandle() {
        @Override
        public int guess() {
          return 1;
        }

        @Override
        public ByteBuf allocate(ByteBufAllocator buffers) {
          return isReplaced() ? nextBuffer(channel) : buffers.ioBuffer(1, 1);
        }

        @Override
        public void lastBytesRead(int bytes) {
          super.lastBytesRead(bytes);
          if (isReplaced()) {
            channel.config().getRecvByteBufAllocator().newHandle().lastBytesRead(bytes);
          }
        }

        @Override
        public boolean continueReading(UncheckedBooleanSupplier more) {
          return false;
        }
      };
    }
  }
}
