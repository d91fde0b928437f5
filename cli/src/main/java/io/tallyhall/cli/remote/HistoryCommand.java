package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "history", description = "Shows a workspace's itemised usage by hour or day.")
public final class HistoryCommand extends RemoteCommand {
  @Parameters(paramLabel = "WORKSPACE")
  String workspace = "";

  @Option(names = "--by", paramLabel = "hour|day", description = "48 hours, or 40 UTC days (day).")
  String by = "day";

  @Option(
      names = "--group",
      paramLabel = "LABEL",
      split = ",",
      description = "Tell these labels' values apart.")
  List<String> group = new ArrayList<>();

  @Override
  JsonNode ask(Api api) throws IOException {
    String grouping = group.isEmpty() ? "" : "&group=" + Api.encode(String.join(",", group));
    return api.get(Api.workspacePath(workspace) + "/usage/history?by=" + Api.encode(by) + grouping);
  }

  @Override
  void show(JsonNode answer, PrintWriter out) {
    TextTable.print(out, answer.path("history"), "start", "labels", "amounts");
  }
}
