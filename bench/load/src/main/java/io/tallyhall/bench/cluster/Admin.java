package io.tallyhall.bench.cluster;

import io.tallyhall.bench.json.StrictJson;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Calls to one node's HTTP port. */
public final class Admin {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(10);
  private static final int TICKET_REQUIRED = 428;

  /** A failure that a resend would meet too, such as a 4xx answer. */
  public static final class RefusedException extends IOException {
    public RefusedException(String message) {
      super(message);
    }
  }

  private final HttpClient http;
  private final String token;

  public Admin(String token, @Nullable SSLContext tls) {
    HttpClient.Builder builder =
        HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(READ_TIMEOUT);
    this.http = (tls == null ? builder : builder.sslContext(tls)).build();
    this.token = token;
  }

  String get(URI node, String path) throws IOException, InterruptedException {
    return get(node, path, READ_TIMEOUT);
  }

  String get(URI node, String path, Duration timeout) throws IOException, InterruptedException {
    return send(HttpRequest.newBuilder(node.resolve(path)).timeout(timeout));
  }

  /** The Date of the root's empty redirect, which a node's I/O thread answers by itself. */
  long epochSecond(URI node) throws IOException, InterruptedException {
    String date =
        exchange(HttpRequest.newBuilder(node.resolve("/")).timeout(READ_TIMEOUT))
            .headers()
            .firstValue("Date")
            .orElseThrow(() -> new RefusedException(node + " sends no Date"));
    return DateTimeFormatter.RFC_1123_DATE_TIME.parse(date, Instant::from).getEpochSecond();
  }

  String post(URI node, String path, Map<String, ?> body) throws IOException, InterruptedException {
    return change("POST", node, path, body);
  }

  String change(String method, URI node, String path, Map<String, ?> body)
      throws IOException, InterruptedException {
    return send(
        HttpRequest.newBuilder(node.resolve(path))
            .timeout(CHANGE_TIMEOUT)
            .header("Content-Type", "application/json")
            .method(
                method,
                HttpRequest.BodyPublishers.ofString(StrictJson.MAPPER.writeValueAsString(body))));
  }

  private HttpResponse<String> exchange(HttpRequest.Builder builder)
      throws IOException, InterruptedException {
    HttpRequest request =
        (token.isEmpty() ? builder : builder.setHeader("Authorization", "Bearer " + token)).build();
    try {
      return http.send(request, HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      throw new IOException(request.uri() + " did not answer: " + e, e);
    }
  }

  private String send(HttpRequest.Builder builder) throws IOException, InterruptedException {
    HttpResponse<String> response = exchange(builder);
    if (response.statusCode() == TICKET_REQUIRED) {
      String ticket = StrictJson.MAPPER.readTree(response.body()).path("ticket").asText();
      response = exchange(builder.setHeader("Tallyhall-Ticket", ticket));
    }
    if (response.statusCode() == 200) {
      return response.body();
    }
    String problem =
        response.uri() + " answered " + response.statusCode() + " " + response.body().strip();
    throw response.statusCode() < 500 ? new RefusedException(problem) : new IOException(problem);
  }
}
