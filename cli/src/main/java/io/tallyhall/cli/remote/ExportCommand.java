package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.UsageWindow;
import io.tallyhall.cli.billing.CsvExport;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Prints nothing until every workspace has been read, so a failure leaves no partial bill. */
@Command(name = "export", description = "Prints every workspace's usage, as CSV.")
public final class ExportCommand extends RemoteCommand {
  @Option(
      names = "--at",
      paramLabel = "TIME",
      converter = InstantOption.class,
      description = InstantOption.HELP)
  @Nullable Instant at;

  @Option(
      names = "--ended-between",
      arity = "2",
      paramLabel = "TIME",
      converter = InstantOption.Boundary.class,
      description =
          "Every period that ended from the first time until before the second. Fails unless all are final and kept.")
  List<Instant> endedBetween = new ArrayList<>();

  @Option(names = "--name", paramLabel = "NAME", description = "Only the limits of this name.")
  @Nullable String name;

  @Option(names = "--require-final", description = "Fail if any figure could still change.")
  boolean requireFinal;

  @Override
  JsonNode ask(Api api) throws IOException {
    return endedBetween.isEmpty() ? atOneTime(api) : inWindow(api);
  }

  private JsonNode inWindow(Api api) throws IOException {
    if (at != null || endedBetween.size() != 2) {
      throw new IllegalArgumentException("give --ended-between once, and without --at");
    }
    UsageWindow window =
        new UsageWindow(
            endedBetween.getFirst().toEpochMilli(),
            endedBetween.getLast().toEpochMilli(),
            Objects.requireNonNullElse(name, ""));
    List<String> workspaces = WorkspaceCommands.Workspaces.list(api);
    Map<String, JsonNode> read =
        Bulk.readEach(workspaces, err(), workspace -> readWindow(api, workspace, window));
    if (name != null && read.isEmpty()) {
      throw new IOException("--name: no workspace has a limit named " + name);
    }
    ArrayNode rows = rows(read);
    List<JsonNode> open = rows.valueStream().filter(ExportCommand::isOpen).toList();
    if (!open.isEmpty()) {
      JsonNode first = open.getFirst();
      throw new IOException(
          "periods not final yet: %s, such as %s of %s, which ends at %s. A period is final once it has ended and its holds have too"
              .formatted(
                  TextTable.grouped(open.size()),
                  first.path("name").asText(),
                  first.path("workspace").asText(),
                  first.path("period_end").asText()));
    }
    err().println("rows: " + TextTable.grouped(rows.size()));
    return Api.body().set("usage", rows);
  }

  /** Null if the workspace has never had the limit that is asked for. */
  private static @Nullable JsonNode readWindow(Api api, String workspace, UsageWindow window)
      throws IOException {
    String query =
        "/usage?include_deleted=true&ended_from=%s&ended_before=%s%s"
            .formatted(
                Instant.ofEpochMilli(window.fromMs()),
                Instant.ofEpochMilli(window.beforeMs()),
                window.name().isEmpty() ? "" : "&name=" + window.name());
    try {
      return api.get(Api.workspacePath(workspace) + query).path("usage");
    } catch (Api.Refusal refusal) {
      if (refusal.is("no_limit")) {
        return null;
      }
      boolean namingHelps = refusal.is("invalid") && window.name().isEmpty();
      throw new IOException(
          refusal.getMessage() + (namingHelps ? "; --name picks the limits to bill" : ""), refusal);
    }
  }

  private JsonNode atOneTime(Api api) throws IOException {
    List<String> workspaces = WorkspaceCommands.Workspaces.list(api);
    Map<String, JsonNode> read =
        Bulk.readEach(workspaces, err(), workspace -> readAt(api, workspace));
    if (read.isEmpty() && !workspaces.isEmpty()) {
      throw new IllegalArgumentException(
          "--at is in the future, or older than any limit's kept periods");
    }
    ArrayNode rows = rows(read);
    int selected = rows.size();
    if (requireFinal) {
      // One ended trial would otherwise fail every export from then on.
      rows.removeIf(row -> row.path("deleted").asBoolean() && row.path("period_end").isNull());
    }
    int neverFinal = selected - rows.size();
    if (name != null && selected == 0 && !isNameKnownSinceAt(api, workspaces, name)) {
      throw new IOException("--name: no workspace has usage under a limit named " + name);
    }
    long open = rows.valueStream().filter(ExportCommand::isOpen).count();
    String summary =
        "rows: " + TextTable.grouped(rows.size()) + "; not final yet: " + TextTable.grouped(open);
    if (read.size() < workspaces.size()) {
      summary +=
          "; workspaces with no period kept for --at: "
              + TextTable.grouped(workspaces.size() - read.size());
    }
    if (neverFinal > 0) {
      summary += "; deleted lifetime limits left out: " + TextTable.grouped(neverFinal);
    }
    if (requireFinal && open > 0) {
      throw new IOException(summary + ". Give --at a period that has ended, or --name one limit");
    }
    err().println(summary);
    return Api.body().set("usage", rows);
  }

  /** Tells limits that were made after {@code --at} from a mistyped name or a forgotten period. */
  private boolean isNameKnownSinceAt(Api api, List<String> workspaces, String limit)
      throws IOException {
    long nowMs = Instant.now().toEpochMilli();
    if (at == null || at.toEpochMilli() + 1 >= nowMs) {
      return false;
    }
    UsageWindow since = new UsageWindow(at.toEpochMilli() + 1, nowMs, limit);
    return !Bulk.readEach(workspaces, err(), each -> readWindow(api, each, since)).isEmpty();
  }

  /** Null if none of its limits reaches back that far, as with rate limits. */
  private @Nullable JsonNode readAt(Api api, String workspace) throws IOException {
    try {
      return WorkspaceCommands.readUsage(api, workspace, at, true).path("usage");
    } catch (Api.Refusal refusal) {
      if (refusal.is("invalid")) {
        return null;
      }
      throw refusal;
    }
  }

  private ArrayNode rows(Map<String, JsonNode> byWorkspace) {
    ArrayNode rows = Api.JSON.createArrayNode();
    byWorkspace.forEach(
        (workspace, usages) -> {
          for (JsonNode usage : usages) {
            if (name == null || usage.path("name").asText().equals(name)) {
              ObjectNode row = rows.addObject().put("workspace", workspace);
              row.setAll((ObjectNode) usage);
              row.put("deleted", usage.path("deleted").asBoolean());
            }
          }
        });
    return rows;
  }

  private static boolean isOpen(JsonNode row) {
    return !row.path("final").asBoolean();
  }

  @Override
  void show(JsonNode answer, PrintWriter out) throws IOException {
    CsvExport.write(CsvExport.USAGE_COLUMNS, answer.path("usage"), out);
  }
}
