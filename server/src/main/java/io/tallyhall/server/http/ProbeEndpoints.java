package io.tallyhall.server.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.tallyhall.api.Status;
import io.tallyhall.cluster.directory.RestoreMark;
import io.tallyhall.server.metrics.Metrics;
import io.tallyhall.server.runtime.RunningNode;
import io.tallyhall.server.security.Scope;
import io.tallyhall.server.security.Tokens;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** What load balancers and monitoring ask. */
final class ProbeEndpoints {
  /** On a virtual thread the JDK's writer copies its buffer for each word, 19 MB in a scrape. */
  private static final Executor SCRAPER =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("metrics").daemon().factory());

  private ProbeEndpoints() {}

  static void addTo(Routes routes, RunningNode node, Tokens tokens, Metrics metrics) {
    // All go through the decision thread, so a node that is stuck fails them.
    Consumer<HttpCall> live =
        call -> node.readState(call.thread(), _ -> call.reply(Responses.ok(Map.of())));
    Consumer<HttpCall> ready = probe(node, tokens, RunningNode.State::ready);
    Consumer<HttpCall> serving = probe(node, tokens, RunningNode.State::serving);
    // Unless told otherwise, HAProxy checks with OPTIONS, and asks for the root.
    for (String method : List.of("GET", "OPTIONS")) {
      routes.add(method + " /health/live", Routes.Guard.PUBLIC, live);
      routes.add(method + " /health/ready", Routes.Guard.PUBLIC, ready);
      routes.add(method + " /health/serving", Routes.Guard.PUBLIC, serving);
    }
    routes.add("OPTIONS /", Routes.Guard.PUBLIC, serving);
    routes.add("OPTIONS *", Routes.Guard.PUBLIC, serving);
    SharedReply scrape =
        new SharedReply(
            gathered ->
                node.readState(SCRAPER, state -> gathered.accept(() -> text(metrics, state))));
    routes.add("GET /metrics", Routes.Guard.of(Scope.READ), scrape::serve);
  }

  private static Consumer<HttpCall> probe(
      RunningNode node, Tokens tokens, Predicate<RunningNode.State> passes) {
    return call ->
        node.readState(
            call.thread(),
            state ->
                call.reply(
                    passes.test(state) && tokens.areCurrent()
                        ? Responses.ok(Map.of())
                        : Responses.busy(
                            passes.test(state) ? Tokens.NOT_CURRENT : whyNotReady(node))));
  }

  private static String whyNotReady(RunningNode node) {
    if (!node.hasValidCertificate()) {
      return "by this node's clock its certificate has expired, or is not yet valid";
    }
    return node.isRestoring()
        ? RestoreMark.UNFINISHED
        : "this node is joining, catching up, stopping, or sees no leader";
  }

  private static FullHttpResponse text(Metrics metrics, RunningNode.State state) {
    return Responses.content(
        Status.OK.httpCode(), Metrics.CONTENT_TYPE, Unpooled.wrappedBuffer(metrics.scrape(state)));
  }
}
