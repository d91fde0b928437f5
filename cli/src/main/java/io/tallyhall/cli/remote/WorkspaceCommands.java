package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that support staff use about customers. */
public final class WorkspaceCommands {
  private WorkspaceCommands() {}

  static void printUsage(Iterable<JsonNode> rows, PrintWriter out) {
    TextTable.print(
        out,
        rows,
        "subject",
        "member",
        "name",
        "meter",
        "limit",
        "override",
        "used",
        "in_window",
        "held",
        "remaining",
        "overage",
        "refunded",
        "from_size",
        "from_grants",
        "from_credit",
        "credit_expired",
        "credit_left",
        "next_limit",
        "period_start",
        "period_end",
        "final",
        "deleted");
  }

  @Command(name = "grant", description = "Adds to a limit for the current period, exactly once.")
  public static final class Grant extends LimitsCommand.OnLimit {
    @Parameters(index = "2", paramLabel = "AMOUNT")
    long amount;

    private boolean grantedBefore;

    @Option(
        names = "--key",
        paramLabel = "KEY",
        description = "Such as an invoice number, so that a second run adds nothing (a new key).")
    String key = UUID.randomUUID().toString();

    @Option(
        names = "--expires-at",
        paramLabel = "TIME",
        description = "Or never. Until then, what is unspent moves on into later periods.")
    @Nullable String expiresAt;

    @Override
    JsonNode ask(Api api) throws IOException {
      ObjectNode body = Api.body().put("key", key).put("amount", amount);
      if (expiresAt != null) {
        body.put("expires_at", expiresAt);
      }
      try {
        JsonNode answer = api.send("POST", Api.limitPath(workspace, name) + "/grants", body, true);
        grantedBefore = answer.has("replayed") && !api.hasResentInDoubt();
        return Api.body().put("key", key).setAll((ObjectNode) answer);
      } catch (IOException e) {
        if (e instanceof Api.Refusal refusal && refusal.is("unknown")) {
          err().println("To try again without granting twice, add --key " + key);
        }
        throw e;
      }
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      out.printf(
          "%s %s for the period from %s (key %s)%n",
          grantedBefore ? "already granted" : "granted",
          TextTable.grouped(amount),
          answer.path("period_start").asText(),
          key);
    }
  }

  @Command(name = "usage", description = "Shows what a workspace has used, holds and has left.")
  public static final class Usage extends RemoteCommand {
    @Parameters(paramLabel = "WORKSPACE")
    String workspace = "";

    @Option(
        names = "--at",
        paramLabel = "TIME",
        converter = InstantOption.class,
        description = InstantOption.HELP)
    @Nullable Instant at;

    @Option(names = "--include-deleted", description = "Also deleted limits that have usage.")
    boolean includeDeleted;

    @Override
    JsonNode ask(Api api) throws IOException {
      String query = "?include_deleted=" + includeDeleted + (at == null ? "" : "&at=" + at);
      return api.get(Api.workspacePath(workspace) + "/usage" + query);
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      printUsage(answer.path("usage"), out);
    }
  }

  @Command(name = "holds", description = "Lists a workspace's open holds.")
  public static final class Holds extends RemoteCommand {
    @Parameters(paramLabel = "WORKSPACE")
    String workspace = "";

    @Override
    JsonNode ask(Api api) throws IOException {
      return api.getWhole(workspace, "holds");
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      TextTable.print(out, answer.path("holds"), "key", "amounts", "decided_at", "expires_at");
    }
  }

  @Command(name = "workspaces", description = "Lists every workspace.")
  public static final class Workspaces extends RemoteCommand {
    static List<String> list(Api api) throws IOException {
      return api.getAll("/v1/workspaces", "workspaces").stream()
          .map(JsonNode::asText)
          .sorted()
          .distinct()
          .toList();
    }

    @Override
    JsonNode ask(Api api) throws IOException {
      return Api.body().set("workspaces", Api.JSON.valueToTree(list(api)));
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      answer.path("workspaces").forEach(name -> out.print(name.asText() + "\n"));
    }
  }
}
