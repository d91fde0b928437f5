package io.tallyhall.storage.records;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.PieceFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * What a folder's manifest says, for a check that looks at a store from outside. It changes nothing
 * on the disk, and reads each file whole.
 *
 * @param forgottenThroughMs the time of the newest record that has expired
 */
public record SavedRecords(List<SavedFile> files, long forgottenThroughMs) {
  public static final String MANIFEST = Manifest.NAME;

  /** Where a block lies in its file. */
  public record Extent(int offset, int length) {}

  /** One record file. Reading it throws if it is missing or damaged. */
  public static final class SavedFile {
    private final FileSummary summary;

    private SavedFile(FileSummary summary) {
      this.summary = summary;
    }

    public String name() {
      return RecordFile.NAMES.of(summary.id());
    }

    public List<Extent> blocks(Disk disk) throws IOException {
      var index = new BlockIndex(read(disk, summary.blockBytes(), summary.indexBytes()));
      return IntStream.range(0, index.blocks())
          .mapToObj(
              i -> new Extent((int) index.offset(i), (int) (index.offset(i + 1) - index.offset(i))))
          .toList();
    }

    /** The stamp of each key's newest record. */
    public Map<Position, Long> stamps(Disk disk) throws IOException {
      byte[] bytes = read(disk, 0, Math.toIntExact(summary.blockBytes()));
      Map<Position, Long> stamps = new HashMap<>();
      var rows = new Blocks.Reader(summary.window());
      for (Extent block : blocks(disk)) {
        if (block.offset() < 0
            || block.length() > bytes.length - block.offset()
            || !rows.start(bytes, block.offset(), block.length())) {
          throw new DamagedException(name() + " is damaged");
        }
        try {
          while (rows.nextInBlock()) {
            stamps.merge(rows.position(), rows.endedAtMs, Math::max);
          }
        } catch (MalformedException e) {
          // Its checksum holds, but that file's times have another length.
          throw new DamagedException(name() + " has another file's block");
        }
      }
      return stamps;
    }

    private byte[] read(Disk disk, long offset, int length) throws IOException {
      requireFile(disk, name());
      byte[] bytes = new byte[length];
      try (Disk.File file = disk.open(name())) {
        file.read(offset, ByteBuffer.wrap(bytes));
      }
      return bytes;
    }
  }

  public static SavedRecords in(Disk disk) throws IOException {
    requireFile(disk, MANIFEST);
    Manifest manifest = Manifest.decode(PieceFile.readExisting(disk, MANIFEST).getFirst());
    return new SavedRecords(
        manifest.files().stream().map(entry -> new SavedFile(entry.summary())).toList(),
        manifest.forgottenThroughMs());
  }

  /** Opening it would make it. */
  private static void requireFile(Disk disk, String name) throws IOException {
    if (!disk.list().contains(name)) {
      throw new DamagedException(name + " is missing");
    }
  }
}
