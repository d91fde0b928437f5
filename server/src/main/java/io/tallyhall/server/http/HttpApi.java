package io.tallyhall.server.http;

import io.tallyhall.server.net.Partition;
import io.tallyhall.server.net.Quota;
import io.tallyhall.server.security.Tokens;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.*;
import io.netty.handler.flush.FlushConsolidationHandler;

/** A node's HTTP port: its endpoints, and what all its connections share. */
public final class HttpApi {
  /** For the bodies of all requests that have not been answered. */
  private static final long MAX_BUFFERED_BYTES = 32 << 20;

  final Routes routes = new Routes();
  final Quota bufferedBytes = new Quota(MAX_BUFFERED_BYTES);
  final Tokens tokens;
  final Partition partition;
  final Metrics metrics;

  public HttpApi(LocalNode node, Tokens tokens, Partition partition, Metrics metrics) {
    this.tokens = tokens;
    this.partition = partition;
    this.metrics = metrics;
    DecisionEndpoints.addTo(routes);
    WorkspaceEndpoints.addTo(routes);
    AdminEndpoints.addTo(routes, node);
    TokenEndpoints.addTo(routes, node, tokens);
    ProbeEndpoints.addTo(routes, node, metrics);
    ConsoleEndpoints.addTo(routes);
  }

  /** Before the first connection. */
  public void addFaultControls(SystemClock clock) {
    TestingEndpoints.addTo(routes, partition, clock);
  }

  /** A connection that is not {@code admitted} has its first request refused, and is closed. */
  public void serve(Channel channel, Forwarder forwarder, boolean admitted) {
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(),
            new HttpServerKeepAliveHandler(),
            new HttpConnection(this, channel, forwarder, admitted));
  }
}
