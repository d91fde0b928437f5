package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.cli.billing.CsvExport;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Prints nothing until every workspace has been read, so a failure cannot pass for a short bill.
 */
@Command(name = "export", description = "Prints every workspace's usage in one period, as CSV.")
public final class ExportCommand extends RemoteCommand {
  @Option(names = "--at", paramLabel = "TIME", converter = Moment.class, description = Moment.HELP)
  @Nullable Instant at;

  @Option(names = "--name", paramLabel = "NAME", description = "Only the limits of this name.")
  @Nullable String name;

  @Option(names = "--require-final", description = "Fail if any figure could still change.")
  boolean requireFinal;

  @Override
  JsonNode ask(Api api) throws IOException {
    List<String> workspaces = WorkspaceCommands.Workspaces.list(api);
    Map<String, JsonNode> read = readAll(api, workspaces);
    ObjectNode answer = Api.body();
    ArrayNode rows = answer.putArray("usage");
    int neverFinal = 0;
    for (String workspace : workspaces) {
      for (JsonNode usage : read.getOrDefault(workspace, Api.body())) {
        if (name != null && !usage.path("name").asText().equals(name)) {
          continue;
        }
        boolean deleted = usage.path("deleted").asBoolean();
        if (requireFinal && deleted && usage.path("period_end").isNull()) {
          // One ended trial would otherwise fail every export from then on.
          neverFinal++;
        } else {
          ObjectNode row = rows.addObject().put("workspace", workspace);
          row.setAll((ObjectNode) usage);
          row.put("deleted", deleted);
        }
      }
    }
    if (name != null && rows.isEmpty() && neverFinal == 0) {
      throw new IOException("--name: no workspace has usage under a limit named " + name);
    }
    long open = rows.valueStream().filter(row -> !row.path("final").asBoolean()).count();
    String summary =
        "rows: " + Table.grouped(rows.size()) + "; not final yet: " + Table.grouped(open);
    if (read.size() < workspaces.size()) {
      summary +=
          "; workspaces with no period kept for --at: "
              + Table.grouped(workspaces.size() - read.size());
    }
    if (neverFinal > 0) {
      summary += "; deleted lifetime limits left out: " + Table.grouped(neverFinal);
    }
    if (requireFinal && open > 0) {
      throw new IOException(summary + ". Give --at a period that has ended, or --name one limit");
    }
    err().println(summary);
    return answer;
  }

  private Map<String, JsonNode> readAll(Api api, List<String> workspaces) throws IOException {
    Map<String, JsonNode> read = new ConcurrentHashMap<>();
    Bulk.forEach(
        workspaces,
        "workspaces",
        err(),
        workspace -> {
          try {
            read.put(
                workspace, WorkspaceCommands.readUsage(api, workspace, at, true).path("usage"));
          } catch (Api.Refusal refusal) {
            // Invalid here means that none of its limits reaches back that far, as with rate
            // limits.
            if (!refusal.is("invalid")) {
              throw new IOException(workspace + ": " + refusal.getMessage(), refusal);
            }
          }
        });
    if (read.isEmpty() && !workspaces.isEmpty()) {
      throw new IllegalArgumentException(
          "--at is in the future, or older than any limit's kept periods");
    }
    return read;
  }

  @Override
  void show(JsonNode answer, PrintWriter out) throws IOException {
    CsvExport.write(CsvExport.USAGE_COLUMNS, answer.path("usage"), out);
  }
}
