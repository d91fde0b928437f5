package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.cluster.directory.RestoreMark;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The operator's commands about nodes and ranges. Each may safely be repeated. */
public final class ClusterCommands {
  private ClusterCommands() {}

  private static JsonNode change(Api api, String call, JsonNode body) throws IOException {
    return api.send("POST", "/v1/admin/" + call, body, true);
  }

  @Command(
      name = "status",
      description =
          "Says whether every range can decide, and what any other waits for. Exits 1 if one waits, or a restore is unfinished.")
  public static final class ShowStatus extends RemoteCommand {
    private static final int RANGES_NAMED = 4;

    @Override
    JsonNode ask(Api api) throws IOException {
      return api.get("/v1/admin/status");
    }

    @Override
    void show(JsonNode health, PrintWriter out) {
      boolean mayBeCutOff =
          health.path("stale").asBoolean()
              && 2 * health.path("nodes_up").asInt() <= health.path("nodes").asInt();
      boolean isPartial = health.path("partial").asBoolean();
      out.println(
          switch (health.path("state").asText()) {
            case "healthy" -> "healthy";
            case "degraded" ->
                isPartial ? "degraded, or worse" : "degraded, but every range decides";
            case "restoring" -> "restoring: " + RestoreMark.UNFINISHED + ", so no range decides";
            case "unavailable" ->
                mayBeCutOff || health.path("ranges").asInt(-1) == 0
                    ? "unavailable through this node"
                    : "unavailable: no range can decide";
            default -> "unavailable in part";
          });
      out.printf("nodes:      %s of %s up%n", health.path("nodes_up"), health.path("nodes"));
      if (mayBeCutOff) {
        out.println(
            "This node reaches no majority. If it is cut off, those that it counts as down may be"
                + " deciding: ask one of them.");
      }
      for (JsonNode slow : health.path("slow")) {
        out.printf(
            "slow:       %s (%s), which hands over its leadership%n",
            slow.path("node").asText(), slow.path("cause").asText());
      }
      for (JsonNode expired : health.path("expired")) {
        out.printf(
            "expired:    %s, which takes no new connection: check its certificate and clock%n",
            expired.asText());
      }
      for (JsonNode full : health.path("full")) {
        out.printf(
            "full:       %s (%s), which has no room for new keys%n",
            full.path("node").asText(), full.path("lacks").asText());
      }
      health.path("risks").forEach(risk -> out.printf("risk:       %s%n", risk.asText()));
      out.printf(
          "ranges:     %s (%s unavailable, %s short of replicas, %s moving%s)%n",
          health.path("ranges"),
          health.path("unavailable_ranges"),
          health.path("under_replicated"),
          health.path("moving"),
          health.path("merging").asInt() == 0 ? "" : ", " + health.path("merging") + " merging");
      out.printf(
          "directory:  %s%s%n",
          health.hasNonNull("directory_leader")
              ? "led by " + health.path("directory_leader").asText()
              : "no leader, so these figures may be out of date",
          health.path("directory_under_replicated").asBoolean() ? "; short of replicas" : "");
      if (isPartial) {
        out.println("Only part of the cluster could be asked. More may be down than is counted.");
      }
      if (!succeeded(health)) {
        showWaits(health.path("unavailable"), out);
        long listed =
            health
                .path("unavailable")
                .valueStream()
                .filter(wait -> wait.path("range").asLong() != 0)
                .count();
        long more = health.path("unavailable_ranges").asLong() - listed;
        if (more > 0) {
          out.printf("%n%d more ranges wait and are not listed%n", more);
        }
      }
      if (!health.path("recovering").isEmpty()) {
        out.printf("%nthese ranges decide, but a restarted replica takes no part in them:%n");
        showWaits(health.path("recovering"), out);
      }
    }

    /** One dead node stops many ranges for one reason, so each reason is given once. */
    private static void showWaits(JsonNode waits, PrintWriter out) {
      Map<String, List<JsonNode>> byReason = new TreeMap<>();
      for (JsonNode wait : waits) {
        byReason.computeIfAbsent(wait.path("waits_for").asText(), _ -> new ArrayList<>()).add(wait);
      }
      byReason.forEach(
          (reason, same) -> {
            out.printf("%nwaiting for %s%n", reason);
            same.stream().limit(RANGES_NAMED).forEach(wait -> out.println("  " + describe(wait)));
            if (same.size() > RANGES_NAMED) {
              out.printf("  and %d more ranges%n", same.size() - RANGES_NAMED);
            }
          });
    }

    private static String describe(JsonNode wait) {
      long range = wait.path("range").asLong();
      String name = range == 0 ? "the directory" : String.valueOf(range);
      JsonNode advice = wait.path("vouch");
      if (!advice.isObject()) {
        return name;
      }
      String alone = advice.path("alone").asBoolean() ? " --alone" : "";
      return "%s: tallyhall vouch %s --range %d%s --accept-loss"
          .formatted(name, advice.path("node").asText(), range, alone);
    }

    @Override
    boolean succeeded(JsonNode health) {
      return health.path("unavailable").isEmpty()
          && !health.path("state").asText().equals("restoring");
    }
  }

  @Command(name = "nodes", description = "Lists the nodes, with their state and load.")
  public static final class Nodes extends RemoteCommand {
    @Override
    JsonNode ask(Api api) throws IOException {
      return api.get("/v1/admin/nodes");
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      TextTable.print(
          out,
          answer.path("nodes"),
          "name",
          "state",
          "replicas",
          "leaders",
          "requests_per_s",
          "http",
          "binary",
          "zone",
          "host");
    }
  }

  /** A command that is answered with ranges. */
  abstract static class ShowsRanges extends RemoteCommand {
    @Override
    void show(JsonNode answer, PrintWriter out) {
      TextTable.print(
          out,
          answer.path("ranges"),
          "id",
          "leader",
          "replicas",
          "learners",
          "requests_per_s",
          "bytes",
          "pinned",
          "kept",
          "servers");
      if (answer.path("stale").asBoolean()) {
        out.println("The directory did not confirm this list, so it may be out of date.");
      }
      if (answer.path("partial").asBoolean()) {
        out.println("Ranges may be missing from it: those that no node that was asked knows.");
      }
    }
  }

  @Command(name = "ranges", description = "Lists the ranges in key order: all, or one workspace's.")
  public static final class Ranges extends ShowsRanges {
    @Parameters(arity = "0..1", paramLabel = "WORKSPACE")
    @Nullable String workspace;

    @Override
    JsonNode ask(Api api) throws IOException {
      return api.get(
          "/v1/admin/ranges" + (workspace == null ? "" : "?workspace=" + Api.encode(workspace)));
    }
  }

  @Command(
      name = "split",
      description =
          "Spreads a workspace over at least WAYS ranges, which are kept. 1 lets them merge again.")
  public static final class Split extends ShowsRanges {
    @Parameters(index = "0", paramLabel = "WORKSPACE")
    String workspace = "";

    @Parameters(index = "1", paramLabel = "WAYS")
    int ways;

    @Option(
        names = "--pin",
        negatable = true,
        description = "Stop, or allow again, automatic splits of these ranges.")
    @Nullable Boolean pin;

    @Option(
        names = "--servers",
        paramLabel = "N",
        description = "Keep them led by at least N servers, and by more only as the load needs.")
    @Nullable Integer servers;

    @Override
    JsonNode ask(Api api) throws IOException {
      ObjectNode body = Api.body().put("workspace", workspace).put("ways", ways);
      if (servers != null) {
        body.put("servers", servers);
      }
      return change(api, "split", pin == null ? body : body.put("pin", pin));
    }
  }

  @Command(name = "move", description = "Moves a range's replica from one node to another.")
  public static final class Move extends ShowsRanges {
    @Parameters(index = "0", paramLabel = "RANGE", description = "An id from `tallyhall ranges`.")
    long range;

    @Parameters(index = "1", paramLabel = "FROM")
    String from = "";

    @Parameters(index = "2", paramLabel = "TO")
    String to = "";

    @Option(names = "--leader-only", description = "Move only the leadership, to another replica.")
    boolean leaderOnly;

    @Override
    JsonNode ask(Api api) throws IOException {
      return change(
          api,
          "move",
          Api.body()
              .put("range", range)
              .put("from", from)
              .put("to", to)
              .put("leader_only", leaderOnly));
    }
  }

  @Command(name = "drain", description = "Starts moving every replica off a node.")
  public static final class Drain extends RemoteCommand {
    private static final long POLL_MS = 1_000;

    @Parameters(paramLabel = "NODE")
    String node = "";

    @Option(names = "--wait", description = "Wait until the node is empty, with progress.")
    boolean waits;

    @Option(names = "--undo", description = "Let the node take replicas again.")
    boolean undo;

    @Override
    JsonNode ask(Api api) throws IOException {
      if (waits && undo) {
        throw new IllegalArgumentException("give --wait or --undo, not both");
      }
      JsonNode started = change(api, "drain", Api.body().put("node", node).put("undo", undo));
      return waits ? awaitEmpty(api) : started;
    }

    JsonNode awaitEmpty(Api api) throws IOException {
      long stoppedMs = 0;
      while (true) {
        Api.pause(POLL_MS);
        JsonNode now =
            api.get("/v1/admin/nodes")
                .path("nodes")
                .valueStream()
                .filter(each -> each.path("name").asText().equals(node))
                .findAny()
                .orElseThrow(() -> new IOException(node + " is no longer a member"));
        String state = now.path("state").asText();
        if (state.equals("drained")) {
          return Api.body().put("status", "ok").put("message", node + " is drained");
        }
        // A restart or an outdated list may show another state for a while.
        stoppedMs = state.equals("draining") ? 0 : stoppedMs + POLL_MS;
        if (stoppedMs > timeoutSeconds * 1_000L) {
          throw new IOException(
              node
                  + (state.equals("down")
                      ? " is down. Start it and wait again, or else remove it"
                      : " is no longer draining: the drain was undone, or the node began again on an empty folder. Drain it again"));
        }
        err().printf("%s is %s; replicas left: %s%n", node, state, now.path("replicas"));
      }
    }
  }

  @Command(name = "remove", description = "Forgets a node that is drained or dead, for good.")
  public static final class Remove extends RemoteCommand {
    @Parameters(paramLabel = "NODE")
    String node = "";

    @Override
    JsonNode ask(Api api) throws IOException {
      return change(api, "remove", Api.body().put("node", node));
    }
  }

  @Command(
      name = "vouch",
      description = {
        "Lets NODE stop waiting for nodes that are lost for good. Says what changed.",
        Vouch.RISK
      })
  public static final class Vouch extends RemoteCommand {
    static final String RISK =
        "Acknowledged charges can be lost, if its disk is an old copy or a silent node still runs.";

    @Parameters(arity = "0..1", paramLabel = "NODE")
    @Nullable String node;

    @Option(names = "--all", description = "Vouch for every node that is up.")
    boolean all;

    @Option(
        names = "--range",
        paramLabel = "ID",
        description = "Only this range; 0 is the directory.")
    @Nullable Long range;

    @Option(
        names = "--alone",
        description = "NODE is one of the range's two voters, and goes on without the other.")
    boolean alone;

    @Option(names = "--accept-loss", description = "Required. You accept that risk.")
    boolean acceptLoss;

    @Override
    JsonNode ask(Api api) throws IOException {
      if (all == (node != null)) {
        throw new IllegalArgumentException("give either a NODE or --all");
      } else if (!acceptLoss) {
        throw new IllegalArgumentException(
            RISK + " Bring the missing nodes back, or add --accept-loss");
      }
      var body = all ? Api.body().put("all", true) : Api.body().put("node", node);
      if (range != null) {
        body.put("range", range);
      }
      return change(api, "vouch", body.put("alone", alone).put("accept_loss", true));
    }

    @Override
    boolean succeeded(JsonNode answer) {
      return answer.path("refused").isEmpty();
    }
  }
}
