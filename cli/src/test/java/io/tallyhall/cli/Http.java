package io.tallyhall.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** A plain HTTP caller. In bodies a single quote stands for a double one. */
public record Http(HttpClient client, String url, List<String> headers) {
  private static final JsonMapper JSON = new JsonMapper();
  private static final HttpClient PLAIN = builder().build();
  private static final Set<String> NOT_FINAL = Set.of("moving", "busy", "unknown");
  private static final int MAX_TICKETS = 3;
  private static final int MAX_ATTEMPTS = 30;

  public record Response(int code, HttpHeaders headers, String body) {
    public JsonNode json() {
      return parse(body);
    }

    public String status() {
      return text("/status");
    }

    /** Empty if there is nothing at that JSON pointer. */
    public String text(String pointer) {
      return json().at(pointer).asText();
    }

    public Response expect(int expectedCode, String expectedStatus) {
      assertThat(code + " " + status()).as(body).isEqualTo(expectedCode + " " + expectedStatus);
      return this;
    }

    /** Checks one field against a JSON value. */
    public Response with(String pointer, String value) {
      assertThat(json().at(pointer))
          .as(pointer + " in " + body)
          .isEqualTo(parse(value.replace('\'', '"')));
      return this;
    }

    public Response without(String pointer) {
      assertThat(json().at(pointer).isMissingNode()).as("no " + pointer + " in " + body).isTrue();
      return this;
    }

    public Response expectInvalid(String naming) {
      assertThat(expect(400, "invalid").text("/message")).contains(naming);
      return this;
    }
  }

  public Http(String url) {
    this(PLAIN, url, List.of());
  }

  public static HttpClient.Builder builder() {
    return HttpClient.newBuilder()
        .version(HttpClient.Version.HTTP_1_1)
        .proxy(HttpClient.Builder.NO_PROXY);
  }

  public Http header(String name, String value) {
    return new Http(client, url, Stream.concat(headers.stream(), Stream.of(name, value)).toList());
  }

  public Response get(String path) {
    return send("GET", path, "");
  }

  public Response post(String path, String body) {
    return send("POST", path, body);
  }

  /** {@code fields} follow the workspace and key, each after a comma. */
  public Response decide(String call, String workspace, String key, String fields) {
    return post("/v1/" + call, "{'workspace':'%s','key':'%s'%s}".formatted(workspace, key, fields));
  }

  public Response charge(String workspace, String key, long tokens) {
    return decide("charge", workspace, key, ",'amounts':{'tokens':" + tokens + "}");
  }

  public Response putLimit(String workspace, String name, long size) {
    return send(
            "PUT",
            "/v1/workspaces/" + workspace + "/limits/" + name,
            "{'limit':" + size + ",'period':'lifetime'}")
        .expect(200, "ok");
  }

  public Response usage(String workspace) {
    return get("/v1/workspaces/" + workspace + "/usage").expect(200, "ok");
  }

  public boolean isReady() {
    try {
      return once("GET", "/health/ready", new byte[0]).code() == 200;
    } catch (UncheckedIOException notListening) {
      return false;
    }
  }

  /** Resends as the manual tells callers to. */
  public Response send(String method, String path, String body) {
    byte[] bytes = body.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    Response response = resend(method, path, bytes);
    for (int i = 1; response.code() == 428; i++) {
      response = header("Tallyhall-Ticket", response.text("/ticket")).resend(method, path, bytes);
      // A new leader spoils the ticket, and only a new one helps.
      if (i < MAX_TICKETS && response.code() == 503) {
        response = resend(method, path, bytes);
      }
    }
    return response;
  }

  private Response resend(String method, String path, byte[] bytes) {
    Response response = once(method, path, bytes);
    for (int i = 1;
        i < MAX_ATTEMPTS && response.code() > 500 && NOT_FINAL.contains(response.status());
        i++) {
      response = once(method, path, bytes);
    }
    return response;
  }

  public Response once(String method, String path, byte[] body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url + path))
            .timeout(Duration.ofSeconds(90))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    for (int i = 0; i < headers.size(); i += 2) {
      request.header(headers.get(i), headers.get(i + 1));
    }
    try {
      HttpResponse<String> response =
          client.send(request.build(), HttpResponse.BodyHandlers.ofString());
      return new Response(response.statusCode(), response.headers(), response.body());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Writes the text as it is, one byte a character, and reads until the node closes. */
  public String raw(String request) throws IOException {
    URI address = URI.create(url);
    try (Socket socket = new Socket(address.getHost(), address.getPort())) {
      socket.setSoTimeout(60_000);
      socket.getOutputStream().write(request.getBytes(StandardCharsets.ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static JsonNode parse(String text) {
    try {
      return JSON.readTree(text);
    } catch (IOException e) {
      throw new AssertionError("not JSON: " + text, e);
    }
  }
}
