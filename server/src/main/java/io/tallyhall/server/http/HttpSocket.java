package io.tallyhall.server.http;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslContext;
import io.tallyhall.server.net.CallerMemory;
import io.tallyhall.server.net.IoThread;
import io.tallyhall.server.net.Sockets;
import io.tallyhall.transport.socket.DirectSocket;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes an HTTP connection's text to the decoder in its pipeline. BoringSSL sends nothing once it
 * has read that the caller's side has ended, so no TLS record is opened while an answer is owed.
 */
final class HttpSocket extends ChannelInboundHandlerAdapter implements DirectSocket.Listener {
  private static final Logger log = LoggerFactory.getLogger(HttpSocket.class);
  private static final int MAX_READ_BYTES = 64 << 10;

  interface Connection {
    /** Comes before the decoder, which tells nobody of a request until its headers are complete. */
    void textArrived();

    /** A request has arrived whole, and is unanswered. */
    boolean owesAnswer();

    /** Whether a request can run, or more may be read, may have changed. */
    void advance();

    /** Nothing more can be written, though what has been is still sent. */
    void outputEnded();
  }

  final ResponseWriter responses;

  private final Channel channel;
  private final CallerMemory.Share memory;
  private final Connection connection;
  private final DirectSocket socket;
  private final ChannelHandlerContext toDecoder;
  private boolean isSecured;
  private boolean endAwaitsText;
  private boolean resumes;

  HttpSocket(
      Channel channel, @Nullable SslContext tls, CallerMemory.Share memory, Connection connection) {
    this.channel = channel;
    this.memory = memory;
    this.connection = connection;
    var engine = tls == null ? null : tls.newEngine(channel.alloc());
    socket = new DirectSocket(channel, engine, MAX_READ_BYTES, this);
    toDecoder = channel.pipeline().context(socket);
    responses = new ResponseWriter(socket);
    channel.pipeline().addLast(this);
  }

  /** False during the TLS handshake. */
  boolean isSecured() {
    return isSecured;
  }

  /** Of records that wait for an answer to be written. */
  int heldBytes() {
    return socket.holdsRecords() ? socket.undecryptedBytes() : 0;
  }

  /** The decoder hears of the caller's end only after all text, or it would cut a request short. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent && (resumes || socket.holdsRecords())) {
      endAwaitsText = true;
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  /**
   * No answer is owed any more. It goes on later, since this may be inside another socket's read.
   */
  void resume() {
    if (!resumes && (endAwaitsText || socket.undecryptedBytes() > 0)) {
      resumes = true;
      channel.eventLoop().execute(this::takeHeldRecords);
    }
  }

  /** Sends what was written, and then the end of the stream. */
  void closeAfterWrites() {
    endAwaitsText = false;
    socket.endTls();
    if (socket.isOpen()) {
      Sockets.closeAfterWrites(channel);
    }
  }

  private void takeHeldRecords() {
    socket.takeHeldRecords();
    resumes = false;
    if (endAwaitsText) {
      endAwaitsText = false;
      toDecoder.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
  }

  @Override
  public void opened() {
    isSecured = true;
  }

  @Override
  public void received(byte[] bytes, int offset, int length) {
    connection.textArrived();
    // A copy, since the decoder keeps an unfinished request's bytes.
    byte[] text = Arrays.copyOfRange(bytes, offset, offset + length);
    toDecoder.fireChannelRead(Unpooled.wrappedBuffer(text)).fireChannelReadComplete();
    if (socket.isBehind() && channel.eventLoop() instanceof IoThread thread) {
      thread.fellBehind();
    }
  }

  @Override
  public boolean takesRecord() {
    return !connection.owesAnswer();
  }

  @Override
  public boolean outlivesTls() {
    connection.outputEnded();
    return true;
  }

  @Override
  public void undecrypted(int bytes) {
    memory.setUndecrypted(bytes);
    connection.advance();
  }

  @Override
  public void writabilityChanged() {
    connection.advance();
  }

  @Override
  public void closed(@Nullable Throwable cause) {
    if (cause != null) {
      log.debug("Closed the HTTP connection from {}", channel.remoteAddress(), cause);
    }
    connection.outputEnded();
  }
}
