package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.cli.backup.BackupManifest.Image;
import io.tallyhall.cli.backup.BackupManifest.LaterImage;
import io.tallyhall.node.backup.BackupReply;
import io.tallyhall.node.backup.BackupRequest;
import java.io.IOException;
import java.util.List;

/** Copies a replica's image and records into a backup's folder. */
final class ReplicaCopier {
  /**
   * What the folder now has of one replica.
   *
   * @param bounds those of the image that were asked for
   * @param records what the {@link RunKind} wants of the replica's there, in new files or earlier
   *     ones
   */
  record Copy(
      Bounds bounds,
      Image image,
      long timeMs,
      long nextSinceMs,
      long forgottenThroughMs,
      List<Slice> records,
      boolean sourceLacksKeys,
      boolean sourceIsDamaged,
      long missedKeys,
      boolean hasHolds) {}

  /** The range has other keys of old times than the folder has, so no round can just add to it. */
  static final class OtherHistory extends IOException {
    private OtherHistory(String cause) {
      super(cause);
    }
  }

  private interface Reading<T> {
    T read(ExportReader export, BackupReply.Opened opened) throws IOException;
  }

  private final ClusterAccess cluster;
  private final BackupFolder folder;
  private final EarlierBackup earlier;
  private final ReadPace pace;
  private final RunKind kind;

  ReplicaCopier(
      ClusterAccess cluster,
      BackupFolder folder,
      EarlierBackup earlier,
      ReadPace pace,
      RunKind kind) {
    this.cluster = cluster;
    this.folder = folder;
    this.earlier = earlier;
    this.pace = pace;
    this.kind = kind;
  }

  /** {@code goesOn} is whether the range's log is known to go on from the last backup. */
  Copy copy(String node, BackupRequest.Open open, boolean goesOn) throws IOException {
    return whileOpen(node, open, (export, opened) -> read(export, open, opened, goesOn));
  }

  /** The run wants no older record there, so the node need not look at older files. */
  long wantedSinceMs(Bounds bounds, boolean goesOn) {
    if (kind != RunKind.QUICK) {
      return 0;
    }
    long sinceMs = earlier.nextSinceMs(bounds);
    return goesOn ? sinceMs : earlier.timesOfNewestKeys(bounds).stream().reduce(sinceMs, Math::min);
  }

  LaterImage copyImage(String node, BackupRequest.Open open) throws IOException {
    return whileOpen(
        node,
        open,
        (export, opened) ->
            new LaterImage(
                new Image(
                    folder.write("image", export.readImage()), opened.bounds(), opened.mergedAt()),
                opened.timeMs()));
  }

  private <T> T whileOpen(String node, BackupRequest.Open open, Reading<T> reading)
      throws IOException {
    try {
      BackupReply.Opened opened = cluster.call(node, open, BackupReply.Opened.class);
      return reading.read(
          new ExportReader(
              cluster, folder, pace, node, open.export(), opened.timeMs(), kind == RunKind.QUICK),
          opened);
    } finally {
      try {
        cluster.call(node, new BackupRequest.Close(open.export()), BackupReply.Done.class);
      } catch (ClusterAccess.Unavailable _) {
        // The node closes an idle export by itself.
      }
    }
  }

  static Bounds upTo(Bounds bounds, Bounds limit) {
    return bounds.contains(limit.last()) ? new Bounds(bounds.first(), limit.last()) : bounds;
  }

  private Copy read(
      ExportReader export, BackupRequest.Open open, BackupReply.Opened opened, boolean goesOn)
      throws IOException {
    Bounds bounds = upTo(open.bounds(), opened.bounds());
    if (kind != RunKind.PROVED
        && opened.restoredAtMs() >= Math.max(1, earlier.nextSinceMs(bounds))) {
      throw new OtherHistory("the cluster has taken a restore since the last round");
    }
    if (kind == RunKind.QUICK
        && !goesOn
        && VerifiedRecords.lacksTheNewest(export, earlier, bounds)) {
      throw new OtherHistory(
          "the range at " + bounds.first() + " has lost keys since the last round");
    }
    VerifiedRecords verified =
        opened.scans()
            ? switch (kind) {
              case PROVED -> VerifiedRecords.make(export, earlier, bounds, opened.timeMs());
              case QUICK -> VerifiedRecords.copyNew(export, earlier, bounds, opened.timeMs());
              case PROOF -> VerifiedRecords.prove(export, earlier, bounds);
            }
            : VerifiedRecords.copyAll(export, earlier, bounds);
    return new Copy(
        bounds,
        new Image(folder.write("image", export.image()), opened.bounds(), opened.mergedAt()),
        opened.timeMs(),
        opened.nextSinceMs(),
        export.forgottenThroughMs(),
        verified.slices(),
        verified.sourceLacksKeys(),
        opened.lostKeys(),
        verified.missedKeys(),
        !opened.withoutHolds());
  }
}
