package io.tallyhall.server.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.tallyhall.api.Alert;
import io.tallyhall.platform.AlertReceiver;
import io.tallyhall.server.metrics.Metrics;
import io.tallyhall.server.security.Webhook;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Posts alerts to the cluster's webhook, from threads of its own. */
public final class WebhookSender {
  private static final Logger log = LoggerFactory.getLogger(WebhookSender.class);
  private static final JsonFactory JSON = new JsonFactory();
  private static final TextForms.Names<Alert.Type> TYPES =
      new TextForms.Names<>(Alert.Type.values());
  private static final long WARN_EVERY_NANOS = 60_000_000_000L;

  /** Made with the first alert, so that a node without any starts no threads for them. */
  private static final class Shared {
    static final HttpClient CLIENT =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  }

  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("webhook").daemon().factory());
  private final LongAdder taken = new LongAdder();
  private final LongAdder failed = new LongAdder();
  private final LongAdder dropped = new LongAdder();
  private volatile long warnedAtNanos = System.nanoTime() - WARN_EVERY_NANOS;
  private volatile Map<String, String> settings = Map.of();

  public WebhookSender(Metrics metrics) {
    thread.setRemoveOnCancelPolicy(true);
    metrics.counter(
        "tallyhall_webhooks_delivered_total", "Alerts that the receiver took", taken::sum);
    metrics.counter(
        "tallyhall_webhooks_failed_total", "Posts that got no 2xx in time", failed::sum);
    metrics.counter("tallyhall_webhooks_dropped_total", "Alerts that were given up", dropped::sum);
  }

  /** With this node's copy of the shared settings. */
  public void update(Map<String, String> values) {
    String before = settings.get(Webhook.SETTING);
    settings = values;
    Webhook changed = Objects.equals(before, values.get(Webhook.SETTING)) ? null : current();
    if (changed != null && changed.hasGuessableSecret()) {
      log.warn(
          "Anyone who knows the webhook's URL can work out its secret. Run `tallyhall webhook set` again, and give the receiver the new secret");
    }
  }

  @Nullable Webhook current() {
    return Webhook.in(settings);
  }

  /**
   * Receivers refuse a post with a wrong time, so {@code overrulingMillis} goes before the clock.
   */
  public AlertReceiver answeringOn(
      Executor decisionThread, Supplier<@Nullable Long> overrulingMillis) {
    return new AlertReceiver() {
      @Override
      public void send(Alert alert, Consumer<Boolean> done) {
        Map<String, String> now = settings;
        if (now.containsKey(Webhook.SETTING)) {
          long nowMs = requireNonNullElse(overrulingMillis.get(), System.currentTimeMillis());
          var _ =
              CompletableFuture.supplyAsync(
                      () -> request(requireNonNull(Webhook.in(now)), alert, nowMs / 1_000), thread)
                  .thenComposeAsync(WebhookSender.this::post, thread)
                  .handle(WebhookSender.this::count)
                  .thenAccept(isTaken -> decisionThread.execute(() -> done.accept(isTaken)));
        } else {
          done.accept(false);
        }
      }

      @Override
      public void noteDropped(int alerts) {
        dropped.add(alerts);
        warn("Alerts are being dropped, since no webhook has taken them");
      }
    };
  }

  /** The client's own timeout would not cover a body that never ends. */
  private CompletableFuture<HttpResponse<Void>> post(HttpRequest request) {
    var response = Shared.CLIENT.sendAsync(request, HttpResponse.BodyHandlers.discarding());
    Future<?> timeout =
        thread.schedule(
            () -> response.cancel(true), AlertReceiver.TIMEOUT_MS, TimeUnit.MILLISECONDS);
    return response.whenComplete((_, _) -> timeout.cancel(false));
  }

  private boolean count(@Nullable HttpResponse<Void> response, @Nullable Throwable failure) {
    if (response != null && response.statusCode() / 100 == 2) {
      taken.increment();
      return true;
    }
    failed.increment();
    warn(
        "The webhook has not taken an alert, which will be resent: "
            + (response == null
                ? causeOf(requireNonNull(failure))
                : "status " + response.statusCode()));
    return false;
  }

  private static String causeOf(Throwable failure) {
    Throwable cause = requireNonNullElse(failure.getCause(), failure);
    return cause instanceof CancellationException ? "no answer in time" : cause.toString();
  }

  private void warn(String message) {
    if (System.nanoTime() - warnedAtNanos >= WARN_EVERY_NANOS) {
      warnedAtNanos = System.nanoTime();
      log.warn(message);
    }
  }

  private static HttpRequest request(Webhook webhook, Alert alert, long epochSeconds) {
    String id = "msg_" + alert.id();
    byte[] body = body(alert);
    return HttpRequest.newBuilder(URI.create(webhook.url()))
        .header("Content-Type", "application/json")
        .header("User-Agent", "Tallyhall")
        .header("webhook-id", id)
        .header("webhook-timestamp", Long.toString(epochSeconds))
        .header("webhook-signature", webhook.signature(id, epochSeconds, body))
        .POST(HttpRequest.BodyPublishers.ofByteArray(body))
        .build();
  }

  private static byte[] body(Alert alert) {
    var bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(bytes)) {
      json.writeStartObject();
      json.writeStringField("type", TYPES.of(alert.type()));
      new AnswerJson(json).instant("timestamp", alert.raisedAtMs());
      json.writeObjectFieldStart("data");
      json.writeStringField("workspace", alert.workspace());
      if (alert.percent() > 0) {
        json.writeNumberField("percent", alert.percent());
      }
      json.writeObjectFieldStart("usage");
      new AnswerJson(json).usage(alert.usage());
      json.writeEndObject();
      json.writeEndObject();
      json.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }
}
