package io.tallyhall.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.server.security.Access;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request on its way to a response. It is judged by its headers before any of its body is kept.
 * After a refusal the body is read and dropped, since many clients read only once they have sent.
 */
final class Exchange {
  private static final Logger log = LoggerFactory.getLogger(Exchange.class);
  private static final int MAX_BODY_BYTES = 1 << 20;

  /** Bodies up to this size are never refused because of large ones. */
  private static final int SMALL_BODY_BYTES = 4_096;

  private final HttpApi api;
  private final HttpRequest head;
  private final Runnable answered;
  private final ByteWriter body = new ByteWriter(0);
  private Routes.@Nullable Found route;
  private @Nullable Access access;
  private @Nullable FullHttpResponse response;
  private int quotaTaken;

  Exchange(HttpApi api, HttpRequest head, Runnable answered) {
    this.api = api;
    this.head = head;
    this.answered = answered;
  }

  /** Whether the body is wanted. */
  boolean admit(Access caller) {
    access = caller;
    FullHttpResponse refusal;
    try {
      refusal = judge(caller);
    } catch (InvalidRequestException e) {
      refusal = invalid(e);
    }
    if (refusal != null && HttpUtil.is100ContinueExpected(head)) {
      refuseAndClose(refusal);
    } else if (refusal != null) {
      respond(refusal);
    }
    return refusal == null;
  }

  void append(ByteBuf piece) {
    int length = piece.readableBytes();
    if (isAnswered() || length == 0) {
      return;
    }
    if (length > MAX_BODY_BYTES - body.size()) {
      respond(tooLarge());
      return;
    }
    if (body.size() + length > SMALL_BODY_BYTES) {
      if (!api.bufferedBytes.tryTake(length)) {
        respond(Reply.busy("this node has too many large requests under way"));
        return;
      }
      quotaTaken += length;
    }
    body.raw(ByteBufUtil.getBytes(piece), 0, length);
  }

  void dispatch(Forwarder forwarder, EventLoop thread) {
    if (isAnswered() || route == null || access == null) {
      return;
    }
    try {
      Call call =
          new Call(
              head.headers(),
              route.parameters(),
              body.toArray(),
              access,
              forwarder,
              thread,
              this::respond);
      route.endpoint().handler().accept(call);
    } catch (InvalidRequestException e) {
      respond(invalid(e));
    } catch (RuntimeException e) {
      log.error("Failed to serve {}", String.join("/", route.endpoint().segments()), e);
      respond(Reply.refusal(Status.UNKNOWN, "the node failed to serve this call; see its log"));
    }
  }

  void refuseAndClose(FullHttpResponse refusal) {
    HttpUtil.setKeepAlive(refusal, false);
    respond(refusal);
  }

  boolean isAnswered() {
    return response != null;
  }

  FullHttpResponse response() {
    return requireNonNull(response);
  }

  private @Nullable FullHttpResponse judge(Access caller) {
    Answer refusal = api.tokens.areRequired() ? null : BrowserGuard.refuse(head.headers());
    if (refusal != null) {
      return Reply.of(refusal);
    }
    return switch (api.routes.match(head.method(), head.uri())) {
      case Routes.Missing missing -> noRoute(missing.allowed());
      case Routes.Found found -> {
        route = found;
        refusal = found.endpoint().guard().refuse(caller);
        if (refusal != null) {
          yield Reply.of(refusal);
        }
        yield HttpUtil.getContentLength(head, 0L) > MAX_BODY_BYTES ? tooLarge() : null;
      }
    };
  }

  private void respond(FullHttpResponse first) {
    if (isAnswered()) {
      first.release();
      return;
    }
    if (!head.protocolVersion().isKeepAliveDefault()
        && !first.headers().contains(HttpHeaderNames.CONNECTION)) {
      HttpUtil.setKeepAlive(first.headers(), head.protocolVersion(), HttpUtil.isKeepAlive(head));
    }
    response = first;
    api.bufferedBytes.giveBack(quotaTaken);
    answered.run();
  }

  private static FullHttpResponse noRoute(List<String> allowed) {
    if (allowed.isEmpty()) {
      return Reply.refusal(Status.NOT_FOUND, "no such endpoint");
    }
    String methods = String.join(", ", allowed);
    FullHttpResponse refusal =
        Reply.invalid(HttpResponseStatus.METHOD_NOT_ALLOWED, "the method must be " + methods);
    refusal.headers().set(HttpHeaderNames.ALLOW, methods);
    return refusal;
  }

  private static FullHttpResponse invalid(InvalidRequestException cause) {
    return Reply.refusal(Status.INVALID, String.valueOf(cause.getMessage()));
  }

  private static FullHttpResponse tooLarge() {
    return Reply.invalid(
        HttpResponseStatus.REQUEST_ENTITY_TOO_LARGE, "the body must be at most 1 MiB");
  }
}
