package io.tallyhall.server.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.tallyhall.api.Answer;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.api.Request;
import io.tallyhall.server.security.Access;
import io.tallyhall.server.security.Scope;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The table of endpoints, and the matching of a request's method and URL against it. */
final class Routes {
  /** What an endpoint demands before it looks at a call. */
  interface Guard {
    Guard PUBLIC = _ -> null;

    /** Any valid token; each request in the call is then checked by itself. */
    Guard TOKEN = access -> access instanceof Access.None none ? none.refusal() : null;

    @Nullable Answer refuse(Access access);

    static Guard of(Scope scope) {
      return access -> access.refuse(scope);
    }
  }

  record Endpoint(
      String method,
      List<String> segments,
      List<String> queryNames,
      Guard guard,
      boolean takesJson,
      Consumer<HttpCall> handler) {
    private boolean matches(List<String> path) {
      if (path.size() != segments.size()) {
        return false;
      }
      for (int i = 0; i < path.size(); i++) {
        if (!isVariable(segments.get(i)) && !segments.get(i).equals(path.get(i))) {
          return false;
        }
      }
      return true;
    }
  }

  /** Where a request leads. */
  sealed interface Match {}

  record Found(Endpoint endpoint, Map<String, String> parameters) implements Match {}

  /** {@code allowed} are the methods that the path does have. */
  record Missing(List<String> allowed) implements Match {}

  private static final List<String> FREE_TEXT = List.of("workspace", "subject", "member", "key");
  private static final String NAMED_IN_QUERY = "-";

  private final List<Endpoint> endpoints = new ArrayList<>();
  private final Map<String, Found> byPlainUrl = new HashMap<>();

  /** For a call that any token may make, if it may make the requests in it. */
  void add(String pattern, Consumer<HttpCall> handler) {
    add(pattern, Guard.TOKEN, handler);
  }

  /** For a call that is one request, and has that one's answer. */
  void relay(String pattern, Function<HttpCall, Request> parse) {
    add(pattern, call -> call.relay(parse.apply(call)));
  }

  /** The same for a change, whose key and ticket come in headers. */
  void change(String pattern, Function<HttpCall, Request.LimitChange> parse) {
    add(pattern, call -> CallerTickets.change(call, parse.apply(call)));
  }

  /** The pattern reads like {@code GET /v1/things/{name}?cursor&page_size}. */
  void add(String pattern, Guard guard, Consumer<HttpCall> handler) {
    add(pattern, guard, true, handler);
  }

  void add(String pattern, Guard guard, boolean takesJson, Consumer<HttpCall> handler) {
    String[] parts = pattern.split("[ ?&]", -1);
    List<String> queryNames = List.of(parts).subList(2, parts.length);
    var endpoint =
        new Endpoint(parts[0], segments(parts[1]), queryNames, guard, takesJson, handler);
    endpoints.add(endpoint);
    if (endpoint.segments().stream().noneMatch(Routes::isVariable)) {
      byPlainUrl.putIfAbsent(parts[1], new Found(endpoint, Map.of()));
    }
  }

  /** Throws {@link InvalidRequestException} for a bad variable or query. */
  Match match(HttpMethod httpMethod, String url) {
    String method = httpMethod.equals(HttpMethod.HEAD) ? "GET" : httpMethod.name();
    Found plain = byPlainUrl.get(url);
    if (plain != null && plain.endpoint().method().equals(method)) {
      return plain;
    }
    QueryStringDecoder parts = new QueryStringDecoder(url);
    plain = byPlainUrl.get(parts.rawPath());
    if (plain != null && plain.endpoint().method().equals(method)) {
      Endpoint endpoint = plain.endpoint();
      return new Found(endpoint, parameters(endpoint, endpoint.segments(), parts.rawQuery()));
    }
    List<String> path = segments(parts.rawPath());
    List<String> allowed = new ArrayList<>();
    for (Endpoint endpoint : endpoints) {
      if (endpoint.matches(path)) {
        if (endpoint.method().equals(method)) {
          return new Found(endpoint, parameters(endpoint, path, parts.rawQuery()));
        }
        allowed.add(endpoint.method());
      }
    }
    return new Missing(allowed);
  }

  private static Map<String, String> parameters(
      Endpoint endpoint, List<String> path, String query) {
    Map<String, String> parameters = new HashMap<>();
    for (int i = 0; i < path.size(); i++) {
      String segment = endpoint.segments().get(i);
      if (isVariable(segment)) {
        String name = segment.substring(1, segment.length() - 1);
        parameters.put(name, TextForms.decodeSegment(name, path.get(i)));
      }
    }
    // A proxy may refuse a path in which a name has "..", but it leaves the query alone.
    List<String> inQuery =
        FREE_TEXT.stream().filter(name -> NAMED_IN_QUERY.equals(parameters.get(name))).toList();
    inQuery.forEach(parameters::remove);
    for (String pair : query.isEmpty() ? new String[0] : query.split("&", -1)) {
      String[] nameAndValue = pair.split("=", 2);
      String name = nameAndValue[0];
      if (!endpoint.queryNames().contains(name) && !inQuery.contains(name)) {
        throw new InvalidRequestException(
            JsonFields.shorten(name) + " is not a query parameter of this call");
      }
      String value =
          nameAndValue.length == 1 ? "" : TextForms.decodeParameter(name, nameAndValue[1]);
      if (parameters.put(name, value) != null) {
        throw new InvalidRequestException(name + " must be given only once");
      }
    }
    inQuery.forEach(name -> parameters.putIfAbsent(name, NAMED_IN_QUERY));
    return parameters;
  }

  private static List<String> segments(String path) {
    return List.of(path.split("/", -1));
  }

  private static boolean isVariable(String segment) {
    return segment.startsWith("{");
  }
}
