package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import io.tallyhall.api.Status;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;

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

  /** A healthy node answers within 2 s, if only with "unknown". */
  private static final Duration LONGEST_SILENCE = Duration.ofMillis(2_500);

  /** A node of 0.5.0 says "busy". */
  private static final List<String> WITH_TICKETS = List.of("ticket", "busy");

  private static final Call PROBE =
      new Call(Call.Kind.READ, "GET", "/health/ready", Map.of(), null);

  private final HttpClient http;
  private final List<String> urls;
  private final String token;
  private final Duration timeout;
  private final Map<String, Health> health = new ConcurrentHashMap<>();
  private final AtomicInteger turn = new AtomicInteger();
  private volatile boolean worthWaitingFor;
  private boolean probed;

  /**
   * @param useWholeTimeout whether to use the whole timeout even if no node has ever answered
   */
  Endpoints(
      HttpClient.Builder http,
      List<String> urls,
      String token,
      Duration timeout,
      boolean useWholeTimeout) {
    this.http = http.version(HttpClient.Version.HTTP_1_1).connectTimeout(timeout).build();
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
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url + call.path()));
    if (call.body() instanceof BinaryNode bytes) {
      request.header("Content-Type", BINARY).method(call.method(), streamed(bytes.binaryValue()));
    } else {
      request
          .header("Content-Type", "application/json")
          .method(
              call.method(),
              HttpRequest.BodyPublishers.ofString(Objects.toString(call.body(), "")));
    }
    call.headers().forEach(request::header);
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    return http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray())
        .handle(
            (response, failure) ->
                failure == null ? read(url, call, response) : failed(url, failure));
  }

  /** {@code ofByteArray} keeps a whole copy until the answer, which the collector must move. */
  private static HttpRequest.BodyPublisher streamed(byte[] body) {
    return HttpRequest.BodyPublishers.fromPublisher(
        HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(body)),
        body.length);
  }

  /** A proxy's own error says nothing of what the node did, even if it is JSON. */
  private AttemptResult read(String url, Call call, HttpResponse<byte[]> response) {
    if (BINARY.equals(call.headers().get("Accept"))
        && response.statusCode() == Status.OK.httpCode()
        && response.headers().allValues("Content-Type").contains(BINARY)) {
      return new AttemptResult.Answered(new BinaryNode(response.body()), true);
    }
    AttemptResult foreign =
        lost(url, "HTTP " + response.statusCode() + " without Tallyhall's JSON");
    try {
      JsonNode answer = Api.JSON.readTree(response.body());
      String word = answer.path("status").asText();
      String ticket = answer.path("ticket").asText();
      if (WITH_TICKETS.contains(word) && ticket.matches("\\d+")) {
        worthWaitingFor = true;
        return new AttemptResult.Ticket(ticket);
      }
      Status status = Status.valueOf(word.toUpperCase(Locale.ROOT));
      if (status.httpCode() / 100 != response.statusCode() / 100) {
        return foreign;
      }
      worthWaitingFor = true;
      return new AttemptResult.Answered(answer, status.httpCode() == Status.OK.httpCode());
    } catch (IOException | IllegalArgumentException e) {
      return foreign;
    }
  }

  private static AttemptResult failed(String url, Throwable failure) {
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    if (cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException) {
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
