package io.tallyhall.cli.backup;

import io.tallyhall.api.Bounds;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** About how much of a backup's limits, subjects and holds lies within some bounds. */
final class ImageBytes {
  private final Map<Bounds, Long> byPart = new ConcurrentHashMap<>();

  ImageBytes(ClusterAccess cluster, BackupReader backup) throws IOException {
    cluster.forEach(
        backup.manifest().parts(),
        BackupReader.FILES_AT_ONCE,
        part -> byPart.put(part.bounds(), part.image() == null ? 0 : backup.bytesOf(part.image())));
  }

  /** Workspaces lie evenly within a part. A slice counts where it begins. */
  long within(Bounds bounds) {
    return byPart.entrySet().stream()
        .filter(it -> it.getKey().overlaps(bounds))
        .mapToLong(it -> Math.round(it.getValue() * shareOf(it.getKey(), bounds)))
        .sum();
  }

  private static double shareOf(Bounds part, Bounds bounds) {
    if (width(part) == 0) {
      return bounds.contains(part.first()) ? 1 : 0;
    }
    return width(part.intersect(bounds)) / width(part);
  }

  private static double width(Bounds bounds) {
    return (bounds.last().workspace() - bounds.first().workspace()) >>> 1;
  }
}
