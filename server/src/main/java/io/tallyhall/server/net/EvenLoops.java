package io.tallyhall.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Gives each of one port's connections to the thread that has fewest of them. Taking turns would
 * let passing connections, such as probes, leave a few busy ones on the same thread.
 */
final class EvenLoops extends ChannelInboundHandlerAdapter {
  private final List<EventLoop> loops;
  private final AtomicIntegerArray connections;
  private final ChannelHandler prepare;

  EvenLoops(List<EventLoop> loops, ChannelHandler prepare) {
    this.prepare = prepare;
    this.loops = loops;
    this.connections = new AtomicIntegerArray(loops.size());
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored")
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel channel = (Channel) accepted;
    channel.pipeline().addLast(prepare);
    int chosen = emptiest();
    connections.incrementAndGet(chosen);
    loops.get(chosen).register(channel).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    channel.closeFuture().addListener(_ -> connections.decrementAndGet(chosen));
  }

  private int emptiest() {
    int emptiest = 0;
    for (int loop = 1; loop < loops.size(); loop++) {
      emptiest = connections.get(loop) < connections.get(emptiest) ? loop : emptiest;
    }
    return emptiest;
  }
}
