package io.tallyhall.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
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
import io.tallyhall.api.Status;
import io.tallyhall.server.net.Sockets;
import io.tallyhall.server.security.Access;
import io.tallyhall.server.security.StoredToken;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One HTTP connection: answers in the order of its requests, and bounds its time and memory. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger log = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_PIPELINED = 64;
  private static final int CHECK_SECONDS = 2;
  private static final int MAX_SENDING_SECONDS = 10;

  /** Longer than the 60 s after which common load balancers and clients let go themselves. */
  private static final int MAX_IDLE_SECONDS = 120;

  private final HttpApi api;
  private final Channel channel;
  private final Forwarder forwarder;
  private final boolean admitted;
  private final Queue<Exchange> unanswered = new ArrayDeque<>();
  private @Nullable Exchange arriving;
  private boolean headBegun;
  private int waitedSeconds;
  private @Nullable String authorization;
  private @Nullable String tokenHash;

  HttpConnection(HttpApi api, Channel channel, Forwarder forwarder, boolean admitted) {
    this.api = api;
    this.channel = channel;
    this.forwarder = forwarder;
    this.admitted = admitted;
    Sockets.whileOpen(channel, CHECK_SECONDS, this::checkProgress);
  }

  /** Goes before the decoder, which tells nobody of a request until its headers are complete. */
  ChannelHandler headWatcher() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (arriving == null && !headBegun) {
          headBegun = true;
          waitedSeconds = 0;
        }
        context.fireChannelRead(bytes);
      }
    };
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (part instanceof HttpRequest head) {
      begin(head);
    }
    Exchange exchange = arriving;
    if (exchange == null) {
      return;
    }
    if (part.decoderResult().isFailure()) {
      exchange.refuseAndClose(
          Reply.refusal(
              Status.INVALID,
              "the request must be HTTP/1.1, with at most 4 KiB of URL and 8 KiB of headers"));
      arriving = null;
    } else if (part instanceof HttpContent content) {
      exchange.append(content.content());
      if (part instanceof LastHttpContent) {
        arriving = null;
        exchange.dispatch(forwarder, channel.eventLoop());
      }
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    readIfThereIsRoom();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (arriving != null) {
      arriving.refuseAndClose(Reply.refusal(Status.INVALID, "the body ended early"));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    log.debug("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
    context.close();
  }

  private void begin(HttpRequest head) {
    headBegun = false;
    if (api.partition.cutsClients() && !head.uri().startsWith(TestingEndpoints.PREFIX)) {
      return;
    }
    waitedSeconds = 0;
    Exchange exchange = new Exchange(api, head, this::writeAnswered);
    arriving = exchange;
    unanswered.add(exchange);
    api.underWay.increment();
    readIfThereIsRoom();
    if (!admitted) {
      exchange.refuseAndClose(Reply.busy("this node has too many connections"));
    } else if (head.decoderResult().isSuccess()
        && exchange.admit(access(head))
        && HttpUtil.is100ContinueExpected(head)
        && unanswered.size() == 1) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  /** A connection nearly always repeats its token, so the hash is kept. */
  private Access access(HttpRequest head) {
    String header = head.headers().get(HttpHeaderNames.AUTHORIZATION);
    if (!Objects.equals(header, authorization)) {
      String scheme = "Bearer ";
      authorization = header;
      tokenHash =
          header != null && header.regionMatches(true, 0, scheme, 0, scheme.length())
              ? StoredToken.hash(header.substring(scheme.length()).strip())
              : null;
    }
    return api.tokens.accessOf(tokenHash);
  }

  private void writeAnswered() {
    while (!unanswered.isEmpty() && unanswered.element().isAnswered()) {
      FullHttpResponse response = unanswered.remove().response();
      if (api.node.isStopping() && unanswered.isEmpty()) {
        HttpUtil.setKeepAlive(response, false);
      }
      api.underWay.decrement();
      api.metrics.countHttpResponse(response.status().code());
      channel.write(response, channel.voidPromise());
      waitedSeconds = 0;
    }
    channel.flush();
    readIfThereIsRoom();
  }

  private void readIfThereIsRoom() {
    channel.config().setAutoRead(unanswered.size() < MAX_PIPELINED && channel.isWritable());
  }

  private void checkProgress() {
    waitedSeconds += CHECK_SECONDS;
    boolean isSending =
        arriving == null ? headBegun && unanswered.isEmpty() : unanswered.size() <= 1;
    if (isSending && waitedSeconds > MAX_SENDING_SECONDS) {
      FullHttpResponse refusal =
          Reply.invalid(
              HttpResponseStatus.REQUEST_TIMEOUT,
              "headers and body must each arrive within " + MAX_SENDING_SECONDS + " s");
      if (arriving == null) {
        channel.writeAndFlush(refusal);
      } else {
        arriving.refuseAndClose(refusal);
      }
      channel.close();
    } else if (unanswered.isEmpty() && waitedSeconds > (admitted ? MAX_IDLE_SECONDS : 0)) {
      channel.close();
    }
  }
}
