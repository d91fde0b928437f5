package io.tallyhall.cli.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.cli.backup.BackupManifest.RecordsFile;
import io.tallyhall.cluster.placement.SplitPoints;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/** How many of a backup's keys lie between each two edges: of its ranges, or of a new cluster's. */
final class KeyCounts {
  private final NavigableMap<Position, Long> fromEdge = new TreeMap<>();
  private final NavigableSet<Position> givenEdges;

  /** Reads every key. */
  KeyCounts(BackupReader backup, Collection<Position> newClustersEdges, ProgressLines progress)
      throws IOException {
    givenEdges = new TreeSet<>(newClustersEdges);
    List<Position> edges = new ArrayList<>(newClustersEdges);
    backup.manifest().parts().forEach(part -> edges.add(part.bounds().first()));
    SplitPoints.withEdges(edges).forEach(edge -> fromEdge.put(edge, 0L));
    List<RecordsFile> files = backup.soundKeyFiles();
    for (int i = 0; i < files.size(); i++) {
      backup.readKeys(
          files.get(i),
          records ->
              records.forEach(
                  key ->
                      fromEdge.merge(
                          requireNonNull(fromEdge.floorKey(key.position())), 1L, Long::sum)));
      int done = i + 1;
      progress.update(() -> "counted the keys of %d of %d files".formatted(done, files.size()));
    }
  }

  /** Exact if the bounds begin and end at edges. */
  long within(Bounds bounds) {
    return fromEdge.subMap(bounds.first(), true, bounds.last(), true).values().stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  /** As few of the backup's edges as leave pieces of at most that many keys, where they can. */
  List<Position> cutsIntoPiecesOf(long keys) {
    List<Position> cuts = new ArrayList<>();
    long inPiece = 0;
    for (var stretch : fromEdge.entrySet()) {
      long count = stretch.getValue();
      if (givenEdges.contains(stretch.getKey())) {
        inPiece = 0;
      } else if (inPiece > 0 && count > 0 && inPiece + count > keys) {
        cuts.add(stretch.getKey());
        inPiece = 0;
      }
      inPiece += count;
    }
    return cuts;
  }
}
