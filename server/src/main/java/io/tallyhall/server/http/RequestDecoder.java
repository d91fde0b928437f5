package io.tallyhall.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.tallyhall.server.net.CallerMemory;
import java.util.List;

/** Netty's decoder, which also counts what it holds of a request that it has not passed on. */
final class RequestDecoder extends HttpRequestDecoder {
  /** A header of four bytes becomes about this many times as much in objects. */
  private static final int MOST_EXPANSION = 32;

  private final CallerMemory.Share memory;
  private long unfinishedBytes;

  RequestDecoder(CallerMemory.Share memory) {
    this.memory = memory;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    int start = in.readerIndex();
    super.decode(context, in, out);
    unfinishedBytes = out.isEmpty() ? unfinishedBytes + in.readerIndex() - start : 0;
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    super.channelReadComplete(context);
    memory.setUndecoded(internalBuffer().capacity() + MOST_EXPANSION * unfinishedBytes);
  }
}
