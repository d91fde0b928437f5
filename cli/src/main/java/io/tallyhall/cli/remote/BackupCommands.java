package io.tallyhall.cli.remote;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.cli.backup.Backup;
import io.tallyhall.cli.backup.Share;
import io.tallyhall.server.runtime.FolderDisk;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Backing a cluster up, which may safely be interrupted and run again. */
public final class BackupCommands {
  private BackupCommands() {}

  @Command(
      name = "backup",
      description = "Copies a running cluster into a folder, adding to the backup there.")
  public static final class TakeBackup extends RemoteCommand {
    @Parameters(
        paramLabel = "DIR",
        description = "Empty, or with an earlier backup of this cluster.")
    private @Nullable Path folder;

    @Option(
        names = "--mb-per-s",
        paramLabel = "N",
        description = "How fast the nodes are read, in all (250 for each node).")
    private @Nullable Integer megabytesPerSecond;

    @Option(
        names = "--keep-hours",
        paramLabel = "N",
        description =
            "Keep the previous backup, and one for each of the last N hours (${DEFAULT-VALUE}). 0 keeps only the new one.")
    private int keepHours = 24;

    @Option(
        names = "--salvage",
        description =
            "Take each range that has lost its majority from its best surviving replica, which may lack the last decisions.")
    private boolean salvage;

    @Option(
        names = "--part",
        paramLabel = "I/N",
        description =
            "Copy only the Ith of N parts of the workspaces, into a subfolder. Each may run on another machine.")
    private String part = "1/1";

    @Override
    JsonNode ask(Api api) throws IOException {
      if (megabytesPerSecond != null && megabytesPerSecond < 1) {
        throw new IllegalArgumentException("--mb-per-s must be 1 or more");
      } else if (keepHours < 0) {
        throw new IllegalArgumentException("--keep-hours must be 0 or more");
      }
      var options =
          new Backup.Options(
              megabytesPerSecond == null ? 0 : megabytesPerSecond * 1_000_000L,
              salvage,
              TimeUnit.HOURS.toMillis(keepHours),
              Share.parse(part));
      try (FolderDisk disk =
          new FolderDisk(PartFolders.toWrite(requireNonNull(folder), options.share()))) {
        disk.keepToOwner(Backup.filesIn(disk));
        return ok(
            Backup.take(
                new HttpClusterAccess(api, salvage),
                disk,
                options,
                new SplittableRandom(),
                err()::println));
      }
    }

    @Override
    void show(JsonNode answer, PrintWriter out) {
      JsonNode backup = answer.path("backup");
      out.printf(
          "backed up %s ranges as of %s; copied %s bytes%n",
          backup.path("ranges"),
          backup.path("complete_until").asText(),
          TextTable.grouped(answer.path("copied_bytes").asLong()));
      if (!answer.path("silent_nodes").isEmpty()) {
        out.println("did not answer: " + TextTable.text(answer.path("silent_nodes")));
      }
      showSalvaged(backup, out);
      if (!backup.path("salvaged").isEmpty()) {
        out.println("A node that was removed may have more. It is read only if --url names it.");
      }
    }
  }

  static JsonNode ok(Object result) {
    return Api.body()
        .put("status", "ok")
        .setAll(HttpClusterAccess.JSON.<ObjectNode>valueToTree(result));
  }

  static void showSalvaged(JsonNode backup, PrintWriter out) {
    if (!backup.path("salvaged").isEmpty()) {
      out.println(
          "These positions had no majority, and may lack decisions after their last entry:");
      TextTable.print(out, backup.path("salvaged"), "source", "last_entry", "first", "last");
    }
  }
}
