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
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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

  private final LongAdder taken = new LongAdder();
  private final LongAdder failed = new LongAdder();
  private final LongAdder dropped = new LongAdder();
  private volatile long warnedAtNanos = System.nanoTime() - WARN_EVERY_NANOS;
  private volatile Map<String, String> settings = Map.of();

  public WebhookSender(Metrics metrics) {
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
              withinTheTimeout(() -> post(requireNonNull(Webhook.in(now)), alert, nowMs / 1000))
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

  /** A connection's own timeouts would not cover an answer that trickles in. */
  private static CompletableFuture<Integer> withinTheTimeout(Supplier<Integer> post) {
    var status = new CompletableFuture<Integer>();
    Thread poster =
        Thread.startVirtualThread(
            () -> {
              var _ = status.completeAsync(post, Runnable::run);
            });
    return status
        .orTimeout(AlertReceiver.TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .whenComplete(
            (_, failure) -> {
              if (failure instanceof TimeoutException) {
                poster.interrupt();
              }
            });
  }

  private boolean count(@Nullable Integer status, @Nullable Throwable failure) {
    if (status != null && status / 100 == 2) {
      taken.increment();
      return true;
    }
    failed.increment();
    warn(
        "The webhook has not taken an alert, which will be resent: "
            + (status == null ? causeOf(requireNonNull(failure)) : "status " + status));
    return false;
  }

  private static String causeOf(Throwable failure) {
    Throwable cause = requireNonNullElse(failure.getCause(), failure);
    return cause instanceof TimeoutException ? "no answer in time" : cause.toString();
  }

  private void warn(String message) {
    if (System.nanoTime() - warnedAtNanos >= WARN_EVERY_NANOS) {
      warnedAtNanos = System.nanoTime();
      log.warn(message);
    }
  }

  /** The JDK's newer client cannot call a host with an underscore. */
  private static int post(Webhook webhook, Alert alert, long epochSeconds) {
    String id = "msg_" + alert.id();
    byte[] body = body(alert);
    try {
      var post = (HttpURLConnection) URI.create(webhook.url()).toURL().openConnection();
      post.setInstanceFollowRedirects(false);
      post.setDoOutput(true);
      post.setRequestProperty("Content-Type", "application/json");
      post.setRequestProperty("User-Agent", "Tallyhall");
      post.setRequestProperty("webhook-id", id);
      post.setRequestProperty("webhook-timestamp", Long.toString(epochSeconds));
      post.setRequestProperty("webhook-signature", webhook.signature(id, epochSeconds, body));
      post.getOutputStream().write(body);
      int status = post.getResponseCode();
      // Closing the answer frees the connection for the next post.
      try (var _ = status < 400 ? post.getInputStream() : post.getErrorStream()) {
        return status;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
