package io.tallyhall.server.http;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import io.tallyhall.api.Alert;
import io.tallyhall.platform.AlertReceiver;
import io.tallyhall.server.metrics.Metrics;
import io.tallyhall.server.net.OutboundHttp;
import io.tallyhall.server.security.Webhook;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.hc.client5.http.classic.HttpClient;
import org.apache.hc.client5.http.classic.methods.HttpPost;
import org.apache.hc.client5.http.utils.DateUtils;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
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
  private static final int MOST_BYTES_READ = 64 << 10;
  private static final Set<Integer> ASKING_TO_WAIT = Set.of(429, 502, 503, 504);

  /** So that an alert gets many tries before it is given up. */
  private static final long LONGEST_WAIT_SECONDS = 3_600;

  /** Made at the first post, since many clusters have no webhook. */
  private static final class Shared {
    static final HttpClient HTTP = OutboundHttp.create(null, Duration.ofSeconds(2));
  }

  private final LongAdder taken = new LongAdder();
  private final LongAdder failed = new LongAdder();
  private final LongAdder dropped = new LongAdder();
  private volatile long warnedAtNanos = System.nanoTime() - WARN_EVERY_NANOS;
  private volatile long quietUntilNanos = System.nanoTime();
  private volatile Map<String, String> settings = Map.of();

  public WebhookSender(Metrics metrics) {
    metrics.counter(
        "tallyhall_webhooks_delivered_total", "Alerts that the receiver took", taken::sum);
    metrics.counter(
        "tallyhall_webhooks_failed_total", "Posts that got no 2xx in time", failed::sum);
    metrics.counter("tallyhall_webhooks_dropped_total", "Alerts that were given up", dropped::sum);
  }

  /** With this node's copy of the shared settings. */
  public synchronized void update(Map<String, String> values) {
    String before = settings.get(Webhook.SETTING);
    settings = values;
    Webhook changed = Objects.equals(before, values.get(Webhook.SETTING)) ? null : current();
    if (changed != null) {
      quietUntilNanos = System.nanoTime();
    }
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
        if (now.containsKey(Webhook.SETTING) && System.nanoTime() - quietUntilNanos >= 0) {
          long nowMs = requireNonNullElse(overrulingMillis.get(), System.currentTimeMillis());
          var _ =
              withinTheTimeout(
                      status -> post(requireNonNull(Webhook.in(now)), alert, nowMs, status))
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
  private static CompletableFuture<Integer> withinTheTimeout(
      Consumer<CompletableFuture<Integer>> post) {
    var status = new CompletableFuture<Integer>();
    Thread poster = Thread.startVirtualThread(() -> post.accept(status));
    CompletableFuture.delayedExecutor(AlertReceiver.TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              status.completeExceptionally(new TimeoutException());
              poster.interrupt();
            });
    return status;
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

  void post(Webhook webhook, Alert alert, long nowMs, CompletableFuture<Integer> status) {
    String id = "msg_" + alert.id();
    byte[] body = body(alert);
    var post = new HttpPost(webhook.url());
    post.setHeader("Content-Type", "application/json");
    post.setHeader("webhook-id", id);
    post.setHeader("webhook-timestamp", nowMs / 1000);
    post.setHeader("webhook-signature", webhook.signature(id, nowMs / 1000, body));
    post.setEntity(new ByteArrayEntity(body, null));
    // An interrupt ends only a read that blocks, which none does in a flood of interim answers.
    var _ =
        status.whenComplete(
            (code, _) -> {
              if (code == null) {
                post.cancel();
              }
            });
    try (ClassicHttpResponse answer = Shared.HTTP.executeOpen(null, post, null)) {
      keepTheWaitOf(answer, webhook, nowMs);
      status.complete(answer.getCode());
      // An answer that is read to its end frees the connection for the next post.
      if (answer.getEntity() != null
          && answer.getEntity().getContent().readNBytes(MOST_BYTES_READ).length
              == MOST_BYTES_READ) {
        post.cancel();
      }
    } catch (IOException | RuntimeException e) {
      status.completeExceptionally(e);
    }
  }

  private synchronized void keepTheWaitOf(ClassicHttpResponse answer, Webhook from, long nowMs) {
    Header header = answer.getFirstHeader("Retry-After");
    if (header != null && ASKING_TO_WAIT.contains(answer.getCode()) && from.equals(current())) {
      long untilNanos = System.nanoTime() + waitIn(header.getValue(), nowMs).toNanos();
      quietUntilNanos = untilNanos - quietUntilNanos > 0 ? untilNanos : quietUntilNanos;
    }
  }

  /** What a {@code Retry-After} asks for, as seconds or as a date. */
  static Duration waitIn(String header, long nowMs) {
    Instant date = DateUtils.parseStandardDate(header);
    double seconds =
        header.matches("\\d+")
            ? Double.parseDouble(header)
            : date == null ? 0 : Math.ceil((date.toEpochMilli() - nowMs) / 1000.0);
    return Duration.ofSeconds((long) Math.clamp(seconds, 0, LONGEST_WAIT_SECONDS));
  }

  private static byte[] body(Alert alert) {
    var bytes = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(bytes)) {
      json.writeStartObject();
      json.writeStringField("type", TYPES.of(alert.type()));
      new AnswerJson(json).instant("timestamp", alert.raisedAtMs());
      json.writeObjectFieldStart("data");
      json.writeStringField("workspace", alert.workspace());
      new AnswerJson(json).party(alert.party().subject(), alert.party().member());
      if (alert.type() == Alert.Type.LOW_BALANCE) {
        json.writeNumberField("balance", alert.balance());
      }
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
