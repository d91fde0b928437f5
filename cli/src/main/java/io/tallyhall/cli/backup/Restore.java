package io.tallyhall.cli.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import io.tallyhall.cli.billing.LimitRow;
import io.tallyhall.ledger.command.LostKeys;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupService;
import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Zones;
import io.tallyhall.restore.ImageMerger;
import io.tallyhall.restore.LoggedChange;
import io.tallyhall.restore.MergeReport;
import io.tallyhall.restore.WorkLine;
import io.tallyhall.server.security.StoredToken;
import io.tallyhall.server.security.Webhook;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Loads a backup into a new cluster, its limits and holds through the logs and its keys directly.
 * The ranges refuse every call until all is loaded, and every step may be repeated, so an
 * interrupted restore is just run again.
 */
public final class Restore {
  /**
   * @param work finished work, to be billed unless the backup has billed it
   * @param limits as they were in the end; those that differ are put at a time that fits the work
   * @param zones for the periods that the backup has not opened
   * @param before takes the last backup with no decision from then on; null for the newest
   * @param changes those of limits are made at their times, unless the backup has them
   * @param clockErrorMs how far the clock of that log may be from the cluster's
   * @param guesses whether to go on though the logs leave some bill undetermined
   * @param nowMs the latest that a change without a time can have been made; 0 if the logs tell
   * @param keepsWebhook null if no option says, as befits only a restore that is a rehearsal
   * @param slacksMs by the place of each line whose time is rough, how much later it may be
   */
  public record Options(
      List<WorkLine> work,
      List<LimitRow> limits,
      boolean skipDamagedKeys,
      Zones zones,
      @Nullable Instant before,
      List<? extends LoggedChange> changes,
      long clockErrorMs,
      boolean guesses,
      long nowMs,
      @Nullable Boolean keepsWebhook,
      Map<String, Long> slacksMs) {
    public static final long CLOCK_ERROR_MS = 500;

    public Options(
        List<WorkLine> work, List<LimitRow> limits, boolean skipDamagedKeys, Zones zones) {
      this(
          work,
          limits,
          skipDamagedKeys,
          zones,
          null,
          List.of(),
          CLOCK_ERROR_MS,
          false,
          0,
          null,
          Map.of());
    }

    public Options withChanges(List<? extends LoggedChange> log) {
      return withChanges(log, clockErrorMs);
    }

    public Options withChanges(List<? extends LoggedChange> log, long errorMs) {
      return new Options(
          work,
          limits,
          skipDamagedKeys,
          zones,
          before,
          log,
          errorMs,
          guesses,
          nowMs,
          keepsWebhook,
          slacksMs);
    }

    public Options endingBefore(@Nullable Instant time) {
      return new Options(
          work,
          limits,
          skipDamagedKeys,
          zones,
          time,
          changes,
          clockErrorMs,
          guesses,
          nowMs,
          keepsWebhook,
          slacksMs);
    }

    public Options guessing() {
      return new Options(
          work,
          limits,
          skipDamagedKeys,
          zones,
          before,
          changes,
          clockErrorMs,
          true,
          nowMs,
          keepsWebhook,
          slacksMs);
    }

    public Options runAt(long timeMs) {
      return new Options(
          work,
          limits,
          skipDamagedKeys,
          zones,
          before,
          changes,
          clockErrorMs,
          guesses,
          timeMs,
          keepsWebhook,
          slacksMs);
    }

    <T extends LoggedChange> Stream<T> changesOf(Class<T> kind) {
      return changes.stream().filter(kind::isInstance).map(kind::cast);
    }

    /** The place and time of each line that is billed or made. */
    Stream<Map.Entry<String, Long>> dates() {
      return Stream.concat(
          work.stream().map(line -> Map.entry(line.place(), line.timeMs())),
          changesOf(LoggedChange.Timed.class).map(line -> Map.entry(line.place(), line.timeMs())));
    }

    public static final Options ONLY_THE_BACKUP =
        new Options(List.of(), List.of(), false, Zones.UTC_ONLY);
  }

  /**
   * @param retentionHours how long the backup's cluster kept keys; 0 if the backup does not say
   * @param endedHolds how many holds were ended, because later usage left them no room
   * @param lostHolds how many open holds of a salvage became lost keys
   * @param changes how many PUTs, DELETEs and grants were made again
   * @param overage the periods in which the work passes a limit
   * @param skippedFiles the damaged files of keys
   * @param undetermined the periods whose bills are guesses
   * @param leftOut the lines and the parts of workspaces that could not be restored
   * @param revokedTokens the backup's tokens that the log revokes, and that are left out
   * @param generations all the backups in the folder, oldest first
   * @param damagedBackups those of the earlier ones, which only a check of the newest looks for
   * @param displacedTokens the backup's tokens whose names the new cluster had given to others
   * @param finishedBefore an earlier run had done it all, so this one changed nothing
   * @param partsLeft the numbers of the shares that others must load before the cluster opens
   */
  public record Result(
      BackupSummary backup,
      long retentionHours,
      int endedHolds,
      int lostHolds,
      WorkSummary work,
      int changes,
      List<BilledOverage> overage,
      List<String> skippedFiles,
      List<UnsureUsage> unsureUsage,
      List<Undetermined> undetermined,
      List<MergeReport.LeftOut> leftOut,
      List<String> revokedTokens,
      List<Generation> generations,
      List<DamagedBackup> damagedBackups,
      List<String> displacedTokens,
      boolean finishedBefore,
      List<Integer> partsLeft) {}

  /** One of a folder's backups, between two instants in RFC 3339. */
  public record Generation(String completeUntil, String nothingAfter) {}

  /** One of a folder's earlier backups, which {@code --before} cannot restore whole. */
  public record DamagedBackup(String completeUntil, String problem) {}

  private static final int DOUBTS_SHOWN = 10;

  private final ClusterAccess cluster;
  private final Share share;
  private final Options options;
  private final ProgressLines progress;
  private final BackupReader backup;
  private final RestorePlan plan;
  private final Set<String> revoked = new TreeSet<>();

  private Restore(
      ClusterAccess cluster,
      List<? extends Disk> disks,
      Share share,
      Options options,
      Consumer<String> out)
      throws IOException {
    this.cluster = cluster;
    if (options.skipDamagedKeys() && share.count() > 1) {
      throw new IllegalArgumentException(
          "--skip-damaged-keys must check every file, so it takes no --part");
    }
    this.share = share;
    this.options = options;
    progress = new ProgressLines(cluster, out);
    backup = new BackupReader(cluster, disks, share, options, progress);
    plan = RestorePlan.of(cluster, backup, options);
    options
        .changesOf(LoggedChange.Revocation.class)
        .filter(
            it -> it.mayFollow(backup.manifest().tokensCompleteUntilMs(), options.clockErrorMs()))
        .map(LoggedChange.Revocation::name)
        .filter(backup.manifest().tokens()::containsKey)
        .forEach(revoked::add);
  }

  /** Checks every file, and calls no node. */
  public static BackupSummary check(ClusterAccess cluster, Disk disk, Consumer<String> out)
      throws IOException {
    return check(cluster, disk, Options.ONLY_THE_BACKUP, out).backup();
  }

  /** Says what {@link #run} would do, and calls no node. */
  public static Result check(
      ClusterAccess cluster, Disk disk, Options options, Consumer<String> out) throws IOException {
    return check(cluster, List.of(disk), Share.WHOLE, options, out);
  }

  /** {@code disks} have a whole backup, or one share each. */
  public static Result check(
      ClusterAccess cluster,
      List<? extends Disk> disks,
      Share share,
      Options options,
      Consumer<String> out)
      throws IOException {
    Restore checked =
        BackupFolder.readBesideBackups(
            disks,
            () -> HeldBackup.read(disks, held -> new Restore(cluster, held, share, options, out)));
    List<DamagedBackup> damaged = new ArrayList<>();
    for (Disk disk : options.before() == null ? disks : List.<Disk>of()) {
      damaged.addAll(
          EarlierFiles.check(
              cluster,
              new BackupFolder(disk),
              checked.backup.manifest(),
              file -> Math.floorMod(file.hashCode(), share.count()) == share.number() - 1));
    }
    return checked.result(damaged, List.of(), false, List.of());
  }

  public static Result run(ClusterAccess cluster, Disk disk, Consumer<String> out)
      throws IOException {
    return run(cluster, disk, Options.ONLY_THE_BACKUP, out);
  }

  /** Throws {@link IllegalArgumentException}, having changed nothing, if it may not guess. */
  public static Result run(ClusterAccess cluster, Disk disk, Options options, Consumer<String> out)
      throws IOException {
    return run(cluster, List.of(disk), Share.WHOLE, options, out);
  }

  /**
   * Loads that share, whatever shares the backup was taken in. The last to end opens the cluster.
   */
  public static Result run(
      ClusterAccess cluster,
      List<? extends Disk> disks,
      Share share,
      Options options,
      Consumer<String> out)
      throws IOException {
    try {
      return HeldBackup.read(disks, held -> new Restore(cluster, held, share, options, out).run());
    } catch (ClusterAccess.Unavailable e) {
      throw new IOException(e.getMessage() + ". The restore is not finished; run it again", e);
    }
  }

  private Result run() throws IOException {
    requireDetermined();
    cluster.foundForRestore();
    ReplicaMap map = new ReplicaMap(cluster);
    checkRetention(map.overview());
    requireChoiceOfWebhook(map.overview());
    KeyLoader loader = new KeyLoader(cluster, map, backup, plan.id(), progress);
    RestoreTarget target =
        new RestoreTarget(cluster, map, loader, plan.id(), plan.input().timeMs());
    boolean loads = begin(target, map);
    boolean finishedBefore = !loads && target.isOpen();
    if (loads) {
      KeyBytes sizes = layOut(target, new RestoreLayout(cluster, map, progress));
      ImageMerger merger = new ImageMerger(plan.input(), plan.fallbacks());
      backup.merge(merger, "loaded", target::loadMerged);
      if (!merger.report().failures().isEmpty()) {
        throw new IOException(
            "these workspaces passed the check and then failed, so run the restore again: "
                + merger.report().failures());
      }
      for (LostKeys keys : merger.lostKeys()) {
        target.load(keys);
      }
      backup.readLateBindings(cluster, target::load);
      loader.loadAll(sizes, share.bounds());
      for (Map.Entry<String, String> token : tokens().entrySet()) {
        cluster.restoreToken(token.getKey(), token.getValue());
      }
      restoreWebhook();
    }
    List<Integer> partsLeft = loads && share.count() > 1 ? target.markLoaded(share) : List.of();
    if (partsLeft.isEmpty()) {
      target.finish();
    }
    map.refresh();
    return result(List.of(), displacedTokens(map.overview()), finishedBefore, partsLeft);
  }

  /** Nothing tells a rehearsal from a recovery, unless {@code dev} has founded the cluster. */
  private void requireChoiceOfWebhook(BackupReply.Inventory target) {
    Webhook webhook = backup.manifest().webhook();
    if (webhook != null
        && options.keepsWebhook() == null
        && requireNonNull(target.self()).foundedForRestore()) {
      throw new IllegalArgumentException(
          "nothing was restored, because this cluster would send real alerts to %s. Run it again with --with-webhook if it replaces the old cluster, or with --without-webhook for a rehearsal"
              .formatted(webhook));
    }
    Webhook present = Webhook.in(target.settings());
    if (webhook != null
        && present != null
        && present.url().equals(webhook.url())
        && Objects.equals(options.keepsWebhook(), false)) {
      throw new IllegalArgumentException(
          "nothing was changed, because this cluster already has the webhook and would send real alerts to %s. Run it again with --with-webhook, or rehearse on an empty cluster"
              .formatted(webhook));
    }
  }

  private void restoreWebhook() throws IOException {
    Webhook webhook = backup.manifest().webhook();
    if (webhook == null) {
      return;
    } else if (!requireNonNullElse(options.keepsWebhook(), false)) {
      progress.print("the webhook is left out, so this cluster sends no alerts");
      return;
    }
    cluster.restoreWebhook(webhook);
    progress.print("alerts will go to " + webhook);
    if (webhook.hasGuessableSecret()) {
      progress.print(
          "the webhook's secret could be guessed, so it has a new one. Get it from `tallyhall webhook show`, and give it to the receiver within 24 hours");
    }
  }

  private KeyBytes layOut(RestoreTarget target, RestoreLayout layout) throws IOException {
    if (share.number() > 1) {
      target.awaitLayout(progress);
      return layout.measure(backup);
    }
    KeyBytes sizes = layout.fit(backup);
    if (share.count() > 1) {
      target.announceLayout();
    }
    return sizes;
  }

  /** A finished restore cannot be given more lines, so this is the last moment to find them. */
  private void requireDetermined() {
    List<Undetermined> open = undetermined();
    if (!open.isEmpty() && !options.guesses()) {
      throw new IllegalArgumentException(
          Stream.concat(
                  plan.report().leftOut().stream()
                      .map(it -> "%s, %s: %s".formatted(it.workspace(), it.what(), it.reason())),
                  open.stream().map(Undetermined::describe))
              .limit(DOUBTS_SHOWN)
              .collect(
                  Collectors.joining(
                      "\n  ",
                      "nothing was changed; the logs do not determine these periods (%d; --check lists all):\n  "
                          .formatted(open.size()),
                      "\nAdd what they lack if you can. To restore all else exactly, give --accept-guesses")));
    }
  }

  private List<Undetermined> undetermined() {
    return plan.report().undetermined().stream().map(Undetermined::of).toList();
  }

  private Map<String, String> tokens() {
    Map<String, String> tokens = new TreeMap<>(backup.manifest().tokens());
    tokens.keySet().removeAll(revoked);
    return tokens;
  }

  private List<String> displacedTokens(BackupReply.Inventory now) {
    Map<String, String> present = StoredToken.valuesByName(now.settings());
    return tokens().entrySet().stream()
        .filter(old -> !old.getValue().equals(present.getOrDefault(old.getKey(), old.getValue())))
        .map(Map.Entry::getKey)
        .toList();
  }

  private void checkRetention(BackupReply.Inventory now) throws IOException {
    if (now.retentionMs() < backup.manifest().retentionMs()) {
      throw new IOException(
          "the backup's cluster kept keys for %d hours and this one keeps them for %d, so resends could be charged again. Nothing was changed; restart the nodes with retention-hours %1$d"
              .formatted(retentionHours(), TimeUnit.MILLISECONDS.toHours(now.retentionMs())));
    }
  }

  /**
   * Only the leaders judge whether work is in the future, since they wait for an agreed time. The
   * nodes' own word serves just to name the lines.
   */
  private boolean begin(RestoreTarget target, ReplicaMap map) throws IOException {
    try {
      return target.begin();
    } catch (ClusterAccess.Unavailable e) {
      throw e;
    } catch (IOException refusal) {
      map.timeMs().ifPresent(this::checkWorkIsPast);
      throw refusal;
    }
  }

  private void checkWorkIsPast(long nowMs) {
    RestorePlan.requireNone(
        options
            .dates()
            .filter(line -> line.getValue() > nowMs + BackupService.MAX_CLOCK_LAG_MS)
            .map(
                line ->
                    "%s: its time, %s, is after the cluster's, %s"
                        .formatted(
                            line.getKey(),
                            Instant.ofEpochMilli(line.getValue()),
                            Instant.ofEpochMilli(nowMs)))
            .toList());
  }

  private Result result(
      List<DamagedBackup> damaged,
      List<String> displacedTokens,
      boolean finishedBefore,
      List<Integer> partsLeft) {
    return new Result(
        BackupSummary.of(backup.manifest()),
        retentionHours(),
        plan.report().endedHolds(),
        plan.report().lostHolds(),
        WorkSummary.of(plan.report()),
        plan.report().changes(),
        plan.report().overages().stream().map(BilledOverage::of).toList(),
        backup.damagedKeyFiles().stream().map(RecordsFile::file).toList(),
        plan.report().unsure().stream().map(UnsureUsage::of).toList(),
        undetermined(),
        plan.report().leftOut(),
        List.copyOf(revoked),
        backup.generations().stream().map(Generations.Generation::describe).toList(),
        damaged,
        displacedTokens,
        finishedBefore,
        partsLeft);
  }

  private long retentionHours() {
    return Math.ceilDiv(backup.manifest().retentionMs(), TimeUnit.HOURS.toMillis(1));
  }
}
