package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** A server on this machine that answers every call with {@code ok} and a test's own fields. */
final class ScriptedNode implements AutoCloseable {
  private final HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);

  ScriptedNode(Consumer<ObjectNode> fields) throws IOException {
    server.createContext(
        "/",
        exchange -> {
          ObjectNode answer = Api.body().put("status", "ok");
          fields.accept(answer);
          exchange.sendResponseHeaders(200, 0);
          Api.JSON.writeValue(exchange.getResponseBody(), answer);
        });
    server.start();
  }

  Api api() {
    List<String> urls = List.of("http://127.0.0.1:" + server.getAddress().getPort());
    return new Api(new Endpoints(null, urls, "", Duration.ofMinutes(1), true));
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
