package io.tallyhall.simulation.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cli.backup.BackupSummary;
import io.tallyhall.platform.fake.MemoryDisk;
import io.tallyhall.simulation.history.WorkspaceHistory;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/**
 * A copy of a backup's folder, and what it owes its user. Instants are those of the history.
 *
 * @param beganAt what was acknowledged before this must be in it, unless it was salvaged
 * @param earlierBeganAt the same for what was salvaged: the start of the backup beneath it
 * @param copiedAt nothing that was sent after this can be in it
 */
public record SavedBackup(
    MemoryDisk folder,
    long beganAt,
    long earlierBeganAt,
    long copiedAt,
    List<BackupSummary.Salvaged> salvaged) {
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

  /** Whether it was salvaged from an older image than lower positions of its workspace were. */
  boolean isOlderThanALowerPart(Position position) {
    Position home = Bounds.ofWorkspace(position).first();
    List<BackupSummary.Salvaged> upToIt = stretchesIn(new Bounds(home, position)).toList();
    if (!isSalvaged(new Bounds(position, position))) {
      return false;
    }
    Instant own = timeOf(upToIt.getLast());
    // What lies between the stretches was copied from a working range.
    String next = home.toString();
    for (BackupSummary.Salvaged stretch : upToIt) {
      if (stretch.first().compareTo(next) > 0 || timeOf(stretch).isAfter(own)) {
        return true;
      }
      next = "%048x".formatted(new BigInteger(stretch.last(), 16).add(BigInteger.ONE));
    }
    return false;
  }

  private static Instant timeOf(BackupSummary.Salvaged stretch) {
    String lastEntry = stretch.lastEntry();
    return lastEntry == null ? Instant.EPOCH : Instant.parse(lastEntry);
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
