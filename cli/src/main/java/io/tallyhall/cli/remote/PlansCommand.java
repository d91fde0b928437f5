package io.tallyhall.cli.remote;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Rules;
import io.tallyhall.cli.billing.LimitRow;
import io.tallyhall.files.TextFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "plans",
    description = "Puts, lists, applies and deletes plans.",
    subcommands = {
      PlansCommand.Put.class,
      PlansCommand.ListPlans.class,
      PlansCommand.Show.class,
      PlansCommand.Apply.class,
      PlansCommand.Delete.class
    })
public final class PlansCommand {
  private static void print(PrintWriter out, Iterable<JsonNode> plans) {
    TextTable.print(out, plans, "name", "version", "default", "itemise", "applying", "skipped");
  }

  /** A command about one plan. */
  abstract static class OnPlan extends RemoteCommand {
    @Parameters(index = "0", paramLabel = "PLAN")
    String name = "";

    String path() {
      Rules.checkName("plan", name);
      return "/v1/plans/" + name;
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      print(out, List.of(answer));
      if (!answer.has("limits")) {
        return;
      }
      out.println();
      List<JsonNode> limits =
          answer
              .path("limits")
              .propertyStream()
              .<JsonNode>map(
                  limit ->
                      Api.body().put("name", limit.getKey()).setAll((ObjectNode) limit.getValue()))
              .toList();
      TextTable.print(out, limits, LimitRow.DEFINITION.stream().skip(1).toArray(String[]::new));
    }
  }

  @Command(
      name = "put",
      description = "Creates or edits a plan. Its workspaces change only when it is applied.")
  static final class Put extends OnPlan {
    @Parameters(
        index = "1",
        paramLabel = "FILE",
        description =
            "JSON, such as {\"limits\": {\"tokens\": {\"limit\": 5000, \"period\": \"month\"}}, \"default\": true}.")
    Path file = Path.of("");

    @Override
    JsonNode ask(Api api) throws IOException {
      JsonNode body;
      try {
        body =
            Api.JSON
                .reader()
                .with(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
                .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                .readTree(TextFile.read(file, 1));
      } catch (JsonProcessingException e) {
        throw new IllegalArgumentException(
            file + " is not valid JSON: " + e.getOriginalMessage(), e);
      }
      return api.changeLimit("PUT", path(), body);
    }
  }

  @Command(name = "list", description = "Lists the plans.")
  static final class ListPlans extends RemoteCommand {
    @Override
    JsonNode ask(Api api) throws IOException {
      return api.get("/v1/plans");
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      print(out, answer.path("plans"));
    }
  }

  @Command(name = "show", description = "Shows a plan with its limits.")
  static final class Show extends OnPlan {
    @Override
    JsonNode ask(Api api) throws IOException {
      return api.get(path());
    }
  }

  @Command(
      name = "apply",
      description =
          "Gives a plan to every workspace that has an earlier version, and waits for that."
              + " A size that a workspace was given on one of the plan's limits is reset.")
  static final class Apply extends OnPlan {
    private static final long POLL_MS = 200;

    @Override
    JsonNode ask(Api api) throws IOException {
      JsonNode plan = api.changeLimit("POST", path() + "/apply", null);
      while (plan.path("applying").asBoolean()) {
        Api.pause(POLL_MS);
        plan = api.get(path());
      }
      return plan;
    }

    @Override
    boolean succeeded(JsonNode answer) {
      return !answer.has("skipped");
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      String skipped = TextTable.grouped(answer.path("skipped").asLong());
      out.println(
          "applied "
              + name
              + (succeeded(answer) ? "" : "; workspaces that could not take it: " + skipped));
    }
  }

  @Command(name = "delete", description = "Deletes a plan. Its workspaces keep their limits.")
  static final class Delete extends OnPlan {
    @Override
    JsonNode ask(Api api) throws IOException {
      return api.changeLimit("DELETE", path(), null);
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      out.println("deleted the plan " + name);
    }
  }
}
