package io.tallyhall.server.envoy;

import static java.util.Objects.requireNonNull;

import io.grpc.Attributes;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.netty.channel.EventLoop;
import io.tallyhall.server.net.CallerMemory;
import io.tallyhall.server.security.Access;
import io.tallyhall.server.security.Tokens;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the calls of one connection share. */
final class GrpcConnection {
  static final Attributes.Key<GrpcConnection> KEY = Attributes.Key.create("connection");

  private static final Metadata.Key<String> AUTHORIZATION =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  private final EventLoop thread;
  private final CallerMemory.Share memory;
  private final Tokens tokens;
  private @Nullable String authorization;
  private Tokens.@Nullable Shown token;

  GrpcConnection(EventLoop thread, CallerMemory.Share memory, Tokens tokens) {
    this.thread = thread;
    this.memory = memory;
    this.tokens = tokens;
  }

  static GrpcConnection of(ServerCall<?, ?> call) {
    return requireNonNull(call.getAttributes().get(KEY));
  }

  EventLoop thread() {
    return thread;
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
}
