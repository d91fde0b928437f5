package io.tallyhall.cli.remote;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhall.cli.accesslog.LogFollower;
import io.tallyhall.cli.accesslog.LogListing;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bill-log",
    description = "Follows a proxy's access log, and bills each line's work exactly once.")
public final class BillLogCommand extends RemoteCommand {
  @Parameters(paramLabel = "FILE", description = "The log, with a JSON object on each line.")
  Path log = Path.of("");

  @Option(
      names = "--state",
      required = true,
      paramLabel = "DIR",
      description = "Keeps its progress and the rejected lines. A later run goes on from there.")
  Path folder = Path.of("");

  @Option(
      names = "--rotated",
      paramLabel = "GLOB",
      description = "Where rotated files go, if their paths do not begin with the log's.")
  List<Path> rotated = new ArrayList<>();

  @Option(names = "--once", description = "Stop once it has caught up.")
  boolean once;

  @Override
  JsonNode ask(Api api) throws IOException {
    try (var follower =
        new LogFollower(
            new LogListing(log, rotated),
            folder,
            LogFollower.MOST_WAITING_BYTES,
            new LinesToCluster(api.endpoints()),
            err()::println)) {
      Runtime.getRuntime().addShutdownHook(new Thread(follower::stopSending));
      if (!once) {
        follower.follow();
      }
      LogFollower.Totals totals = follower.catchUp(Duration.ofSeconds(timeoutSeconds));
      return Api.body()
          .put("billed", totals.billed())
          .put("rejected", totals.rejected())
          .put("complete", totals.isComplete());
    } catch (InterruptedException e) {
      throw Api.interrupted(e);
    }
  }

  @Override
  boolean succeeded(JsonNode answer) {
    return answer.path("complete").asBoolean() && answer.path("rejected").asLong() == 0;
  }

  @Override
  void show(JsonNode answer, PrintWriter out) {
    out.printf(
        "billed %s lines and rejected %s%s%n",
        TextTable.grouped(answer.path("billed").asLong()),
        TextTable.grouped(answer.path("rejected").asLong()),
        answer.path("complete").asBoolean() ? "" : "; others wait for the next run");
  }
}
