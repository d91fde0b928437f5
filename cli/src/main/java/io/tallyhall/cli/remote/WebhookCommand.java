package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "webhook",
    description = "Sets, shows and deletes the URL that alerts are sent to.",
    subcommands = {
      WebhookCommand.SetUrl.class,
      WebhookCommand.Show.class,
      WebhookCommand.Delete.class
    })
public final class WebhookCommand {
  private static final String PATH = "/v1/admin/webhook";

  @Command(name = "set", description = "Sends alerts there, and prints the secret that signs them.")
  static final class SetUrl extends RemoteCommand {
    @Parameters(paramLabel = "URL")
    String receiver = "";

    @Option(names = "--new-secret", description = "Replace the secret, even if the URL stays.")
    boolean newSecret;

    @Override
    JsonNode ask(Api api) throws IOException {
      ObjectNode body = Api.body().put("url", receiver);
      // Each attempt at a new secret draws one, so a late one would replace what was printed.
      return api.send("PUT", PATH, newSecret ? body.put("new_secret", true) : body, !newSecret);
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      out.println(answer.path("secret").asText());
    }
  }

  @Command(name = "show", description = "Prints the URL and its secret.")
  static final class Show extends RemoteCommand {
    @Override
    JsonNode ask(Api api) throws IOException {
      return api.get(PATH);
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      TextTable.print(out, List.of(answer), "url", "secret");
    }
  }

  @Command(name = "delete", description = "Stops sending. Alerts wait a day for another webhook.")
  static final class Delete extends RemoteCommand {
    @Override
    JsonNode ask(Api api) throws IOException {
      return api.send("DELETE", PATH, null, true);
    }
  }
}
