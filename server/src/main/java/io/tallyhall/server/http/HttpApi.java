package io.tallyhall.server.http;

import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.tallyhall.server.metrics.Metrics;
import io.tallyhall.server.net.Partition;
import io.tallyhall.server.net.Quota;
import io.tallyhall.server.runtime.RunningNode;
import io.tallyhall.server.runtime.SystemClock;
import io.tallyhall.server.security.Tokens;
import java.util.concurrent.atomic.LongAdder;

/** A node's HTTP port: its endpoints, and what all its connections share. */
public final class HttpApi {
  /** For the bodies of all requests that have not been answered. */
  private static final long MAX_BUFFERED_BYTES = 32 << 20;

  /** A connection stops reading long before this, but one read can hold thousands of requests. */
  private static final int MAX_DECODED_AHEAD = 8_192;

  final Routes routes = new Routes();
  final Quota bufferedBytes = new Quota(MAX_BUFFERED_BYTES);
  final LongAdder underWay = new LongAdder();
  final RunningNode node;
  final Tokens tokens;
  final Partition partition;
  final Metrics metrics;

  public HttpApi(RunningNode node, Tokens tokens, Partition partition, Metrics metrics) {
    this.node = node;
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

  public long callsUnderWay() {
    return underWay.sum();
  }

  /** Before the first connection. */
  public void addFaultControls(SystemClock clock) {
    TestingEndpoints.addTo(routes, partition, clock);
  }

  /** A connection that is not {@code admitted} has its first request refused, and is closed. */
  public void serve(Channel channel, Forwarder forwarder, boolean admitted) {
    HttpConnection connection = new HttpConnection(this, channel, forwarder, admitted);
    channel
        .pipeline()
        .addLast(
            connection.headWatcher(),
            new HttpServerCodec(new HttpDecoderConfig(), MAX_DECODED_AHEAD),
            new HttpServerKeepAliveHandler(),
            connection);
  }
}
