package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Rules;
import io.tallyhall.cli.billing.BadRows;
import io.tallyhall.cli.billing.OverrideFile;
import io.tallyhall.cli.billing.WrittenAmount;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = {
      "Sets every override in a CSV file, after checking the whole file.",
      "Columns: subject, name, limit, and optionally member. The limit 'unset' ends an override."
    })
final class ImportOverrides extends RemoteCommand {
  @Parameters(index = "0", paramLabel = "WORKSPACE")
  String workspace = "";

  @Parameters(index = "1", paramLabel = "FILE")
  Path file = Path.of("");

  @Option(names = "--thousands", paramLabel = "MARK", description = WrittenAmount.THOUSANDS_HELP)
  String thousands = "";

  @Override
  JsonNode ask(Api api) throws IOException {
    WrittenAmount.checkThousands(thousands);
    List<OverrideFile.Row> rows = OverrideFile.read(file, thousands);
    checkLimits(api, rows);
    ArrayNode failed = Api.JSON.createArrayNode();
    int sent = 0;
    for (List<OverrideFile.Row> some :
        rows.stream().gather(Gatherers.windowFixed(Rules.MAX_OVERRIDDEN_SUBJECTS)).toList()) {
      try {
        send(api, some, failed);
      } catch (IOException e) {
        throw new IOException(
            "stopped after %d of %d overrides; run it again: %s"
                .formatted(sent, rows.size(), e.getMessage()),
            e);
      }
      sent += some.size();
    }
    return Api.body().put("imported", sent - failed.size()).set("failed", failed);
  }

  private void checkLimits(Api api, List<OverrideFile.Row> rows) throws IOException {
    Map<String, String> levels = new HashMap<>();
    for (JsonNode limit : api.get(Api.workspacePath(workspace) + "/limits").path("limits")) {
      levels.put(limit.path("name").asText(), limit.path("per").asText());
    }
    List<String> problems =
        rows.stream()
            .filter(row -> !row.party().level().toString().equals(levels.get(row.name())))
            .map(
                row ->
                    "%s: the workspace has no limit per %s named %s"
                        .formatted(row.place(), row.party().level(), row.name()))
            .toList();
    if (!problems.isEmpty()) {
      throw BadRows.of("nothing was imported", problems);
    }
  }

  private void send(Api api, List<OverrideFile.Row> rows, ArrayNode failed) throws IOException {
    ObjectNode body = Api.body();
    ArrayNode overrides = body.putArray("overrides");
    for (OverrideFile.Row row : rows) {
      overrides
          .addObject()
          .put("subject", row.party().subject())
          .put("member", row.party().member())
          .put("name", row.name())
          .put("limit", row.size())
          .put("delete", row.size() == null)
          .removeNulls();
    }
    JsonNode answers =
        api.changeLimit("POST", Api.workspacePath(workspace) + "/overrides", body).path("answers");
    for (int i = 0; i < rows.size(); i++) {
      String status = answers.path(i).path("status").asText();
      boolean wasUnsetAlready = rows.get(i).size() == null && status.equals("not_found");
      if (!status.equals("ok") && !wasUnsetAlready) {
        failed
            .addObject()
            .put("place", rows.get(i).place())
            .put("problem", status + ": " + answers.path(i).path("message").asText());
      }
    }
  }

  @Override
  void show(JsonNode answer, PrintWriter out) {
    out.println("overrides imported: " + TextTable.grouped(answer.path("imported").asLong()));
    if (!succeeded(answer)) {
      TextTable.print(out, answer.path("failed"), "place", "problem");
    }
  }

  @Override
  boolean succeeded(JsonNode answer) {
    return answer.path("failed").isEmpty();
  }
}
