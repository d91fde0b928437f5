package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "grants",
    description = "Lists a limit's grants, or takes one back.",
    subcommands = {GrantsCommand.ListGrants.class, GrantsCommand.TakeBack.class})
public final class GrantsCommand {
  @Command(name = "list", description = "Lists the grants that have something left.")
  static final class ListGrants extends LimitsCommand.OnLimit {
    @Override
    JsonNode ask(Api api) throws IOException {
      return api.get(Api.limitPath(workspace, name) + "/grants");
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      TextTable.print(out, answer.path("grants"), "key", "amount", "left", "expires_at");
      if (answer.has("expired")) {
        out.println("Expired unspent:");
        TextTable.print(out, answer.path("expired"), "key", "amount", "left", "expires_at");
      }
    }
  }

  @Command(name = "take-back", description = "Takes back what is unspent of a grant.")
  static final class TakeBack extends LimitsCommand.OnLimit {
    @Parameters(index = "2", paramLabel = "KEY", description = "The grant's key.")
    String key = "";

    @Override
    JsonNode ask(Api api) throws IOException {
      // In a path, a proxy would take a key's dots for steps.
      String grant = "/grants/-?key=" + Api.encode(key);
      return api.send("DELETE", Api.limitPath(workspace, name) + grant, null, true);
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      out.println("took back " + TextTable.grouped(answer.path("amount").asLong()));
    }
  }
}
