package io.tallyhall.cli.accesslog;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Rules;

/** Traefik names the fields of its log itself. Its lines only ever ask for a refund. */
final class TraefikLine {
  private static final int TOO_MANY_REQUESTS = 429;

  private TraefikLine() {}

  static boolean is(JsonNode fields) {
    return fields.has("DownstreamStatus");
  }

  /** The same as a line with {@code withdraw} or {@code refund}, which may be left out. */
  static ObjectNode asOurs(JsonNode fields) {
    ObjectNode line = JsonNodeFactory.instance.objectNode();
    line.set("time", fields.get("time"));
    line.set("workspace", fields.get("request_Tallyhall-Workspace"));
    if (wasNotLetThrough(fields)) {
      line.set("subject", fields.get("request_Tallyhall-Subject"));
      line.set("withdraw", fields.get("request_Gate-Attempt"));
    } else {
      line.set("refund", wasNeverSent(fields) ? fields.get("request_Tallyhall-Key") : null);
    }
    return line;
  }

  /**
   * Only deploy/gateways/traefik.yaml sets that header of the response, once it has overwritten
   * those of the request. A denial has charged nothing.
   */
  private static boolean wasNotLetThrough(JsonNode fields) {
    return fields.has("downstream_Tallyhall-Asked")
        && !fields.has("ServiceAddr")
        && !fields.has("downstream_Tallyhall-Served")
        && fields.path("DownstreamStatus").asInt() != TOO_MANY_REQUESTS;
  }

  /**
   * Traefik tries a request again only if it has sent nothing, and deploy/gateways/traefik.yaml
   * refuses that second try. A server's own 429 that is cut short is logged without an origin's
   * status too, so only the headers tell them apart.
   */
  private static boolean wasNeverSent(JsonNode fields) {
    if (!fields.has("ServiceAddr")
        || fields.has("downstream_Tallyhall-Served")
        || fields.path("DownstreamStatus").asInt() != TOO_MANY_REQUESTS
        || fields.path("OriginStatus").asInt(TOO_MANY_REQUESTS) == TOO_MANY_REQUESTS) {
      return false;
    }
    Rules.check(
        fields.has("downstream_X-Retry-In"),
        "the request may have been served, so it is not refunded; use this release's settings for Traefik");
    return true;
  }
}
