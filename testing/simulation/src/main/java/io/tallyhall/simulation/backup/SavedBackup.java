package io.tallyhall.simulation.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cli.backup.BackupSummary;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.simulation.history.WorkspaceHistory;
import java.util.List;
import java.util.stream.Stream;

/**
 * A copy of a backup's folders, and what it owes its user. Instants are those of the history.
 *
 * @param beganAt what was acknowledged before this must be in it, unless it was salvaged
 * @param earlierBeganAt the same for what was salvaged: the start of the backup beneath it
 * @param copiedAt nothing that was sent after this can be in it
 * @param parts empty unless something was salvaged
 */
public record SavedBackup(
    List<MemoryDisk> folders,
    long beganAt,
    long earlierBeganAt,
    long copiedAt,
    List<BackupSummary.Salvaged> salvaged,
    List<SavedPart> parts) {
  static final long NO_EARLIER_BACKUP = 0;

  boolean mustHave(WorkspaceHistory workspace, WorkspaceHistory.Limit limit) {
    return workspace.changesOf(limit).mustExist(completeUntil(workspace.bounds()), copiedAt);
  }

  long completeUntil(Bounds bounds) {
    return isSalvaged(bounds) ? earlierBeganAt : beganAt;
  }

  boolean isSalvaged(Bounds bounds) {
    return stretchesIn(bounds).findAny().isPresent();
  }

  /** Whether the command said that the replica it took there had lost keys. */
  boolean isFromADamagedSurvivor(Bounds bounds) {
    return stretchesIn(bounds).anyMatch(stretch -> stretch.source().equals("damaged_survivor"));
  }

  /** Whether it was salvaged from before a split, and lower positions of its workspace later. */
  boolean isFromBeforeASplit(Position position) {
    Position home = Bounds.ofWorkspace(position).first();
    List<SavedPart> upToIt =
        parts.stream().filter(part -> part.bounds().overlaps(new Bounds(home, position))).toList();
    return isSalvaged(new Bounds(position, position))
        && upToIt.getLast().wasSplitOffSince()
        && upToIt.stream().anyMatch(part -> part.timeMs() > upToIt.getLast().timeMs());
  }

  /** Positions sort as their text does. */
  private Stream<BackupSummary.Salvaged> stretchesIn(Bounds bounds) {
    return salvaged.stream()
        .filter(
            stretch ->
                stretch.first().compareTo(bounds.last().toString()) <= 0
                    && bounds.first().toString().compareTo(stretch.last()) <= 0);
  }
}
