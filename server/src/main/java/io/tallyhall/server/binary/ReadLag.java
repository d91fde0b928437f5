package io.tallyhall.server.binary;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tallyhall.platform.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Reads a connection a little at a time, and knows for how long it has had more to read. A request
 * may have waited that long unseen. Deciding such requests after their callers have given up is
 * what keeps a node in overload for good.
 */
final class ReadLag extends ChannelInboundHandlerAdapter {
  /** In one round of the I/O thread: answers leave only between rounds. */
  static final int MAX_READ_BYTES = 16 << 10;

  /** A full read may have been the last for a while, so a pause counts for no more than this. */
  private static final long LONGEST_ROUND_NANOS = 50_000_000;

  private final Clock clock;
  private boolean behind;
  private long readNanos;
  private long lagNanos;

  private ReadLag(Clock clock) {
    this.clock = clock;
  }

  static ReadLag watch(Channel channel, Clock clock) {
    ReadLag lag = new ReadLag(clock);
    channel
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(256, 2_048, MAX_READ_BYTES).maxMessagesPerRead(1));
    channel.pipeline().addFirst(lag);
    return lag;
  }

  /** For what was read last. */
  long millis() {
    return TimeUnit.NANOSECONDS.toMillis(lagNanos);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    boolean full = ((ByteBuf) bytes).readableBytes() >= MAX_READ_BYTES;
    long now = behind || full ? clock.nanos() : 0;
    lagNanos = behind ? lagNanos + Math.min(now - readNanos, LONGEST_ROUND_NANOS) : 0;
    readNanos = now;
    behind = full;
    context.fireChannelRead(bytes);
  }
}
