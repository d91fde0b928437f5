package io.tallyhall.cli.remote;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.api.Party;
import io.tallyhall.api.Rules;
import io.tallyhall.cli.billing.WrittenAmount;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands about a workspace's subjects and their members. */
@Command(
    name = "subjects",
    description = "Shows subjects' usage, and gives a subject its own size of a limit.",
    subcommands = {
      SubjectsCommand.ListAll.class,
      SubjectsCommand.ListMembers.class,
      SubjectsCommand.ShowUsage.class,
      SubjectsCommand.SetSize.class,
      SubjectsCommand.UnsetSize.class,
      ImportOverrides.class
    })
public final class SubjectsCommand {
  private static String subjectPath(String workspace, Party party) {
    return Api.workspacePath(workspace)
        + "/subjects/"
        + Api.encode(requireNonNull(party.subject()));
  }

  abstract static class OnSubject extends RemoteCommand {
    @Parameters(index = "0", paramLabel = "WORKSPACE")
    String workspace = "";

    @Parameters(index = "1", paramLabel = "SUBJECT")
    String subject = "";

    @Option(
        names = "--member",
        paramLabel = "MEMBER",
        description = "One of the subject's members.")
    @Nullable String member;

    String path() {
      String path = subjectPath(workspace, Party.of(subject, member));
      return member == null ? path : path + "/members/" + Api.encode(member);
    }
  }

  abstract static class OnOverride extends OnSubject {
    @Parameters(index = "2", paramLabel = "NAME", description = "The limit's name.")
    String name = "";

    String limitPath() {
      Rules.checkName("name", name);
      return path() + "/limits/" + name;
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      TextTable.print(out, List.of(answer), "name", "limit", "period", "per");
    }
  }

  @Command(name = "set", description = "Overrides the size of a limit for one subject or member.")
  static final class SetSize extends OnOverride {
    @Parameters(index = "3", paramLabel = "LIMIT", description = "How much a period allows.")
    String limit = "";

    @Override
    JsonNode ask(Api api) throws IOException {
      return api.changeLimit(
          "PUT", limitPath(), Api.body().put("limit", WrittenAmount.parse("limit", limit, "")));
    }
  }

  @Command(name = "unset", description = "Ends an override, so that the limit's own size applies.")
  static final class UnsetSize extends OnOverride {
    @Override
    JsonNode ask(Api api) throws IOException {
      return api.changeLimit("DELETE", limitPath(), null);
    }
  }

  @Command(
      name = "usage",
      description = "Shows what a subject or member has used, holds and has left.")
  static final class ShowUsage extends OnSubject {
    @Option(
        names = "--at",
        paramLabel = "TIME",
        converter = InstantOption.class,
        description = InstantOption.HELP)
    @Nullable Instant at;

    @Override
    JsonNode ask(Api api) throws IOException {
      return api.get(path() + "/usage" + (at == null ? "" : "?at=" + at));
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      WorkspaceCommands.printUsage(answer.path("usage"), out);
    }
  }

  @Command(
      name = "members",
      description = "Lists a subject's members that have recent usage or an override.")
  static final class ListMembers extends RemoteCommand {
    @Parameters(index = "0", paramLabel = "WORKSPACE")
    String workspace = "";

    @Parameters(index = "1", paramLabel = "SUBJECT")
    String subject = "";

    @Override
    JsonNode ask(Api api) throws IOException {
      ObjectNode whole = Api.body();
      List<JsonNode> members =
          api.getAll(
              subjectPath(workspace, Party.of(subject)) + "/members",
              "members",
              page -> whole.set("subject_overrides", page.path("subject_overrides")));
      return whole.set("members", Api.JSON.valueToTree(members));
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      List<JsonNode> rows = new ArrayList<>();
      long unnamed = 0;
      for (JsonNode member : answer.path("members")) {
        unnamed += member.hasNonNull("member") ? 0 : 1;
        for (JsonNode row : member.path("usage")) {
          rows.add(
              ((ObjectNode) row)
                  .<ObjectNode>set("member", member.path("member"))
                  .set("override", member.path("overrides").get(row.path("name").asText())));
        }
      }
      WorkspaceCommands.printUsage(rows, out);
      if (unnamed > 0) {
        out.printf(
            "members without a name: %s. Releases before 0.8.0 kept none; each gets its name with its next work or override.%n",
            TextTable.grouped(unnamed));
      }
    }
  }

  @Command(name = "list", description = "Lists the subjects that have recent usage or an override.")
  static final class ListAll extends RemoteCommand {
    @Parameters(paramLabel = "WORKSPACE")
    String workspace = "";

    @Override
    JsonNode ask(Api api) throws IOException {
      return api.getWhole(workspace, "subjects");
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      List<JsonNode> rows = new ArrayList<>();
      for (JsonNode subject : answer.path("subjects")) {
        subject
            .path("usage")
            .forEach(row -> rows.add(((ObjectNode) row).set("subject", subject.path("subject"))));
      }
      WorkspaceCommands.printUsage(rows, out);
    }
  }
}
