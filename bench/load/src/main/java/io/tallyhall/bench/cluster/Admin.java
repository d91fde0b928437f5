package io.tallyhall.bench.cluster;

import io.tallyhall.bench.json.StrictJson;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Calls to one node's HTTP port. */
public final class Admin {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(10);

  /** A 4xx answer, which another node would also give. */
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
    return send(HttpRequest.newBuilder(node.resolve(path)).timeout(READ_TIMEOUT));
  }

  String post(URI node, String path, Map<String, ?> body) throws IOException, InterruptedException {
    return send(
        HttpRequest.newBuilder(node.resolve(path))
            .timeout(CHANGE_TIMEOUT)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(StrictJson.MAPPER.writeValueAsString(body))));
  }

  private String send(HttpRequest.Builder builder) throws IOException, InterruptedException {
    HttpRequest request =
        (token.isEmpty() ? builder : builder.header("Authorization", "Bearer " + token)).build();
    HttpResponse<String> response;
    try {
      response = http.send(request, HttpResponse.BodyHandlers.ofString());
    } catch (IOException e) {
      throw new IOException(request.uri() + " did not answer: " + e, e);
    }
    if (response.statusCode() == 200) {
      return response.body();
    }
    String problem =
        request.uri() + " answered " + response.statusCode() + " " + response.body().strip();
    throw response.statusCode() < 500 ? new RefusedException(problem) : new IOException(problem);
  }
}
