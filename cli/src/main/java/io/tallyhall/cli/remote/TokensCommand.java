package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.server.security.StoredToken;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "tokens",
    description = "Creates, lists and revokes bearer tokens.",
    subcommands = {
      TokensCommand.Create.class,
      TokensCommand.ListTokens.class,
      TokensCommand.Revoke.class
    })
public final class TokensCommand {
  private static final String PATH = "/v1/admin/tokens";

  @Command(name = "create", description = "Prints a new token, which cannot be shown again.")
  static final class Create extends RemoteCommand {
    @Parameters(paramLabel = "NAME")
    String name = "";

    @Option(
        names = "--scopes",
        required = true,
        split = "\\s*,\\s*",
        splitSynopsisLabel = ",",
        paramLabel = "SCOPE",
        description = "decide, read, billing or admin.")
    List<String> scopes = new ArrayList<>();

    @Option(
        names = "--workspace",
        paramLabel = "WORKSPACE",
        description = "The only workspace that it works in.")
    @Nullable String workspace;

    @Override
    JsonNode ask(Api api) throws IOException {
      // With a secret of its own, a resend is a repeat and leaves no token that nobody has seen.
      ObjectNode body = Api.body().put("name", name).put("token", StoredToken.newSecret());
      scopes.forEach(body.putArray("scopes")::add);
      return api.send(
          "POST", PATH, workspace == null ? body : body.put("workspace", workspace), true);
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      out.println(answer.path("token").asText());
    }
  }

  @Command(name = "list", description = "Lists the tokens' names and scopes.")
  static final class ListTokens extends RemoteCommand {
    @Override
    JsonNode ask(Api api) throws IOException {
      return api.get(PATH);
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      TextTable.print(out, answer.path("tokens"), "name", "scopes", "workspace");
    }
  }

  @Command(name = "revoke", description = "Stops a token from working.")
  static final class Revoke extends RemoteCommand {
    @Parameters(paramLabel = "NAME")
    String name = "";

    @Override
    JsonNode ask(Api api) throws IOException {
      var answer = (ObjectNode) api.send("DELETE", PATH + "/" + Api.encode(name), null, true);
      // A resend does not find the token that the first attempt revoked.
      return api.hasResentInDoubt()
          ? answer.put("message", "no token is named " + name + " now")
          : answer;
    }
  }
}
