package io.tallyhall.cli.remote;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;

/** Reads the usage of many workspaces, hundreds in a call. */
final class UsageReads {
  private static final int WORKSPACES_PER_CALL = 512;
  private static final int CALLS_AT_ONCE = 8;

  private final Api api;
  private final String query;
  private final Map<String, JsonNode> early = new ConcurrentHashMap<>();

  /** {@code query} begins with its question mark. */
  UsageReads(Api api, List<String> workspaces, String query) throws IOException {
    this.api = api;
    this.query = query;
    Bulk.forEach(
        workspaces.stream().gather(Gatherers.windowFixed(WORKSPACES_PER_CALL)).toList(),
        CALLS_AT_ONCE,
        this::readTogether);
  }

  /** Its rows. One that got no final answer with the others is read by itself, with resends. */
  JsonNode of(String workspace) throws IOException {
    JsonNode answer = early.remove(workspace);
    return switch (answer == null ? "" : answer.path("status").asText()) {
      case "ok" -> requireNonNull(answer).path("usage");
      case "invalid", "no_limit" -> throw new Api.Refusal(requireNonNull(answer));
      default -> api.get(Api.workspacePath(workspace) + "/usage" + query).path("usage");
    };
  }

  private void readTogether(List<String> workspaces) throws IOException {
    JsonNode answers;
    try {
      answers =
          api.read(
                  "/v1/usage" + query,
                  Api.body().set("workspaces", Api.JSON.valueToTree(workspaces)))
              .path("answers");
    } catch (Api.Refusal refusal) {
      // A node of 0.5.0 lacks the call, and a bad query is best explained by a single read.
      if (refusal.is("not_found") || refusal.is("invalid")) {
        return;
      }
      throw refusal;
    }
    for (int i = 0; i < Math.min(answers.size(), workspaces.size()); i++) {
      early.put(workspaces.get(i), answers.get(i));
    }
  }
}
