package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.cli.billing.WrittenTime;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.format.DateTimeFormatter;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "workspace",
    description = "Shows or changes a workspace's plan and settings, or deletes it.",
    subcommands = {
      CustomerCommand.Show.class,
      CustomerCommand.Change.class,
      CustomerCommand.Delete.class
    })
public final class CustomerCommand {
  private static final String IF_VERSION_HELP = "Only if the workspace has this version.";

  /** A command about one workspace. */
  abstract static class OnWorkspace extends RemoteCommand {
    @Parameters(paramLabel = "WORKSPACE")
    String workspace = "";

    JsonNode read(Api api) throws IOException {
      return api.get(Api.workspacePath(workspace) + "?include_deleted=true");
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      TextTable.print(
          out,
          List.of(answer),
          "plan",
          "plan_version",
          "anchor",
          "time_zone",
          "itemise",
          "suspended",
          "deleted",
          "purging",
          "version");
      if (answer.has("pending")) {
        out.println("pending: " + TextTable.text(answer.path("pending")));
      }
    }
  }

  @Command(name = "show", description = "Shows a workspace's settings, even if it is deleted.")
  static final class Show extends OnWorkspace {
    @Override
    JsonNode ask(Api api) throws IOException {
      return read(api);
    }
  }

  @Command(name = "set", description = "Changes a workspace in one step. What is left out stays.")
  static final class Change extends OnWorkspace {
    @Option(
        names = "--plan",
        paramLabel = "PLAN",
        description = "Its limits replace the last plan's.")
    @Nullable String plan;

    @Option(
        names = "--anchor",
        paramLabel = "TIME",
        description = "The start of one of the plan's periods, such as 2027-01-31.")
    @Nullable String anchor;

    @Option(
        names = "--time-zone",
        paramLabel = "ZONE",
        description = "Where the plan's periods begin.")
    @Nullable String timeZone;

    @Option(
        names = "--itemise",
        negatable = true,
        description = "Whether new keys appear in the feed.")
    @Nullable Boolean itemise;

    @Option(
        names = "--suspended",
        negatable = true,
        description = "Whether all new work is denied.")
    @Nullable Boolean suspended;

    @Option(
        names = "--from",
        paramLabel = "TIME",
        description = "Make the change only then. A date means its start where the periods begin.")
    @Nullable String from;

    @Option(names = "--if-version", paramLabel = "N", description = IF_VERSION_HELP)
    @Nullable Long ifVersion;

    @Override
    JsonNode ask(Api api) throws IOException {
      ObjectNode body =
          Api.body()
              .put("plan", plan)
              .put("time_zone", timeZone)
              .put("itemise", itemise)
              .put("suspended", suspended)
              .put("if_version", ifVersion);
      if (anchor != null) {
        body.put("anchor", instant(api, "--anchor", anchor));
      }
      if (from != null) {
        body.put("from", instant(api, "--from", from));
      }
      return api.changeLimit("PUT", Api.workspacePath(workspace), body.removeNulls());
    }

    private String instant(Api api, String option, String text) throws IOException {
      WrittenTime written = WrittenTime.parse(option, text);
      WorkspaceCalendar calendar = WorkspaceCalendar.of(api, workspace);
      if (option.equals("--from") && written.time() == null) {
        calendar.requireDaysToStartPeriods(option);
      }
      return DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(
          calendar.read(option, written, timeZone));
    }
  }

  @Command(name = "delete", description = "Deletes all of a workspace's limits. Its usage is kept.")
  static final class Delete extends OnWorkspace {
    @Option(
        names = "--purge",
        description = "Also forget its usage, once its last key has expired.")
    boolean purge;

    @Option(names = "--if-version", paramLabel = "N", description = IF_VERSION_HELP)
    @Nullable Long ifVersion;

    @Override
    JsonNode ask(Api api) throws IOException {
      String query = "?purge=" + purge + (ifVersion == null ? "" : "&if_version=" + ifVersion);
      return api.changeLimit("DELETE", Api.workspacePath(workspace) + query, null);
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      out.println("deleted " + workspace + (purge ? "; it will be purged" : ""));
    }
  }
}
