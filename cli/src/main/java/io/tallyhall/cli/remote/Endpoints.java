package io.tallyhall.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import io.tallyhall.api.Status;
import io.tallyhall.server.net.OutboundHttp;
import java.io.IOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.net.URI;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.apache.hc.client5.http.ConnectTimeoutException;
import org.apache.hc.client5.http.classic.HttpClient;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.jspecify.annotations.Nullable;

/** The addresses given as {@code --url}: how each has behaved, and one attempt at one of them. */
final class Endpoints {
  /** Best first. */
  enum Health {
    SERVING,
    REFUSING,
    SILENT
  }

  /** The type of a body that is a {@link BinaryNode}. */
  static final String BINARY = "application/octet-stream";

  static final String EPOCH_HEADER = "Tallyhall-Epoch";

  /** A healthy node answers within 2 s, if only with "unknown". */
  private static final Duration LONGEST_SILENCE = Duration.ofMillis(2_500);

  /** Of one name, if they are silent. Those that refuse take no time. */
  private static final int ADDRESSES_TRIED_IN_TIME = 4;

  /** A node of 0.5.0 says "busy". */
  private static final List<String> WITH_TICKETS = List.of("ticket", "busy");

  private static final Call PROBE =
      new Call(Call.Kind.READ, "GET", "/health/ready", Map.of(), null);

  /** Virtual threads would leave a poller in native code, for which the JVM's exit waits 0.3 s. */
  private static final Executor SENDERS =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("send").daemon().factory());

  private final HttpClient http;
  private final List<String> urls;
  private final String token;
  private final Duration timeout;
  private final Map<String, Health> health = new ConcurrentHashMap<>();
  private final AtomicInteger turn = new AtomicInteger();
  private final AtomicLong highestEpoch = new AtomicLong();
  private volatile boolean worthWaitingFor;
  private boolean probed;

  /**
   * @param trust null for the JDK's authorities
   * @param useWholeTimeout whether to use the whole timeout even if no node has ever answered
   */
  Endpoints(
      @Nullable SSLContext trust,
      List<String> urls,
      String token,
      Duration timeout,
      boolean useWholeTimeout) {
    this.http = OutboundHttp.create(trust, timeout.dividedBy(ADDRESSES_TRIED_IN_TIME));
    this.urls = urls.stream().distinct().toList();
    this.token = token;
    this.timeout = timeout;
    this.worthWaitingFor = useWholeTimeout;
  }

  Duration timeout() {
    return timeout;
  }

  /** How long an attempt is awaited before another starts. Every address gets a turn in time. */
  Duration silence() {
    return Collections.min(List.of(LONGEST_SILENCE, timeout.dividedBy(urls.size() + 1L)));
  }

  /** Otherwise a failure more likely means a wrong address than a node in trouble. */
  boolean isWorthWaitingFor() {
    return worthWaitingFor;
  }

  /** Of any answer so far. A restore or a move gives the cluster a higher one. */
  long highestEpoch() {
    return highestEpoch.get();
  }

  /** Equally good addresses take turns at being first. */
  List<String> bestFirst() {
    Map<String, Health> known = Map.copyOf(health);
    Comparator<String> byHealth =
        Comparator.comparing(url -> known.getOrDefault(url, Health.SERVING));
    List<String> order = new ArrayList<>(urls);
    Collections.rotate(order, -turn.getAndIncrement());
    order.sort(byHealth);
    return order;
  }

  void note(String url, Health seen) {
    health.put(url, seen);
  }

  /** Finds a ready node, so that the first change is not left in doubt at one that hangs. */
  synchronized void probeOnce() throws InterruptedException {
    if (probed || urls.size() == 1) {
      return;
    }
    probed = true;
    CountDownLatch decided = new CountDownLatch(1);
    AtomicInteger left = new AtomicInteger(urls.size());
    for (String url : urls) {
      note(url, Health.SILENT);
      var _ =
          attempt(url, PROBE)
              .thenAccept(
                  outcome -> {
                    boolean ready = false;
                    if (outcome instanceof AttemptResult.Answered answered) {
                      ready = answered.success();
                      note(url, ready ? Health.SERVING : Health.REFUSING);
                    }
                    if (ready || left.decrementAndGet() == 0) {
                      decided.countDown();
                    }
                  });
    }
    var _ = decided.await(silence().toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Cancelling the result closes the attempt's connection. */
  CompletableFuture<AttemptResult> attempt(String url, Call call) {
    var result = new CompletableFuture<AttemptResult>();
    HttpUriRequestBase request = requestOf(url, call);
    SENDERS.execute(
        () -> {
          try {
            result.complete(http.execute(request, response -> read(url, call, response)));
          } catch (IOException | RuntimeException e) {
            result.complete(failed(url, e));
          } catch (Error e) {
            result.completeExceptionally(e);
          }
        });
    var _ =
        result.exceptionally(
            _ -> {
              request.cancel();
              return null;
            });
    return result;
  }

  private HttpUriRequestBase requestOf(String url, Call call) {
    var request = new HttpUriRequestBase(call.method(), URI.create(url + call.path()));
    if (call.body() instanceof BinaryNode bytes) {
      request.setHeader("Content-Type", BINARY);
      request.setEntity(new ByteArrayEntity(bytes.binaryValue(), null));
    } else {
      request.setHeader("Content-Type", "application/json");
      request.setEntity(
          new ByteArrayEntity(Objects.toString(call.body(), "").getBytes(UTF_8), null));
    }
    call.headers().forEach(request::setHeader);
    if (!token.isEmpty()) {
      request.setHeader("Authorization", "Bearer " + token);
    }
    return request;
  }

  /** A proxy's own error says nothing of what the node did, even if it is JSON. */
  private AttemptResult read(String url, Call call, ClassicHttpResponse response)
      throws IOException {
    Header epoch = response.getFirstHeader(EPOCH_HEADER);
    if (epoch != null) {
      highestEpoch.accumulateAndGet(Long.parseLong(epoch.getValue()), Math::max);
    }
    HttpEntity entity = response.getEntity();
    byte[] body = entity == null ? new byte[0] : entity.getContent().readAllBytes();
    if (BINARY.equals(call.headers().get("Accept"))
        && response.getCode() == Status.OK.httpCode()
        && entity != null
        && BINARY.equals(entity.getContentType())) {
      return new AttemptResult.Answered(new BinaryNode(body), true);
    }
    AttemptResult foreign = lost(url, "HTTP " + response.getCode() + " without Tallyhall's JSON");
    try {
      JsonNode answer = call.parser().parse(body);
      String word = answer.path("status").asText();
      String ticket = answer.path("ticket").asText();
      if (WITH_TICKETS.contains(word) && ticket.matches("\\d+")) {
        worthWaitingFor = true;
        return new AttemptResult.Ticket(ticket);
      }
      Status status = Status.valueOf(word.toUpperCase(Locale.ROOT));
      if (status.httpCode() / 100 != response.getCode() / 100) {
        return foreign;
      }
      worthWaitingFor = true;
      return new AttemptResult.Answered(answer, status.httpCode() == Status.OK.httpCode());
    } catch (IOException | IllegalArgumentException e) {
      return foreign;
    }
  }

  private static AttemptResult failed(String url, Throwable cause) {
    if (cause instanceof ConnectException
        || cause instanceof ConnectTimeoutException
        || cause instanceof NoRouteToHostException
        || cause instanceof UnknownHostException) {
      return new AttemptResult.NotSent(
          "cannot reach " + url + "; start a cluster with `tallyhall dev`, or give --url", false);
    } else if (!(cause instanceof SSLException)) {
      return lost(url, String.valueOf(cause.getMessage()));
    }
    String problem =
        "TLS with " + url + " failed, so check the scheme and --ca: " + cause.getMessage();
    boolean untrusted =
        Stream.iterate(cause, Objects::nonNull, Throwable::getCause)
            .anyMatch(CertificateException.class::isInstance);
    return cause instanceof SSLHandshakeException
        ? new AttemptResult.NotSent(problem, untrusted)
        : new AttemptResult.Lost(problem);
  }

  private static AttemptResult lost(String url, String how) {
    return new AttemptResult.Lost(
        "no answer from " + url + " (is that its HTTP port and scheme?): " + how);
  }
}
