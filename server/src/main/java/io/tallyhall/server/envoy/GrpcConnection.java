package io.tallyhall.server.envoy;

import static java.util.Objects.requireNonNull;

import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.tallyhall.server.net.CallerMemory;
import io.tallyhall.server.net.Sockets;
import io.tallyhall.server.security.Access;
import io.tallyhall.server.security.Tokens;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** What the calls of one connection share. */
final class GrpcConnection {
  static final Attributes.Key<GrpcConnection> KEY = Attributes.Key.create("connection");

  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  private static final int CHECK_SECONDS = 2;
  private static final int MAX_SENDING_SECONDS = 10;

  /** While no node can decide, callers come straight back, and each return costs a handshake. */
  private static final int LEAST_SECONDS_IN_DOUBT = 10;

  /** With the connection's age when each began, the oldest first. */
  private final SequencedMap<RateLimitCall, Long> withoutMessage = new LinkedHashMap<>();

  private final Channel channel;
  private final CallerMemory.Share memory;
  private final Tokens tokens;
  private long ageSeconds;
  private long flushedAtNanos;
  private boolean isSentAway;
  private @Nullable String authorization;
  private Tokens.@Nullable Shown token;

  GrpcConnection(Channel channel, CallerMemory.Share memory, Tokens tokens) {
    this.channel = channel;
    this.memory = memory;
    this.tokens = tokens;
    Sockets.whileOpen(channel, CHECK_SECONDS, this::check);
    channel
        .pipeline()
        .addFirst(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void flush(ChannelHandlerContext context) {
                flushedAtNanos = System.nanoTime();
                context.flush();
              }
            });
  }

  /** When the latest write to the socket began. */
  long flushedAtNanos() {
    return flushedAtNanos;
  }

  static GrpcConnection of(ServerCall<?, ?> call) {
    return requireNonNull(call.getAttributes().get(KEY));
  }

  EventLoop thread() {
    return channel.eventLoop();
  }

  CallerMemory.Share memory() {
    return memory;
  }

  Tokens.@Nullable Shown tokenIn(Metadata headers) {
    String header = headers.get(AUTHORIZATION);
    if (!Objects.equals(header, authorization)) {
      authorization = header;
      token = tokens.shownIn(header);
    }
    return token;
  }

  Access accessOf(Tokens.@Nullable Shown shown) {
    return tokens.accessOf(shown);
  }

  void awaitMessage(RateLimitCall call) {
    withoutMessage.put(call, ageSeconds);
  }

  void stopAwaiting(RateLimitCall call) {
    withoutMessage.remove(call);
  }

  /** It counts its own runs, so that a pause of this node is not held against the caller. */
  private void check() {
    ageSeconds += CHECK_SECONDS;
    var oldest = withoutMessage.firstEntry();
    if (oldest != null && ageSeconds - oldest.getValue() > MAX_SENDING_SECONDS) {
      // Beneath the library, which would wait for that call.
      var _ = channel.pipeline().firstContext().close();
    } else if (!isSentAway && ageSeconds >= LEAST_SECONDS_IN_DOUBT && !tokens.areCurrent()) {
      isSentAway = true;
      // The library makes a GOAWAY of this, and finishes the calls under way.
      var _ = channel.close();
    }
  }
}
