package io.tallyhall.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tallyhall.api.Alert;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Position;
import io.tallyhall.server.metrics.Metrics;
import io.tallyhall.server.runtime.FolderDisk;
import io.tallyhall.server.security.Webhook;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WebhookTimeTest {
  @Test
  void aNodeWithAWrongClockDatesItsPostsByTheAgreedTime(@TempDir Path dir) throws Exception {
    var stamp = new CompletableFuture<String>();
    HttpServer receiver = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    receiver.createContext(
        "/",
        post -> {
          stamp.complete(post.getRequestHeaders().getFirst("webhook-timestamp"));
          post.sendResponseHeaders(200, -1);
        });
    receiver.start();
    try (var disk = new FolderDisk(dir)) {
      var sender = new WebhookSender(new Metrics(disk, 1));
      var webhook = Webhook.withNewSecret("http://127.0.0.1:" + receiver.getAddress().getPort());
      sender.update(Map.of(Webhook.SETTING, webhook.settingValue()));
      var usage = new LimitUsage("t", "t", 10, 9, 0, 10, 0, 1_000, false, false, 0);

      sender
          .answeringOn(Runnable::run, () -> 1_234_000L)
          .send(
              new Alert(Position.home("acme"), Alert.Type.THRESHOLD, 1, "acme", 80, usage),
              _ -> {});

      assertThat(stamp.get(30, TimeUnit.SECONDS)).isEqualTo("1234");
    } finally {
      receiver.stop(0);
    }
  }
}
