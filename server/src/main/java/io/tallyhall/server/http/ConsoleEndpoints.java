package io.tallyhall.server.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tallyhall.api.Request;
import io.tallyhall.api.Status;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URLConnection;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** The console's static files, from the classpath folder {@code console/} and one level below. */
final class ConsoleEndpoints {
  private static final Pattern FILE =
      Pattern.compile("([\\w-]{1,64}/)?[\\w-]{1,64}(\\.\\w{1,16}){1,4}");
  private static final String POLICY =
      "default-src 'self'; img-src 'self' data:; base-uri 'none'; form-action 'self'; frame-ancestors 'none'";

  private ConsoleEndpoints() {}

  static void addTo(Routes routes) {
    routes.add("GET /", Routes.Guard.PUBLIC, ConsoleEndpoints::redirect);
    routes.add("GET /console", Routes.Guard.PUBLIC, ConsoleEndpoints::redirect);
    routes.add("GET /console/", Routes.Guard.PUBLIC, call -> serve(call, "index.html"));
    routes.add("GET /console/access?workspace", Routes.Guard.TOKEN, ConsoleEndpoints::tellAccess);
    routes.add(
        "GET /console/{file}", Routes.Guard.PUBLIC, call -> serve(call, call.variable("file")));
    routes.add(
        "GET /console/{folder}/{file}",
        Routes.Guard.PUBLIC,
        call -> serve(call, call.variable("folder") + "/" + call.variable("file")));
  }

  /** So that the console offers only the changes that its token may make. */
  private static void tellAccess(HttpCall call) {
    String workspace = Objects.requireNonNullElse(call.query("workspace"), "");
    boolean mayChange = call.access().refuse(new Request.TakeTicket(workspace)) == null;
    call.reply(Responses.ok(Map.of("may_change", mayChange)));
  }

  private static void redirect(HttpCall call) {
    FullHttpResponse response =
        Responses.content(
            HttpResponseStatus.FOUND.code(), HttpHeaderValues.TEXT_PLAIN, Unpooled.EMPTY_BUFFER);
    response.headers().set(HttpHeaderNames.LOCATION, "/console/");
    call.reply(response);
  }

  private static void serve(HttpCall call, String name) {
    try (InputStream file =
        FILE.matcher(name).matches()
            ? ConsoleEndpoints.class.getResourceAsStream("/console/" + name)
            : null) {
      if (file == null) {
        call.reply(Responses.refusal(Status.NOT_FOUND, "the console has no such file"));
        return;
      }
      String type =
          Objects.requireNonNullElse(URLConnection.guessContentTypeFromName(name), "text/plain");
      FullHttpResponse response =
          Responses.content(
              Status.OK.httpCode(),
              type + "; charset=utf-8",
              Unpooled.wrappedBuffer(file.readAllBytes()));
      response
          .headers()
          .set(HttpHeaderNames.CONTENT_SECURITY_POLICY, POLICY)
          .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_CACHE)
          .set("x-content-type-options", "nosniff");
      call.reply(response);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
