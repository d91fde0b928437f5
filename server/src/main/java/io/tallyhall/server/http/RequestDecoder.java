package io.tallyhall.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.InvalidChunkExtensionException;
import io.netty.handler.codec.http.InvalidChunkTerminationException;
import io.netty.handler.codec.http.InvalidLineSeparatorException;
import io.tallyhall.server.net.CallerMemory;
import java.util.List;

/** Netty's decoder, which also counts what it holds of a request that it has not passed on. */
final class RequestDecoder extends HttpRequestDecoder {
  /** A header of four bytes becomes about this many times as much in objects. */
  private static final int MOST_EXPANSION = 32;

  /** A full batch's {@code Tallyhall-Calls} takes 8 KiB, and the others may take as much. */
  private static final int MAX_HEADER_BYTES = 16 << 10;

  private final CallerMemory.Share memory;
  private long unfinishedBytes;

  RequestDecoder(CallerMemory.Share memory) {
    super(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES));
    this.memory = memory;
  }

  /** What to tell the sender of a request that could not be read. */
  static String ruleBrokenBy(Throwable failure) {
    return switch (failure) {
      case InvalidLineSeparatorException _, InvalidChunkTerminationException _ ->
          "each line of a request must end with CR LF, and not with a bare line feed";
      case InvalidChunkExtensionException _ ->
          "a chunk's size must have only valid extensions, and end with CR LF and not a bare line feed";
      default -> "the request must be HTTP/1.1, with at most 4 KiB of URL and 16 KiB of headers";
    };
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
