package io.tallyhall.replication.persistence;

import io.tallyhall.platform.Disk;
import io.tallyhall.platform.Environment;
import io.tallyhall.platform.Workers;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.DiskFailures;
import io.tallyhall.storage.PieceFile;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeMap;

/** The images of installed snapshots, which the log refers to until the next checkpoint. */
public final class SnapshotFiles {
  private static final String PREFIX = "snapshot-";

  private final Environment environment;
  private final TreeMap<Long, Long> bytesInUse = new TreeMap<>();

  public SnapshotFiles(Environment environment) {
    this.environment = environment;
  }

  /** Blocks; safe in a worker. */
  public void write(long snapshot, List<byte[]> pieces) throws IOException {
    PieceFile.write(environment.disk(), name(snapshot), pieces::forEach);
  }

  /** Blocks, at start-up. */
  public List<byte[]> read(long snapshot) throws IOException {
    List<byte[]> pieces = piecesOf(environment.disk(), snapshot);
    use(snapshot, pieces);
    return pieces;
  }

  /** Blocks; safe in a worker. */
  static List<byte[]> piecesOf(Disk disk, long snapshot) throws IOException {
    return PieceFile.read(disk, name(snapshot))
        .orElseThrow(() -> new DamagedException(name(snapshot) + " is missing"));
  }

  /** Blocks, at start-up: deletes what a crash left behind. */
  void deleteUnused() throws IOException {
    List<String> used = namesInUse();
    for (String name : environment.disk().list()) {
      if (name.startsWith(PREFIX) && !used.contains(name)) {
        environment.disk().delete(name);
      }
    }
  }

  public void use(long snapshot, List<byte[]> pieces) {
    bytesInUse.put(snapshot, pieces.stream().mapToLong(piece -> piece.length).sum());
  }

  public List<Long> inUse() {
    return List.copyOf(bytesInUse.keySet());
  }

  public List<String> namesInUse() {
    return inUse().stream().map(SnapshotFiles::name).toList();
  }

  public long bytesInUse() {
    return bytesInUse.values().stream().mapToLong(Long::longValue).sum();
  }

  public void delete(long snapshot) {
    bytesInUse.remove(snapshot);
    Workers.Job<Boolean> job =
        () -> {
          environment.disk().delete(name(snapshot));
          return true;
        };
    environment.workers().submit(Workers.Lane.FLUSH, job, _ -> {}, DiskFailures::stopUnlessFull);
  }

  private static String name(long snapshot) {
    return PREFIX + HexFormat.of().toHexDigits(snapshot);
  }
}
