package io.tallyhall.cli.remote;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.InvalidRequestException;
import io.tallyhall.cli.billing.CsvExport;
import io.tallyhall.cli.billing.LimitFile;
import io.tallyhall.cli.billing.LimitRow;
import io.tallyhall.cli.billing.WrittenAmount;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "limits",
    description = "Sets, lists, deletes, imports and exports limits.",
    subcommands = {
      LimitsCommand.SetLimit.class,
      LimitsCommand.ListLimits.class,
      LimitsCommand.DeleteLimit.class,
      LimitsCommand.Import.class,
      LimitsCommand.Export.class
    })
public final class LimitsCommand {
  private static final String REPLACE_HELP =
      "Also change the meter, period, zone or anchor, in one step. Usage then counts from zero.";

  private static void print(PrintWriter out, Iterable<JsonNode> limits) {
    TextTable.print(
        out,
        limits,
        "name",
        "limit",
        "period",
        "every",
        "sliding",
        "soft",
        "per",
        "meter",
        "time_zone",
        "anchor",
        "rollover",
        "alert_at",
        "alert_below",
        "version");
  }

  private static ObjectNode bodyOf(Api api, LimitRow row) throws IOException {
    ZoneId zone = row.needsAZone() ? WorkspaceCalendar.of(api, row.workspace()).zoneFor(row) : null;
    ObjectNode body = Api.JSON.valueToTree(row.toFields(zone));
    if (row.mayLoseItsMeter()) {
      String path = Api.limitPath(row.workspace(), row.name());
      JsonNode live = Api.unless(() -> api.get(path), "not_found");
      body.put("meter", live == null ? row.name() : live.path("meter").asText());
    }
    return body.remove(List.of("workspace", "name"));
  }

  private static JsonNode put(Api api, LimitRow row, ObjectNode body) throws IOException {
    return api.changeLimit("PUT", Api.limitPath(row.workspace(), row.name()), body);
  }

  /** A command about one limit. */
  abstract static class OnLimit extends RemoteCommand {
    @Parameters(index = "0", paramLabel = "WORKSPACE")
    String workspace = "";

    @Parameters(index = "1", paramLabel = "NAME", description = "The limit's name.")
    String name = "";
  }

  @Command(
      name = "set",
      description =
          "Creates a limit, or changes its size. Options that are left out stay as they are.")
  static final class SetLimit extends OnLimit {
    @Parameters(index = "2", paramLabel = "LIMIT", description = "How much a period allows.")
    String limit = "";

    @Option(
        names = "--period",
        required = true,
        paramLabel = "PERIOD",
        description = "second, minute, hour, day, week, month, year, lifetime or concurrent.")
    String period = "";

    @Option(
        names = "--every",
        paramLabel = "N",
        description = "How many of those make one period (1).")
    String every = "";

    @Option(
        names = "--sliding",
        negatable = true,
        description = "Count the last period's work, and never start again.")
    @Nullable Boolean sliding;

    @Option(
        names = "--soft",
        negatable = true,
        description = "Deny nothing, and count work beyond the limit as overage.")
    @Nullable Boolean soft;

    @Option(
        names = "--alert-at",
        paramLabel = "PERCENTS",
        description = "Send alerts, with thresholds such as 80,100. With none, they end.")
    String alertAt = "";

    @Option(
        names = "--alert-below",
        paramLabel = "AMOUNT",
        description = "Send an alert when less than this is unspent. 0 turns it off.")
    String alertBelow = "";

    @Option(
        names = "--rollover",
        paramLabel = "AMOUNT",
        description = "Make a period's unspent size credit, up to this balance. 0 turns it off.")
    String rollover = "";

    @Option(
        names = "--per",
        paramLabel = "LEVEL",
        description = "Who has a counter: workspace, subject or member (workspace).")
    String per = "";

    @Option(names = "--meter", paramLabel = "METER", description = "What it caps (NAME).")
    String meter = "";

    @Option(
        names = "--time-zone",
        paramLabel = "ZONE",
        description = "Where periods begin (the workspace's zone, or UTC).")
    String timeZone = "";

    @Option(
        names = "--anchor",
        paramLabel = "TIME",
        description = "The start of one period, such as 2027-01-31.")
    String anchor = "";

    @Option(names = "--if-version", paramLabel = "N", description = "Only if it has this version.")
    @Nullable Long ifVersion;

    @Option(names = "--thousands", paramLabel = "MARK", description = WrittenAmount.THOUSANDS_HELP)
    String thousands = "";

    @Option(names = "--replace", description = REPLACE_HELP)
    boolean replace;

    @Override
    JsonNode ask(Api api) throws IOException {
      WrittenAmount.checkThousands(thousands);
      Map<String, String> fields =
          new HashMap<>(
              Map.of(
                  "workspace",
                  workspace,
                  "name",
                  name,
                  "limit",
                  limit,
                  "period",
                  period,
                  "meter",
                  meter,
                  "time_zone",
                  timeZone,
                  "anchor",
                  anchor,
                  "per",
                  per,
                  "replace",
                  Boolean.toString(replace)));
      fields.putAll(Map.of("every", every, "sliding", Objects.toString(sliding, "")));
      fields.putAll(
          Map.of("soft", Objects.toString(soft, ""), "alert_at", alertAt, "rollover", rollover));
      fields.put("alert_below", alertBelow);
      LimitRow row = LimitRow.parse("", fields, thousands);
      return put(api, row, bodyOf(api, row).put("if_version", ifVersion).removeNulls());
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      print(out, List.of(answer));
    }
  }

  @Command(name = "list", description = "Lists a workspace's limits.")
  static final class ListLimits extends RemoteCommand {
    @Parameters(paramLabel = "WORKSPACE")
    String workspace = "";

    @Override
    JsonNode ask(Api api) throws IOException {
      return api.get(Api.workspacePath(workspace) + "/limits");
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      print(out, answer.path("limits"));
    }
  }

  @Command(name = "delete", description = "Deletes a limit. Its usage is kept.")
  static final class DeleteLimit extends OnLimit {
    @Option(names = "--if-version", paramLabel = "N", description = "Only if it has this version.")
    @Nullable Long ifVersion;

    @Override
    JsonNode ask(Api api) throws IOException {
      String query = ifVersion == null ? "" : "?if_version=" + ifVersion;
      return api.changeLimit("DELETE", Api.limitPath(workspace, name) + query, null);
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      out.println("deleted " + name + " of " + workspace);
    }
  }

  @Command(
      name = "import",
      description = {
        "Sets every limit in a CSV or JSON file, after checking the whole file.",
        "Columns: workspace, name, limit, period, and optionally meter, time_zone, anchor, per, every, sliding, soft, alert_at, rollover, alert_below and replace."
      })
  static final class Import extends RemoteCommand {
    private static final int FAILURES_SHOWN = 20;

    @Parameters(paramLabel = "FILE")
    Path file = Path.of("");

    @Option(names = "--dry-run", description = "Print what the file says, and change nothing.")
    boolean dryRun;

    @Option(names = "--thousands", paramLabel = "MARK", description = WrittenAmount.THOUSANDS_HELP)
    String thousands = "";

    @Option(names = "--replace", description = REPLACE_HELP)
    boolean replace;

    @Override
    JsonNode ask(Api api) throws IOException {
      WrittenAmount.checkThousands(thousands);
      List<LimitRow> rows =
          LimitFile.read(file, thousands).stream()
              .map(row -> replace ? row.replacing() : row)
              .toList();
      if (dryRun) {
        return Api.body()
            .set(
                "limits",
                Api.JSON.valueToTree(rows.stream().map(row -> row.toFields(null)).toList()));
      }
      Map<LimitRow, ObjectNode> zoned = withZones(api, rows);
      Map<Integer, JsonNode> failures = new ConcurrentSkipListMap<>();
      Bulk.forEach(
          IntStream.range(0, rows.size()).boxed().toList(),
          "limits",
          err(),
          index -> {
            LimitRow row = rows.get(index);
            try {
              put(api, row, row.needsAZone() ? requireNonNull(zoned.get(row)) : bodyOf(api, row));
            } catch (Api.Refusal refusal) {
              if (!refusal.is("conflict") && !refusal.is("invalid")) {
                throw refusal;
              }
              failures.put(
                  index,
                  Api.body()
                      .put("place", row.place())
                      .put("workspace", row.workspace())
                      .put("name", row.name())
                      .put("problem", refusal.getMessage()));
            }
          });
      ObjectNode result = Api.body().put("imported", rows.size() - failures.size());
      result.putArray("failed").addAll(failures.values());
      return result;
    }

    /** An anchor may not exist in its zone, so they are all read before anything is set. */
    private Map<LimitRow, ObjectNode> withZones(Api api, List<LimitRow> rows) throws IOException {
      Map<LimitRow, ObjectNode> bodies = new ConcurrentHashMap<>();
      Bulk.forEach(
          rows.stream().filter(LimitRow::needsAZone).toList(),
          "zones",
          err(),
          row -> {
            try {
              bodies.put(row, bodyOf(api, row));
            } catch (InvalidRequestException e) {
              throw new IOException(row.place() + ": " + e.getMessage(), e);
            }
          });
      return bodies;
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      if (dryRun) {
        TextTable.print(out, answer.path("limits"), LimitRow.FIELDS.toArray(String[]::new));
        return;
      }
      out.println("limits imported: " + TextTable.grouped(answer.path("imported").asLong()));
      if (!succeeded(answer)) {
        JsonNode failed = answer.path("failed");
        out.println("refused: " + TextTable.grouped(failed.size()) + " (--json lists them all)");
        TextTable.print(
            out,
            failed.valueStream().limit(FAILURES_SHOWN).toList(),
            "place",
            "workspace",
            "name",
            "problem");
      }
    }

    @Override
    boolean succeeded(JsonNode answer) {
      return answer.path("failed").isEmpty();
    }
  }

  @Command(
      name = "export",
      description = "Prints every workspace's limits, as a file that `limits import` reads.")
  static final class Export extends RemoteCommand {
    @Override
    JsonNode ask(Api api) throws IOException {
      Map<String, JsonNode> read =
          Bulk.readEach(
              WorkspaceCommands.Workspaces.list(api),
              err(),
              workspace -> api.get(Api.workspacePath(workspace) + "/limits").path("limits"));
      ObjectNode answer = Api.body();
      ArrayNode rows = answer.putArray("limits");
      for (Map.Entry<String, JsonNode> workspace : read.entrySet()) {
        for (JsonNode limit : workspace.getValue()) {
          ObjectNode row = rows.addObject().put("workspace", workspace.getKey());
          row.setAll(((ObjectNode) limit).retain(LimitRow.DEFINITION));
          // An import would keep whatever value an option that is left out has by then.
          LimitRow.OPTIONS.forEach(
              option -> row.putIfAbsent(option.toString(), Api.JSON.valueToTree(option.off())));
        }
      }
      return answer;
    }

    @Override
    void show(JsonNode answer, PrintWriter out) throws IOException {
      CsvExport.write(LimitRow.DEFINITION, answer.path("limits"), out);
    }
  }
}
