package io.tallyhall.cli.remote;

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
  private final UsageRow.Packer packer = new UsageRow.Packer();
  private final Map<String, List<UsageRow>> early = new ConcurrentHashMap<>();
  private final Map<String, JsonNode> refused = new ConcurrentHashMap<>();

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
  List<UsageRow> of(String workspace) throws IOException {
    List<UsageRow> rows = early.remove(workspace);
    JsonNode refusal = refused.remove(workspace);
    if (refusal != null) {
      throw new Api.Refusal(refusal);
    }
    return rows != null
        ? rows
        : packer.pack(
            workspace, api.get(Api.workspacePath(workspace) + "/usage" + query).path("usage"));
  }

  private void readTogether(List<String> workspaces) throws IOException {
    JsonNode body = Api.body().set("workspaces", Api.JSON.valueToTree(workspaces));
    // A node of 0.5.0 lacks the call, and a bad query is best explained by a single read.
    JsonNode answers =
        Api.unless(
            () -> api.read("/v1/usage" + query, body).path("answers"), "not_found", "invalid");
    for (int i = 0; answers != null && i < Math.min(answers.size(), workspaces.size()); i++) {
      String workspace = workspaces.get(i);
      JsonNode answer = answers.get(i);
      switch (answer.path("status").asText()) {
        case "ok" -> early.put(workspace, packer.pack(workspace, answer.path("usage")));
        case "invalid", "no_limit" -> refused.put(workspace, answer);
        default -> {}
      }
    }
  }
}
