package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One HTTP request, which may be sent several times. */
record Call(
    Kind kind, String method, String path, Map<String, String> headers, @Nullable JsonNode body) {
  static final String TICKET_HEADER = "Tallyhall-Ticket";
  static final String KEY_HEADER = "Idempotency-Key";

  private static final Pattern ON_WORKSPACE = Pattern.compile("/v1/workspaces/([^/?]+)(.*)");

  /**
   * The same call with its workspace in the query, if a proxy could refuse the name in a path:
   * nginx decodes slashes, and lets no ".." climb above the root.
   */
  Optional<Call> withDottedWorkspaceInQuery() {
    Matcher parts = ON_WORKSPACE.matcher(path);
    if (!parts.matches() || !List.of(parts.group(1).split("%2F", -1)).contains("..")) {
      return Optional.empty();
    }
    String moved =
        "/v1/workspaces/-%s%sworkspace=%s"
            .formatted(parts.group(2), path.contains("?") ? "&" : "?", parts.group(1));
    return Optional.of(new Call(kind, method, moved, headers, body));
  }

  /** Without one, a repeat is made again, and only its ticket can order it. */
  boolean hasIdempotencyKey() {
    return headers.containsKey(KEY_HEADER);
  }

  Call withTicket(String ticket) {
    Map<String, String> all = new HashMap<>(headers);
    all.put(TICKET_HEADER, ticket);
    all.put("Prefer", "ticket-ok");
    return new Call(kind, method, path, all, body);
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
