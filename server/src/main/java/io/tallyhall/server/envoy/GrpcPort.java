package io.tallyhall.server.envoy;

import io.envoyproxy.envoy.service.ratelimit.v3.RateLimitServiceGrpc;
import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerTransportFilter;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.Channel;
import io.tallyhall.api.Status;
import io.tallyhall.server.http.Gateways;
import io.tallyhall.server.metrics.Metrics;
import io.tallyhall.server.net.CallerMemory;
import io.tallyhall.server.net.ConnectionLimit;
import io.tallyhall.server.net.Sockets;
import io.tallyhall.server.security.Tokens;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** A node's gRPC port. It runs on the I/O threads, within the bounds of the other ports. */
public final class GrpcPort {
  private static final int MAX_CALLS_PER_CONNECTION = 1_024;
  private static final int MAX_IDLE_SECONDS = 120;

  /** Bounds what a connection may send beyond the messages that have been read. */
  private static final int WINDOW_BYTES = 64 << 10;

  /** With its state, a frame and the tables of its headers. */
  public static final int CONNECTION_BYTES = WINDOW_BYTES + (64 << 10);

  /** It would write a stack trace for each bad message of any caller. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("io.grpc");

  private record Ends(@Nullable SocketAddress local, @Nullable SocketAddress remote) {}

  private final Map<Ends, GrpcConnection> connections = new ConcurrentHashMap<>();
  private final Tokens tokens;
  private final ServerServiceDefinition service;
  private @Nullable Server server;

  public GrpcPort(Gateways gateways, Tokens tokens, Metrics metrics) {
    this.tokens = tokens;
    LIBRARY_LOG.setLevel(Level.OFF);
    Consumer<Status> counter = metrics.gatewayCalls("grpc");
    var records = new RefusedRecords(metrics);
    service =
        ServerServiceDefinition.builder(RateLimitServiceGrpc.SERVICE_NAME)
            .addMethod(
                RateLimitServiceGrpc.getShouldRateLimitMethod(),
                (call, headers) -> new RateLimitCall(call, headers, gateways, records, counter))
            .build();
  }

  /** {@code prepare} puts TLS and the count of memory into a new connection. */
  public void listen(
      Sockets sockets,
      InetSocketAddress address,
      ConnectionLimit limit,
      Function<Channel, CallerMemory.Share> prepare)
      throws IOException {
    server =
        NettyServerBuilder.forAddress(address)
            .bossEventLoopGroup(sockets.group())
            .workerEventLoopGroup(sockets.group())
            .channelFactory(() -> Sockets.listener(limit, channel -> opened(channel, prepare)))
            .directExecutor()
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .maxInboundMessageSize(RateLimitCall.MAX_MESSAGE_BYTES)
            .flowControlWindow(WINDOW_BYTES)
            .maxConnectionIdle(MAX_IDLE_SECONDS, TimeUnit.SECONDS)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true)
            .addTransportFilter(
                new ServerTransportFilter() {
                  @Override
                  public Attributes transportReady(Attributes transport) {
                    return withItsConnection(transport);
                  }
                })
            .addService(service)
            .build();
    try {
      server.start();
    } catch (IOException e) {
      throw Sockets.cannotListen(address, Objects.requireNonNullElse(e.getCause(), e));
    }
  }

  /** Tells callers to go elsewhere. Their calls under way go on. */
  public void stopListening() {
    if (server != null) {
      server.shutdown();
    }
  }

  private void opened(Channel channel, Function<Channel, CallerMemory.Share> prepare) {
    if (!ConnectionLimit.isAdmitted(channel)) {
      Sockets.abort(channel);
      return;
    }
    var ends = new Ends(channel.localAddress(), channel.remoteAddress());
    var connection = new GrpcConnection(channel, prepare.apply(channel), tokens);
    connections.put(ends, connection);
    var _ = channel.closeFuture().addListener(_ -> connections.remove(ends, connection));
  }

  /** The library shows a call only the addresses of its channel. */
  private Attributes withItsConnection(Attributes transport) {
    var ends =
        new Ends(
            transport.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
            transport.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    return transport.toBuilder().set(GrpcConnection.KEY, connections.get(ends)).build();
  }
}
