package io.tallyhall.cli.remote;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhall.cli.backup.ClusterAccess;
import io.tallyhall.cli.backup.Restore;
import io.tallyhall.cli.backup.Share;
import io.tallyhall.cli.billing.ChangeFile;
import io.tallyhall.cli.billing.LimitFile;
import io.tallyhall.cli.billing.WorkFile;
import io.tallyhall.cli.billing.WrittenAmount;
import io.tallyhall.restore.WorkLine;
import io.tallyhall.server.runtime.FolderDisk;
import io.tallyhall.server.runtime.JdkZones;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** May safely be interrupted, and run again with the same files. */
@Command(
    name = "restore",
    description = "Founds a new cluster of any size from empty nodes, and loads a backup into it.")
public final class RestoreCommand extends RemoteCommand {
  @Parameters(paramLabel = "DIR", description = "Holds the backup, and is only read.")
  private @Nullable Path folder;

  @Option(
      names = "--work",
      paramLabel = "FILE",
      description =
          "Your log of finished work (workspace, key, amounts, time), as JSON lines or CSV. Each key is billed once, in the period of its time. May be repeated.")
  private List<Path> workFiles = List.of();

  @Option(
      names = "--changes",
      paramLabel = "FILE",
      description =
          "Your log of limit changes, grants and token revocations (op, workspace, name, time, and the call's fields), as JSON lines or CSV. Each is made once, in order with the work. May be repeated.")
  private List<Path> changeFiles = List.of();

  @Option(
      names = "--limits",
      paramLabel = "FILE",
      description =
          "The limits as they were in the end, as for `limits import`, for changes whose times you lack.")
  private @Nullable Path limitsFile;

  @Option(
      names = "--time-zone",
      paramLabel = "ZONE",
      description = "The zone of the logs' times that have no offset.")
  private @Nullable ZoneId zone;

  @Option(names = "--thousands", paramLabel = "MARK", description = WrittenAmount.THOUSANDS_HELP)
  private String thousands = "";

  @Option(
      names = "--skip-damaged-keys",
      description =
          "Restore without the files of keys that are damaged. A call that could be a resend of one gets too_old.")
  private boolean skipDamagedKeys;

  @Option(
      names = "--before",
      paramLabel = "TIME",
      converter = InstantOption.Start.class,
      description = "Take the last backup that has no decision from then on, and not the newest.")
  private @Nullable Instant before;

  @Option(
      names = "--clock-error",
      paramLabel = "MS",
      description =
          "How far the times of --changes may be from the cluster's clock (${DEFAULT-VALUE}).")
  private int clockErrorMs = (int) Restore.Options.CLOCK_ERROR_MS;

  @Option(
      names = "--accept-guesses",
      description = "Restore even though the logs do not determine some periods, and list those.")
  private boolean acceptGuesses;

  @Option(
      names = "--without-webhook",
      description =
          "Leave the webhook out, so that the cluster sends no alerts. This is the default for a `dev` cluster.")
  private boolean withoutWebhook;

  @Option(
      names = "--with-webhook",
      description =
          "Restore the webhook, so that the cluster sends real alerts. A backup with a webhook needs one of these two options.")
  private boolean withWebhook;

  @Option(
      names = "--single",
      description = "Found a cluster of this one node, which can never admit another.")
  private boolean single;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description =
          "Check and load only the Ith of N parts of the workspaces. Run all N with the same files, on any machines.")
  private String part = "1/1";

  @Option(names = "--check", description = "Only say what would be restored; needs no cluster.")
  private boolean check;

  @Override
  JsonNode ask(Api api) throws IOException {
    Restore.Options options = options();
    ClusterAccess cluster = new HttpClusterAccess(api, false).foundingSingle(single);
    // They hold no lock, so there is nothing to close.
    List<FolderDisk> disks = new ArrayList<>();
    for (Path path : PartFolders.toRead(requireNonNull(folder))) {
      disks.add(FolderDisk.readOnly(path));
    }
    Share share = Share.parse(part);
    return BackupCommands.ok(
        check
            ? Restore.check(cluster, disks, share, options, err()::println)
            : Restore.run(cluster, disks, share, options, err()::println));
  }

  Restore.Options options() {
    WrittenAmount.checkThousands(thousands);
    if (clockErrorMs < 0) {
      throw new IllegalArgumentException("--clock-error must be 0 or more");
    } else if (withWebhook && withoutWebhook) {
      throw new IllegalArgumentException("give --with-webhook or --without-webhook, not both");
    }
    Map<String, Long> slacksMs = new HashMap<>();
    WorkFile reader = new WorkFile(thousands, zone, slacksMs);
    List<WorkLine> work = workFiles.stream().flatMap(file -> reader.read(file).stream()).toList();
    if (work.isEmpty() && !workFiles.isEmpty()) {
      // A finished restore cannot be given work later.
      throw new IllegalArgumentException("--work holds no work; leave it out if that is right");
    } else if (!reader.ignored().isEmpty()) {
      err().println("These fields of --work are ignored: " + reader.namesOfIgnored());
    }
    return new Restore.Options(
        work,
        limitsFile == null ? List.of() : LimitFile.read(limitsFile, thousands),
        skipDamagedKeys,
        new JdkZones(),
        before,
        changeFiles.stream()
            .flatMap(file -> new ChangeFile(thousands, zone, slacksMs).read(file).stream())
            .toList(),
        clockErrorMs,
        acceptGuesses,
        System.currentTimeMillis(),
        (withWebhook || withoutWebhook) ? withWebhook : null,
        slacksMs);
  }

  @Override
  boolean succeeded(JsonNode answer) {
    return answer.path("damaged_backups").isEmpty()
        && (acceptGuesses || answer.path("undetermined").isEmpty());
  }

  @Override
  void show(JsonNode answer, PrintWriter out) {
    if (answer.path("finished_before").asBoolean()) {
      out.println(
          "nothing was changed: this restore had finished before. To go back to the backup, restore into a new cluster");
      return;
    }
    JsonNode backup = answer.path("backup");
    String until = backup.path("complete_until").asText();
    JsonNode skipped = answer.path("skipped_files");
    if (check) {
      out.println(
          (part.equals("1/1") ? "" : "part " + part + " of ")
              + "the backup as of "
              + until
              + (skipped.isEmpty() ? " is sound" : " is usable"));
      if (answer.path("generations").size() > 1) {
        out.println("The folder has these backups, of which --before picks one:");
        TextTable.print(out, answer.path("generations"), "complete_until", "nothing_after");
      }
      if (!answer.path("damaged_backups").isEmpty()) {
        out.println("These earlier backups are damaged:");
        TextTable.print(out, answer.path("damaged_backups"), "complete_until", "problem");
      }
    } else if (!answer.path("parts_left").isEmpty()) {
      out.println(
          "part "
              + part
              + " is loaded; the cluster opens after these: "
              + TextTable.text(answer.path("parts_left")));
    } else {
      out.println(
          "restored; what was decided after "
              + until
              + " may be lost"
              + (workFiles.isEmpty() ? "" : ", unless it is in the work"));
    }
    if (answer.path("retention_hours").asLong() == 0) {
      out.println(
          "this backup does not say how long keys were kept; give the nodes the old cluster's retention-hours");
    }
    if (!workFiles.isEmpty()) {
      showWork(answer.path("work"), out);
    }
    showCount(
        answer.path("changes"), "limit changes and grants " + (check ? "to make" : "made"), out);
    if (!answer.path("overage").isEmpty()) {
      out.println(
          "The work passes these hard limits. If the old cluster allowed it, a change is missing from --changes:");
      TextTable.print(out, answer.path("overage"), "workspace", "name", "period_start", "overage");
    }
    showCount(answer.path("lost_holds"), "open holds that are lost, and get too_old", out);
    showCount(
        answer.path("ended_holds"),
        "holds whose room was spent during the backup, and that expire",
        out);
    if (!skipped.isEmpty()) {
      out.println("left out as damaged: " + TextTable.text(skipped));
      out.println("until those keys would have expired, a new key there needs first_sent_at");
    }
    if (!answer.path("undetermined").isEmpty()) {
      out.println("The logs do not determine these periods, so their bills are guesses:");
      TextTable.print(
          out,
          answer.path("undetermined"),
          "workspace",
          "name",
          "period_start",
          "period_end",
          "missing");
    }
    if (!answer.path("left_out").isEmpty()) {
      out.println("These cannot be restored, and are left out:");
      TextTable.print(out, answer.path("left_out"), "workspace", "what", "reason");
    }
    if (!answer.path("revoked_tokens").isEmpty()) {
      out.println("tokens left out as revoked: " + TextTable.text(answer.path("revoked_tokens")));
    }
    if (!answer.path("displaced_tokens").isEmpty()) {
      out.println(
          "These tokens were left out, since this cluster has others of their names. Give their holders the new ones: "
              + TextTable.text(answer.path("displaced_tokens")));
    }
    BackupCommands.showSalvaged(backup, out);
    if (!answer.path("unsure_usage").isEmpty()) {
      out.println(
          "The usage of these periods may be too low, unless --work has all of their work. A window may count commits for too long or too short a time:");
      TextTable.print(
          out, answer.path("unsure_usage"), "workspace", "name", "period_start", "period_end");
    }
  }

  private void showWork(JsonNode work, PrintWriter out) {
    out.println((check ? "keys to bill: " : "keys billed: ") + work.path("billed"));
    showCount(work.path("in_backup"), "keys that the backup has billed", out);
    showCount(work.path("other_amounts"), "of those, with other amounts, which stand", out);
    showCount(work.path("older_than_keys"), "keys older than the backup's, taken as billed", out);
    showCount(work.path("in_doubt"), "keys that the backup may have billed and lost", out);
  }

  private static void showCount(JsonNode count, String what, PrintWriter out) {
    if (count.asLong() > 0) {
      out.println(what + ": " + count);
    }
  }
}
