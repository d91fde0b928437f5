package io.tallyhall.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.tallyhall.api.Alert;
import io.tallyhall.api.LimitUsage;
import io.tallyhall.api.Position;
import io.tallyhall.server.metrics.Metrics;
import io.tallyhall.server.runtime.FolderDisk;
import io.tallyhall.server.security.Webhook;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WebhookSenderTest {
  private static final Alert ALERT =
      new Alert(
          Position.MIN,
          Alert.Type.FINAL,
          6,
          "acme",
          0,
          new LimitUsage("a", "b", 1, 2, 3, 4, 5, 6, false, true, 0));

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"204, true", "307, false", "401, false", "500, false"})
  void aPostHasTheClustersTimeAndIsTakenOnlyWithA2xx(int status, boolean isTaken) throws Exception {
    List<String> times = new CopyOnWriteArrayList<>();
    HttpServer receiver = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    receiver.createContext(
        "/",
        call -> {
          times.add(call.getRequestHeaders().getFirst("webhook-timestamp"));
          call.getResponseHeaders().set("Location", "/elsewhere");
          call.sendResponseHeaders(status, -1);
          call.close();
        });
    receiver.start();
    try (var disk = new FolderDisk(folder)) {
      var sender = new WebhookSender(new Metrics(disk, 1));
      String url = "http://127.0.0.1:" + receiver.getAddress().getPort() + "/alerts";
      sender.update(Map.of(Webhook.SETTING, Webhook.withNewSecret(url).settingValue()));
      var taken = new CompletableFuture<Boolean>();

      sender.answeringOn(Runnable::run, () -> 1_234_000L).send(ALERT, taken::complete);

      assertThat(taken.get()).isEqualTo(isTaken);
      assertThat(times).containsExactly("1234");
    } finally {
      receiver.stop(0);
    }
  }

  @Test
  void aFloodOfInterimAnswersIsCutOffWithItsPost() throws Exception {
    byte[] flood = "HTTP/1.1 102 Processing\r\n\r\n".repeat(100_000).getBytes(UTF_8);
    try (var disk = new FolderDisk(folder);
        var receiver = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var sender = new WebhookSender(new Metrics(disk, 1));
      Webhook webhook = Webhook.withNewSecret("http://127.0.0.1:" + receiver.getLocalPort());
      var status = new CompletableFuture<Integer>();
      Thread poster =
          Thread.ofPlatform().daemon().start(() -> sender.post(webhook, ALERT, 0, status));
      try (Socket post = receiver.accept()) {
        post.getOutputStream().write(flood);
        status.completeExceptionally(new TimeoutException());

        assertThat(poster.join(Duration.ofMinutes(1))).isTrue();
      }
    }
  }

  @Test
  void aReceiversWaitIsKeptUntilTheWebhookChanges() throws Exception {
    AtomicInteger posts = new AtomicInteger();
    HttpServer receiver = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    receiver.createContext(
        "/",
        call -> {
          call.getResponseHeaders().set("Retry-After", "600");
          call.sendResponseHeaders(posts.incrementAndGet() == 1 ? 429 : 204, -1);
          call.close();
        });
    receiver.start();
    try (var disk = new FolderDisk(folder)) {
      var sender = new WebhookSender(new Metrics(disk, 1));
      String url = "http://127.0.0.1:" + receiver.getAddress().getPort() + "/alerts";
      sender.update(Map.of(Webhook.SETTING, Webhook.withNewSecret(url).settingValue()));

      assertThat(List.of(isTakenFrom(sender), isTakenFrom(sender))).containsOnly(false);
      assertThat(posts).hasValue(1);
      sender.update(Map.of(Webhook.SETTING, Webhook.withNewSecret(url).settingValue()));
      assertThat(List.of(isTakenFrom(sender), isTakenFrom(sender))).containsOnly(true);
    } finally {
      receiver.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "60, 60",
    "99999999999999999999999, 3600",
    "'Thu, 01 Jan 1970 00:02:00 GMT', 110",
    "'Thu, 01 Jan 1970 00:00:01 GMT', 0",
    "-5, 0",
    "soon, 0"
  })
  void aWaitIsSecondsOrADateAndAtMostAnHour(String header, long seconds) {
    assertThat(WebhookSender.waitIn(header, 10_000)).hasSeconds(seconds);
  }

  private static boolean isTakenFrom(WebhookSender sender) throws Exception {
    var taken = new CompletableFuture<Boolean>();
    sender.answeringOn(Runnable::run, () -> null).send(ALERT, taken::complete);
    return taken.get();
  }
}
