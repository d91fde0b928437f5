package io.tallyhall.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class ApiTest {
  @Test
  void aChangeOfLimitInDoubtIsResentUnderAKeyOfItsOwn() throws IOException {
    List<String> keys = new CopyOnWriteArrayList<>();
    HttpServer node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    node.createContext(
        "/",
        exchange -> {
          keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
          boolean inDoubt = keys.size() % 2 == 1;
          String answer = Api.body().put("status", inDoubt ? "unknown" : "ok").toString();
          exchange.sendResponseHeaders(inDoubt ? 504 : 200, 0);
          exchange.getResponseBody().write(answer.getBytes(StandardCharsets.UTF_8));
          exchange.close();
        });
    node.start();
    try (HttpClient http = HttpClient.newHttpClient()) {
      String url = "http://127.0.0.1:" + node.getAddress().getPort();
      Api api = new Api(http, List.of(url), "", Duration.ofMinutes(1));
      api.changeLimit("PUT", Api.limitPath("acme", "tokens"), Api.body());
      api.changeLimit("DELETE", Api.limitPath("acme", "tokens"), null);
    } finally {
      node.stop(0);
    }
    assertThat(keys).containsExactly(keys.get(0), keys.get(0), keys.get(2), keys.get(2));
    assertThat(keys.get(0)).isNotBlank().isNotEqualTo(keys.get(2));
  }
}
