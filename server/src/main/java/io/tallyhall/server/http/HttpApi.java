package io.tallyhall.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslContext;
import io.tallyhall.server.metrics.Metrics;
import io.tallyhall.server.net.CallerMemory;
import io.tallyhall.server.runtime.RunningNode;
import io.tallyhall.server.security.Tokens;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** A node's HTTP port: its endpoints, and what all its connections share. */
public final class HttpApi {
  final Routes routes = new Routes();
  final BodyRoom bodies = new BodyRoom(Runtime.getRuntime().maxMemory());
  final LongAdder underWay = new LongAdder();
  final RunningNode node;
  final Tokens tokens;
  final Metrics metrics;
  final IfServingHeader ifServing;
  final CallerBalance balance;
  public final Gateways gateways;

  public HttpApi(
      RunningNode node,
      Tokens tokens,
      Metrics metrics,
      WebhookSender webhooks,
      Gateways gateways,
      CallerBalance balance) {
    this.balance = balance;
    this.node = node;
    this.tokens = tokens;
    this.metrics = metrics;
    ifServing = new IfServingHeader(node, tokens);
    metrics.gauge("http_body_bytes", "Heap for large bodies of running requests", bodies::taken);
    DecisionEndpoints.addTo(routes);
    WorkspaceEndpoints.addTo(routes, node);
    this.gateways = gateways;
    GateEndpoint.addTo(routes, gateways, metrics);
    LineItemEndpoints.addTo(routes, node);
    AdminEndpoints.addTo(routes, node);
    BackupEndpoints.addTo(routes, node);
    TokenEndpoints.addTo(routes, node, tokens);
    new WebhookEndpoints(node, tokens, webhooks).addTo(routes);
    ProbeEndpoints.addTo(routes, node, tokens, metrics);
    ConsoleEndpoints.addTo(routes);
  }

  public long callsUnderWay() {
    return underWay.sum() + gateways.callsUnderWay();
  }

  /** A connection that is not {@code admitted} has its first request refused, and is closed. */
  public void serve(
      Channel channel,
      @Nullable SslContext tls,
      CallerMemory.Share memory,
      Forwarder forwarder,
      RequestRounds rounds,
      boolean admitted) {
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    var connection = new HttpConnection(this, channel, tls, memory, forwarder, rounds, admitted);
    channel.pipeline().addLast(new RequestDecoder(memory), connection);
  }
}
