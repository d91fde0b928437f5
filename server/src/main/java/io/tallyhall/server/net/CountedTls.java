package io.tallyhall.server.net;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.tallyhall.transport.socket.HandshakeThreads;
import java.util.List;
import java.util.function.IntConsumer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;

/** Netty's TLS handler, which also says how much it holds that has not yet become text. */
final class CountedTls extends SslHandler {
  private final IntConsumer keptBytes;

  /** Taken since the engine last gave text, so it may be keeping them as part of a message. */
  private int absorbedBytes;

  private boolean progressed;

  private CountedTls(SSLEngine engine, IntConsumer keptBytes) {
    super(engine, HandshakeThreads.of(engine));
    this.keptBytes = keptBytes;
  }

  static void addTo(Channel channel, SslContext tls, IntConsumer keptBytes) {
    CountedTls handler = new CountedTls(tls.newEngine(channel.alloc()), keptBytes);
    channel.pipeline().addLast(handler, handler.new ProgressWatcher());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) throws Exception {
    super.channelRead(context, bytes);
    keptBytes.accept(internalBuffer().capacity() + absorbedBytes);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws SSLException {
    int start = in.readerIndex();
    progressed = false;
    super.decode(context, in, out);
    if (!progressed) {
      absorbedBytes += in.readerIndex() - start;
    }
  }

  private final class ProgressWatcher extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object text) {
      noteProgress();
      context.fireChannelRead(text);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof SslHandshakeCompletionEvent) {
        noteProgress();
      }
      context.fireUserEventTriggered(event);
    }

    private void noteProgress() {
      progressed = true;
      absorbedBytes = 0;
    }
  }
}
