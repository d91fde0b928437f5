package io.tallyhall.cli.remote;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhall.cli.backup.Backup;
import io.tallyhall.cli.backup.BackupRounds;
import io.tallyhall.cli.backup.Share;
import io.tallyhall.server.runtime.FolderDisk;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
        names = "--every",
        paramLabel = "SECONDS",
        description = "Stay running, and back up this often.")
    private @Nullable Integer everySeconds;

    @Option(
        names = "--prove-every",
        paramLabel = "SECONDS",
        description =
            "With --every, compare all keys with the cluster's this often (${DEFAULT-VALUE}).")
    private int proveEverySeconds = 600;

    @Option(
        names = "--metrics",
        paramLabel = "HOST:PORT",
        description = "With --every, serve the backup's age at /metrics there, over plain HTTP.")
    private @Nullable String metricsAddress;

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
      } else if (everySeconds != null && everySeconds < 1) {
        throw new IllegalArgumentException("--every must be 1 second or more");
      } else if (proveEverySeconds < 1 || proveEverySeconds > 3_600) {
        throw new IllegalArgumentException("--prove-every must be from 1 to 3600 seconds");
      } else if (everySeconds != null && salvage) {
        throw new IllegalArgumentException("a salvage is taken once, so it takes no --every");
      } else if (everySeconds == null && metricsAddress != null) {
        throw new IllegalArgumentException("--metrics needs --every");
      }
      InetSocketAddress metricsAt = metricsAddress == null ? null : parseAddress(metricsAddress);
      var options =
          new Backup.Options(
              megabytesPerSecond == null ? 0 : megabytesPerSecond * 1_000_000L,
              salvage,
              TimeUnit.HOURS.toMillis(keepHours),
              Share.parse(part));
      try (FolderDisk disk =
          new FolderDisk(PartFolders.toWrite(requireNonNull(folder), options.share()))) {
        disk.keepToOwner(Backup.filesIn(disk));
        if (everySeconds != null) {
          throw keepBackingUp(api, disk, options, Duration.ofSeconds(everySeconds), metricsAt);
        }
        return ok(
            Backup.take(
                new HttpClusterAccess(api, salvage),
                disk,
                options,
                new SplittableRandom(),
                err()::println));
      }
    }

    /** Returns why it has ended. */
    private IOException keepBackingUp(
        Api api,
        FolderDisk disk,
        Backup.Options options,
        Duration every,
        @Nullable InetSocketAddress metricsAt)
        throws IOException {
      var rounds =
          new BackupRounds(
              disk,
              options,
              TimeUnit.SECONDS.toMillis(proveEverySeconds),
              new SplittableRandom(),
              err()::println);
      var metrics = new BackupMetrics(rounds);
      var cluster = new HttpClusterAccess(api, false).followingMembers();
      try (var _ = metricsAt == null ? null : metrics.serveAt(metricsAt)) {
        return new BackupLoop(cluster, rounds, metrics, err()).run(every, this::showRound);
      }
    }

    private void showRound(Backup.Result result) {
      PrintWriter out = requireNonNull(spec).commandLine().getOut();
      if (json) {
        out.println(ok(result));
      } else {
        show(ok(result), out);
      }
      out.flush();
    }

    private static InetSocketAddress parseAddress(String text) {
      Matcher parts = Pattern.compile("(.+):(\\d{1,5})").matcher(text);
      if (!parts.matches() || Integer.parseInt(parts.group(2)) > 65_535) {
        throw new IllegalArgumentException("--metrics must be like 127.0.0.1:7404, not " + text);
      }
      return new InetSocketAddress(parts.group(1), Integer.parseInt(parts.group(2)));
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
