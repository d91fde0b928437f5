package io.tallyhall.cli.remote;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FeedCommandTest {
  @Test
  void onceGoesByTheClustersClock(@TempDir Path folder) throws IOException {
    Instant clustersTime = Instant.now().plus(Duration.ofDays(1));
    AtomicInteger pages = new AtomicInteger();
    HttpServer node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    node.createContext(
        "/",
        exchange -> {
          int number = pages.incrementAndGet();
          ObjectNode page =
              Api.body()
                  .put("status", "ok")
                  .put("next_cursor", "c" + number)
                  .put("has_more", true)
                  .put("as_of", clustersTime.plusSeconds(number).toString())
                  .put("complete_through", clustersTime.plusSeconds(10L * number - 25).toString());
          page.putArray("rows").addObject().put("id", number);
          exchange.sendResponseHeaders(200, 0);
          Api.JSON.writeValue(exchange.getResponseBody(), page);
        });
    node.start();
    try {
      FeedCommand command = new FeedCommand();
      command.folder = folder;
      command.once = true;
      List<String> urls = List.of("http://127.0.0.1:" + node.getAddress().getPort());
      Api api =
          new Api(new Endpoints(HttpClient.newBuilder(), urls, "", Duration.ofMinutes(1), true));
      assertThat(command.ask(api).path("rows").asInt()).isEqualTo(3);
    } finally {
      node.stop(0);
    }
  }
}
