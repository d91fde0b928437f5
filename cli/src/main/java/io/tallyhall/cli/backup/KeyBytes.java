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
import java.util.concurrent.atomic.AtomicLong;

/**
 * About how many bytes a backup's keys take between each two edges: its ranges', or a new
 * cluster's.
 */
final class KeyBytes {
  /** What a record takes beside its outcome. */
  private static final int ROW_BYTES = 18;

  private static final int SAMPLED_BYTES = 64 << 10;

  private final NavigableMap<Position, AtomicLong> fromEdge = new TreeMap<>();
  private final NavigableSet<Position> givenEdges;

  KeyBytes(
      ClusterAccess cluster,
      BackupReader backup,
      List<RecordsFile> files,
      Collection<Position> newClustersEdges)
      throws IOException {
    givenEdges = new TreeSet<>(newClustersEdges);
    List<Position> edges = new ArrayList<>(newClustersEdges);
    backup.manifest().parts().forEach(part -> edges.add(part.bounds().first()));
    SplitPoints.withEdges(edges).forEach(edge -> fromEdge.put(edge, new AtomicLong()));
    cluster.forEach(files, BackupReader.FILES_AT_ONCE, file -> add(backup, file));
  }

  /** The bounds should begin and end at edges. */
  long within(Bounds bounds) {
    return fromEdge.subMap(bounds.first(), true, bounds.last(), true).values().stream()
        .mapToLong(AtomicLong::get)
        .sum();
  }

  /** Pieces of at most that size where edges allow it, with as few of the backup's as will do. */
  List<Bounds> inPiecesOf(long most) {
    List<Bounds> pieces = new ArrayList<>();
    Position first = Position.MIN;
    long inPiece = 0;
    for (var stretch : fromEdge.entrySet()) {
      Position edge = stretch.getKey();
      long bytes = stretch.getValue().get();
      boolean isFull = inPiece > 0 && bytes > 0 && inPiece + bytes > most;
      if (!edge.equals(first) && (givenEdges.contains(edge) || isFull)) {
        pieces.add(new Bounds(first, edge.previous()));
        first = edge;
        inPiece = 0;
      }
      inPiece += bytes;
    }
    pieces.add(new Bounds(first, Position.MAX));
    return pieces;
  }

  /** Reads the file only if an edge cuts it. */
  private void add(BackupReader backup, RecordsFile file) throws IOException {
    Bounds bounds = file.bounds();
    if (fromEdge.subMap(bounds.first(), false, bounds.last(), true).isEmpty()) {
      add(bounds.first(), file.bytes());
    } else {
      long stride = 1 + file.bytes() / SAMPLED_BYTES;
      long[] met = {0};
      backup.readKeys(
          file,
          _ -> met[0]++ % stride == 0,
          (key, stored) -> add(key, stride * (ROW_BYTES + stored.payload().length)));
    }
  }

  private void add(Position at, long bytes) {
    requireNonNull(fromEdge.floorEntry(at)).getValue().addAndGet(bytes);
  }
}
