package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One HTTP request, which may be sent several times. */
record Call(
    Kind kind, String method, String path, Map<String, String> headers, @Nullable JsonNode body) {
  static final String TICKET_HEADER = "Tallyhall-Ticket";

  Call withTicket(String ticket) {
    Map<String, String> all = new HashMap<>(headers);
    all.put(TICKET_HEADER, ticket);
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
