package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = {
      "Founds a new cluster from the empty node at --url and those that share its seeds.",
      "Run it once, when all have started. Three or more make a replicated cluster."
    })
public final class InitCommand extends RemoteCommand {
  @Option(
      names = "--single",
      description = "Found a cluster of this one node, which can never admit another.")
  boolean single;

  @Option(
      names = "--existing",
      description =
          "Found nothing: this node has the newest folder of a cluster of one or two nodes from before 0.6.0.")
  boolean existing;

  @Override
  JsonNode ask(Api api) throws IOException {
    if (urls.size() > 1 && (single || existing)) {
      throw new IllegalArgumentException("this is about one node, so give one --url");
    }
    JsonNode body = Api.body().put("single", single).put("existing", existing);
    return api.send("POST", "/v1/admin/init", body, true);
  }
}
