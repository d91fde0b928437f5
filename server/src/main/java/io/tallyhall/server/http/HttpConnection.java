package io.tallyhall.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.tallyhall.api.Status;
import io.tallyhall.server.net.AcceptQueue;
import io.tallyhall.server.net.CallerMemory;
import io.tallyhall.server.net.IoThread;
import io.tallyhall.server.net.Sockets;
import io.tallyhall.server.security.Tokens;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One HTTP connection. Its requests run one at a time, in order, and only while the caller reads
 * the answers. None runs after an answer that closes the connection.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject>
    implements HttpSocket.Connection {
  private static final Logger log = LoggerFactory.getLogger(HttpConnection.class);

  /** Reading pauses at either bound. What the last read held is still queued. */
  private static final int MAX_PIPELINED = 64;

  private static final int MAX_PIPELINED_BYTES = 128 << 10;

  /** A caller whose side ends sooner after its request has not given up. */
  private static final long LEAST_TIMEOUT_NANOS = 15_000_000;

  private static final int CHECK_SECONDS = 2;
  private static final int MAX_SENDING_SECONDS = 10;

  /** Longer than the 60 s after which common load balancers and clients let go themselves. */
  private static final int MAX_IDLE_SECONDS = 120;

  /** Far longer than any call takes, a split or a move included. */
  private static final int MAX_RUNNING_SECONDS = 600;

  private final HttpApi api;
  private final Channel channel;
  private final HttpSocket socket;
  private final CallerMemory.Share memory;
  private final Forwarder forwarder;
  private final RequestRounds rounds;
  private final boolean admitted;
  private final Queue<HttpExchange> unanswered = new ArrayDeque<>();
  private @Nullable HttpExchange arriving;
  private boolean takesRequests = true;
  private boolean hasAnswered;
  private boolean advancing;
  private boolean closing;
  private boolean isNew = true;
  private boolean headBegun;
  private int waitedSeconds;
  private @Nullable String authorization;
  private Tokens.@Nullable Shown token;

  HttpConnection(
      HttpApi api,
      Channel channel,
      @Nullable SslContext tls,
      CallerMemory.Share memory,
      Forwarder forwarder,
      RequestRounds rounds,
      boolean admitted) {
    this.api = api;
    this.channel = channel;
    this.memory = memory;
    this.forwarder = forwarder;
    this.rounds = rounds;
    this.admitted = admitted;
    socket = new HttpSocket(channel, tls, memory, this);
    Sockets.whileOpen(channel, CHECK_SECONDS, this::checkProgress);
  }

  @Override
  public void textArrived() {
    if (takesRequests && arriving == null && !headBegun) {
      headBegun = true;
      waitedSeconds = 0;
    }
  }

  @Override
  public boolean owesAnswer() {
    return !unanswered.isEmpty() && !unanswered.element().equals(arriving);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    headBegun = false;
    if (part instanceof HttpRequest head) {
      begin(head);
    }
    HttpExchange exchange = arriving;
    if (exchange == null) {
      return;
    }
    if (part.decoderResult().isFailure()) {
      endRequests(
          Responses.refusal(
              Status.INVALID, RequestDecoder.ruleBrokenBy(part.decoderResult().cause())));
    } else if (part instanceof HttpContent content) {
      exchange.append(content.content());
      if (part instanceof LastHttpContent) {
        arriving = null;
        advance();
      } else {
        readIfThereIsRoom();
      }
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded();
    }
  }

  /** A caller that has closed its sending side still gets the answers to what it sent. */
  private void inputEnded() {
    if (!unanswered.isEmpty() && Sockets.sinceLastDataNanos(channel) < LEAST_TIMEOUT_NANOS) {
      unanswered.forEach(HttpExchange::callerOnlyReads);
    } else if (!unanswered.isEmpty() && forwarder.intake().isFullOfUnnamed()) {
      AcceptQueue.lost(channel);
    }
    if ((unanswered.isEmpty() && !hasAnswered) || ((DuplexChannel) channel).isOutputShutdown()) {
      channel.close();
    } else {
      endRequests(Responses.refusal(Status.INVALID, "the body ended early"));
    }
  }

  @Override
  public void outputEnded() {
    dropRequests();
    advance();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    log.debug("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
    context.close();
  }

  private void begin(HttpRequest head) {
    if (!takesRequests) {
      return;
    }
    waitedSeconds = 0;
    HttpExchange exchange =
        new HttpExchange(
            api, head, channel, socket.responses, memory, forwarder, rounds, this::advance);
    arriving = exchange;
    unanswered.add(exchange);
    takesRequests = HttpUtil.isKeepAlive(head);
    api.underWay.increment();
    if (channel.eventLoop() instanceof IoThread thread) {
      thread.httpRequestRead();
    }
    readIfThereIsRoom();
    if (!admitted) {
      endRequests(Responses.busy("this node has too many connections"));
    } else if (head.decoderResult().isSuccess()) {
      exchange.admit(token(head));
      if (exchange.awaitsContinue()) {
        advance();
      }
    }
  }

  /** A connection nearly always repeats its token, so the hash is kept. */
  private Tokens.@Nullable Shown token(HttpRequest head) {
    String header = head.headers().get(HttpHeaderNames.AUTHORIZATION);
    if (!Objects.equals(header, authorization)) {
      authorization = header;
      token = api.tokens.shownIn(header);
    }
    return token;
  }

  /** Runs and answers requests for as long as the oldest one can go on. */
  @Override
  public void advance() {
    if (advancing) {
      return;
    }
    advancing = true;
    try {
      while (!unanswered.isEmpty() && proceed(unanswered.element())) {
        write(unanswered.remove());
      }
    } finally {
      advancing = false;
    }
    if (!takesRequests && unanswered.isEmpty() && !closing) {
      closing = true;
      socket.closeAfterWrites();
    } else if (!owesAnswer()) {
      socket.resume();
    }
    readIfThereIsRoom();
  }

  /** Whether the request has its answer. */
  private boolean proceed(HttpExchange oldest) {
    if (!oldest.equals(arriving)) {
      if (channel.isWritable()) {
        oldest.run();
      }
    } else if (oldest.awaitsContinue()) {
      oldest.continued();
      send(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
    return oldest.isAnswered();
  }

  private void write(HttpExchange exchange) {
    FullHttpResponse response = exchange.takeResponse();
    api.underWay.decrement();
    if (unanswered.isEmpty() && shouldGoElsewhere()) {
      HttpUtil.setKeepAlive(response, false);
    }
    if (!HttpUtil.isKeepAlive(response)) {
      dropRequests();
    }
    if (exchange.showsHowCallersFare(response)) {
      api.metrics.countHttpResponse(response.status().code());
    }
    send(response);
    hasAnswered = true;
    waitedSeconds = 0;
  }

  private void send(FullHttpResponse lastPart) {
    socket.responses.write(lastPart, true);
  }

  /**
   * A balancer may keep only new connections from a node that is cut off. A new one is spared, or
   * each call would cost a handshake while no node can decide.
   */
  private boolean shouldGoElsewhere() {
    return api.node.isStopping() || (!isNew && !api.tokens.areCurrent());
  }

  /** Takes no more requests, and refuses the one that has not arrived whole, if any. */
  private void endRequests(FullHttpResponse refusal) {
    HttpExchange unfinished = arriving;
    arriving = null;
    takesRequests = false;
    if (unfinished == null) {
      refusal.release();
    } else {
      unfinished.refuseAndClose(refusal);
    }
    advance();
  }

  private void dropRequests() {
    takesRequests = false;
    arriving = null;
    api.underWay.add(-unanswered.size());
    unanswered.forEach(HttpExchange::abandon);
    unanswered.clear();
  }

  private void readIfThereIsRoom() {
    // A handshake pauses reading by itself.
    if (socket.isSecured()) {
      channel.config().setAutoRead(closing || (channel.isWritable() && !isPipelineFull()));
    }
  }

  private boolean isPipelineFull() {
    long bytes = socket.heldBytes();
    if (unanswered.size() <= 1) {
      return bytes >= MAX_PIPELINED_BYTES;
    }
    for (HttpExchange exchange : unanswered) {
      bytes += exchange.heldBytes();
    }
    return unanswered.size() >= MAX_PIPELINED || bytes >= MAX_PIPELINED_BYTES;
  }

  private void checkProgress() {
    isNew = false;
    waitedSeconds += CHECK_SECONDS;
    boolean isSending =
        arriving == null ? headBegun && unanswered.isEmpty() : unanswered.size() <= 1;
    if (isSending && !closing && channel.isWritable() && waitedSeconds > MAX_SENDING_SECONDS) {
      FullHttpResponse refusal =
          Responses.invalid(
              HttpResponseStatus.REQUEST_TIMEOUT,
              "headers and body must each arrive within " + MAX_SENDING_SECONDS + " s");
      if (arriving == null) {
        HttpUtil.setKeepAlive(refusal, false);
        send(refusal.retain());
      }
      endRequests(refusal);
    } else if (waitedSeconds > patienceSeconds()) {
      channel.close();
    }
  }

  private int patienceSeconds() {
    if (!admitted) {
      return 0;
    } else if (!socket.isSecured()) {
      return MAX_SENDING_SECONDS;
    }
    return unanswered.isEmpty() || !channel.isWritable() ? MAX_IDLE_SECONDS : MAX_RUNNING_SECONDS;
  }
}
