package io.tallyhall.cli.remote;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Rules;
import io.tallyhall.api.Status;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The HTTP API, for any number of threads. Calls go to the given nodes in turn. */
final class Api {
  static final JsonMapper JSON = new JsonMapper();

  /** A call that the cluster answered, with anything but success. */
  static final class Refusal extends IOException {
    final transient JsonNode answer;

    Refusal(JsonNode answer) {
      super(answer.path("status").asText() + ": " + answer.path("message").asText());
      this.answer = answer;
    }

    boolean is(String status) {
      return answer.path("status").asText().equals(status);
    }
  }

  private static final long MIN_PAUSE_MS = 50;

  private final HttpClient http;
  private final List<String> urls;
  private final String token;
  private final Duration timeout;
  private final AtomicInteger turn = new AtomicInteger();

  Api(HttpClient http, List<String> urls, String token, Duration timeout) {
    this.http = http;
    this.urls = urls;
    this.token = token;
    this.timeout = timeout;
  }

  static ObjectNode body() {
    return JSON.createObjectNode();
  }

  static String workspacePath(String workspace) {
    Rules.checkWorkspace(workspace);
    return "/v1/workspaces/" + encode(workspace);
  }

  static String limitPath(String workspace, String name) {
    Rules.checkName("name", name);
    return workspacePath(workspace) + "/limits/" + name;
  }

  static String encode(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  JsonNode get(String path) throws IOException {
    return send("GET", path, null, true);
  }

  /** Every item of a paged list. */
  List<JsonNode> getAll(String path, String field) throws IOException {
    List<JsonNode> items = new ArrayList<>();
    String query = "?page_size=" + Rules.MAX_PAGE;
    for (String from = ""; ; ) {
      JsonNode page = get(path + query + from);
      page.path(field).forEach(items::add);
      if (!page.hasNonNull("next_cursor")) {
        return items;
      }
      from = "&cursor=" + page.path("next_cursor").asText();
    }
  }

  /** Under one key for all attempts, so that a late copy cannot undo a later change. */
  JsonNode changeLimit(String method, String path, @Nullable JsonNode body) throws IOException {
    return send(method, path, Map.of("Idempotency-Key", UUID.randomUUID().toString()), body, true);
  }

  /**
   * Resends until the timeout while the cluster is moving or busy.
   *
   * @param repeatable whether it may also be resent when its outcome is in doubt
   */
  JsonNode send(String method, String path, @Nullable JsonNode body, boolean repeatable)
      throws IOException {
    return send(method, path, Map.of(), body, repeatable);
  }

  private JsonNode send(
      String method,
      String path,
      Map<String, String> headers,
      @Nullable JsonNode body,
      boolean repeatable)
      throws IOException {
    long deadline = System.nanoTime() + timeout.toNanos();
    IOException doubt = null;
    for (int unanswered = 0; ; ) {
      String url = urls.get(Math.floorMod(turn.getAndIncrement(), urls.size()));
      IOException failure;
      long pauseMs = MIN_PAUSE_MS;
      try {
        return sendOnce(url, method, path, headers, body);
      } catch (Refusal refusal) {
        if (refusal.is("unknown")) {
          doubt = refusal;
        } else if (!refusal.is("moving") && !refusal.is("busy")) {
          throw refusal;
        }
        unanswered = 0;
        failure = refusal;
        pauseMs = Math.max(pauseMs, refusal.answer.path("retry_after_ms").asLong());
      } catch (SSLException e) {
        throw new IOException(
            "TLS with " + url + " failed, so check the scheme and --ca: " + e.getMessage(), e);
      } catch (ConnectException e) {
        failure =
            new IOException(
                "cannot reach " + url + "; start a cluster with `tallyhall dev`, or give --url", e);
        pauseMs = 0;
        unanswered++;
      } catch (IOException e) {
        doubt =
            new IOException(
                "no answer from "
                    + url
                    + " (is that its HTTP port and scheme?), so the outcome is unknown: "
                    + e.getMessage(),
                e);
        failure = doubt;
        unanswered++;
      }
      boolean late = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(pauseMs) - deadline > 0;
      if (late || unanswered >= 3 * urls.size() || (doubt != null && !repeatable)) {
        throw doubt != null ? doubt : failure;
      }
      pause(pauseMs);
    }
  }

  static void pause(long millis) throws IOException {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
  }

  private JsonNode sendOnce(
      String url, String method, String path, Map<String, String> headers, @Nullable JsonNode body)
      throws IOException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path))
            .timeout(timeout)
            .header("Content-Type", "application/json")
            .method(
                method, HttpRequest.BodyPublishers.ofString(body == null ? "" : body.toString()));
    headers.forEach(request::header);
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    HttpResponse<byte[]> response;
    try {
      response = http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
    JsonNode answer = parse(response);
    if (response.statusCode() != Status.OK.httpCode()) {
      throw new Refusal(answer);
    }
    return answer;
  }

  private static JsonNode parse(HttpResponse<byte[]> response) throws IOException {
    String problem = "HTTP " + response.statusCode() + " without Tallyhall's JSON";
    try {
      JsonNode answer = JSON.readTree(response.body());
      if (!answer.path("status").isTextual()) {
        throw new IOException(problem);
      }
      return answer;
    } catch (JsonProcessingException e) {
      throw new IOException(problem, e);
    }
  }

  private static IOException interrupted(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new IOException("interrupted", cause);
  }
}
