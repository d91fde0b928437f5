package io.tallyhall.server.http;

import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import io.tallyhall.server.runtime.RunningNode;
import io.tallyhall.server.security.Tokens;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** Stands in for {@code /health/serving} at a proxy that has no health checks. */
final class IfServingHeader {
  private static final AsciiString NAME = AsciiString.cached("if-serving");
  private static final long FRESH_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final RunningNode node;
  private final Tokens tokens;
  private final AtomicBoolean isAsking = new AtomicBoolean();
  private volatile boolean wasServing = true;
  private volatile long staleAtNanos = System.nanoTime();

  IfServingHeader(RunningNode node, Tokens tokens) {
    this.node = node;
    this.tokens = tokens;
  }

  /** It goes by what the node last said, so that no call waits for the decision threads. */
  @Nullable FullHttpResponse refuse(HttpHeaders request, Executor thread) {
    if (!request.contains(NAME)) {
      return null;
    }
    if (System.nanoTime() - staleAtNanos >= 0 && isAsking.compareAndSet(false, true)) {
      node.readState(thread, this::note);
    }
    if (wasServing && tokens.areCurrent()) {
      return null;
    }
    // nginx would close the connection after an error with a body.
    var refusal =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.PRECONDITION_FAILED);
    HttpUtil.setContentLength(refusal, 0);
    return refusal;
  }

  private void note(RunningNode.State state) {
    wasServing = state.serving();
    staleAtNanos = System.nanoTime() + FRESH_NANOS;
    isAsking.set(false);
  }
}
