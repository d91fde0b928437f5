package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One HTTP request, which may be sent several times. */
record Call(
    Kind kind,
    String method,
    String path,
    Map<String, String> headers,
    @Nullable JsonNode body,
    Parser parser) {
  static final String TICKET_HEADER = "Tallyhall-Ticket";
  static final String KEY_HEADER = "Idempotency-Key";

  private static final Pattern NAMES =
      Pattern.compile(
          "/v1/workspaces/(?<workspace>[^/?]+)(/subjects/(?<subject>[^/?]+)(/members/(?<member>[^/?]+))?)?.*");

  interface Parser {
    JsonNode parse(byte[] answer) throws IOException;
  }

  Call(
      Kind kind, String method, String path, Map<String, String> headers, @Nullable JsonNode body) {
    this(kind, method, path, headers, body, Api.JSON::readTree);
  }

  /**
   * The same call with its names in the query, if a proxy could refuse the name in a path: nginx
   * decodes slashes, and lets no ".." climb above the root.
   */
  Optional<Call> withDottedWorkspaceInQuery() {
    Matcher parts = NAMES.matcher(path);
    String moved = path;
    // From the last, so that the others keep their places.
    for (String field :
        parts.matches() ? List.of("member", "subject", "workspace") : List.<String>of()) {
      String name = parts.group(field);
      if (name != null && List.of(name.split("%2F", -1)).contains("..")) {
        moved =
            "%s-%s%s%s=%s"
                .formatted(
                    moved.substring(0, parts.start(field)),
                    moved.substring(parts.end(field)),
                    moved.contains("?") ? "&" : "?",
                    field,
                    name);
      }
    }
    return moved.equals(path)
        ? Optional.empty()
        : Optional.of(new Call(kind, method, moved, headers, body, parser));
  }

  /** Without one, a repeat is made again, and only its ticket can order it. */
  boolean hasIdempotencyKey() {
    return headers.containsKey(KEY_HEADER);
  }

  Call withTicket(String ticket) {
    Map<String, String> all = new HashMap<>(headers);
    all.put(TICKET_HEADER, ticket);
    all.put("Prefer", "ticket-ok");
    return new Call(kind, method, path, all, body, parser);
  }

  enum Kind {
    READ,
    /** On a key, whose record binds every attempt. */
    DECISION,
    CHANGE,
    /** A change that is not resent once an attempt may have made it. */
    UNREPEATABLE
  }
}
