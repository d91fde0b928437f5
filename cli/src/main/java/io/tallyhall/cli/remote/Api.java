package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Rules;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The HTTP API, for any number of threads. */
final class Api {
  static final JsonMapper JSON = new JsonMapper();

  /** A call that did not succeed. If its outcome is in doubt, it is "unknown". */
  static final class Refusal extends IOException {
    final transient JsonNode answer;

    Refusal(JsonNode answer) {
      super(describe(answer));
      this.answer = answer;
    }

    boolean is(String status) {
      return answer.path("status").asText().equals(status);
    }

    private static String describe(JsonNode answer) {
      ObjectNode details = ((ObjectNode) answer).deepCopy().without("status");
      return answer.path("status").asText()
          + ": "
          + answer.path("message").asText(TextTable.text(details));
    }
  }

  interface Asking<T> {
    T ask() throws IOException;
  }

  private final Endpoints endpoints;
  private volatile boolean resentInDoubt;

  Api(Endpoints endpoints) {
    this.endpoints = endpoints;
  }

  Endpoints endpoints() {
    return endpoints;
  }

  /** Null if it is refused with one of those statuses. */
  static <T> @Nullable T unless(Asking<T> call, String... statuses) throws IOException {
    try {
      return call.ask();
    } catch (Refusal refusal) {
      if (Stream.of(statuses).noneMatch(refusal::is)) {
        throw refusal;
      }
      return null;
    }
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
    return run(new Call(Call.Kind.READ, "GET", path, Map.of(), null));
  }

  JsonNode get(String path, Call.Parser parser) throws IOException {
    return run(new Call(Call.Kind.READ, "GET", path, Map.of(), null, parser));
  }

  /** A read that has a body. */
  JsonNode read(String path, JsonNode body) throws IOException {
    return run(new Call(Call.Kind.READ, "POST", path, Map.of(), body));
  }

  /** Every item of a paged list. */
  List<JsonNode> getAll(String path, String field) throws IOException {
    return getAll(path, field, _ -> {});
  }

  List<JsonNode> getAll(String path, String field, Consumer<JsonNode> pages) throws IOException {
    List<JsonNode> items = new ArrayList<>();
    String query = (path.contains("?") ? "&" : "?") + "page_size=" + Rules.MAX_PAGE;
    for (String from = ""; ; ) {
      JsonNode page = get(path + query + from);
      if (!page.path(field).isArray()) {
        throw new IOException("the answer has no " + field + "; is --url a Tallyhall node?");
      }
      pages.accept(page);
      page.path(field).forEach(items::add);
      if (!page.hasNonNull("next_cursor")) {
        return items;
      }
      from = "&cursor=" + page.path("next_cursor").asText();
    }
  }

  /** The same for a workspace's list, as if it were one page. */
  JsonNode getWhole(String workspace, String list) throws IOException {
    return body().set(list, JSON.valueToTree(getAll(workspacePath(workspace) + "/" + list, list)));
  }

  /** A call about one key, such as "commit". Fields that are null are left out. */
  JsonNode decide(String op, ObjectNode body) throws IOException {
    Call.Kind kind =
        switch (op) {
          case "lookup" -> Call.Kind.READ;
          // A hold may end before an earlier attempt arrives, so no refusal binds that one.
          case "refund" -> Call.Kind.CHANGE;
          default -> Call.Kind.DECISION;
        };
    return run(new Call(kind, "POST", "/v1/" + op, Map.of(), body.removeNulls()));
  }

  /**
   * Under one key, and a ticket for each attempt, so that a late copy cannot undo a later change.
   */
  JsonNode changeLimit(String method, String path, @Nullable JsonNode body) throws IOException {
    Map<String, String> key = Map.of(Call.KEY_HEADER, UUID.randomUUID().toString());
    return run(new Call(Call.Kind.CHANGE, method, path, key, body).withTicket("none"));
  }

  /**
   * Makes a change, with a ticket if the node gives one for it.
   *
   * @param repeatable whether it may be resent when its outcome is in doubt
   */
  JsonNode send(String method, String path, @Nullable JsonNode body, boolean repeatable)
      throws IOException {
    Call.Kind kind = repeatable ? Call.Kind.CHANGE : Call.Kind.UNREPEATABLE;
    return run(new Call(kind, method, path, Map.of(), body).withTicket("none"));
  }

  /** If so, an answer that says "done already" may refer to an attempt of this command. */
  boolean hasResentInDoubt() {
    return resentInDoubt;
  }

  private JsonNode run(Call call) throws IOException {
    try {
      if (call.kind() != Call.Kind.READ) {
        endpoints.probeOnce();
      }
      Attempts attempts = new Attempts(endpoints, call.withDottedWorkspaceInQuery().orElse(call));
      JsonNode answer = attempts.run();
      if (attempts.inDoubt()) {
        resentInDoubt = true;
      }
      return answer;
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
  }

  static void pause(long millis) throws IOException {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw interrupted(e);
    }
  }

  static IOException interrupted(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new IOException("interrupted", cause);
  }
}
