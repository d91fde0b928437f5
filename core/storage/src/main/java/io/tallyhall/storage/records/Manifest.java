package io.tallyhall.storage.records;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.platform.Disk;
import io.tallyhall.storage.DamagedException;
import io.tallyhall.storage.PieceFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * The stored list of record files and losses. A file that it does not name is deleted.
 *
 * @param forgottenThroughMs the time of the newest record that has expired
 */
record Manifest(
    List<Entry> files,
    List<LostRecords> losses,
    long forgottenThroughMs,
    Lineage lineage,
    RestoredBounds restored) {
  /** Version 1 did not record what it forgot, but kept every record for at least this long. */
  static final long VERSION_1_KEPT_MS = TimeUnit.HOURS.toMillis(25);

  static final long FORGOTTEN_UNRECORDED = Long.MAX_VALUE;

  static final String NAME = "records";

  private static final int VERSION = 2;
  private static final Manifest ALL_LOST =
      new Manifest(
          List.of(),
          List.of(new LostRecords(Bounds.ALL, LostRecords.UNDATED)),
          0,
          Lineage.NONE,
          RestoredBounds.NONE);

  /** A file, those of its blocks whose loss is accounted for, and its age in running time. */
  record Entry(FileSummary summary, List<Integer> badBlocks, long ageMs) {
    void write(ByteWriter out) {
      summary.write(out);
      out.list(badBlocks, (block, to) -> to.varint(block));
    }

    static Entry read(ByteReader in) {
      return new Entry(
          FileSummary.read(in),
          in.list(from -> from.upTo(Integer.MAX_VALUE)),
          RecordFile.UNKNOWN_AGE_MS);
    }

    Entry withAge(long newAgeMs) {
      return new Entry(summary, badBlocks, newAgeMs);
    }
  }

  /** If it is damaged, or missing beside record files, nothing is known and so all is lost. */
  static Manifest load(Disk disk) throws IOException {
    try {
      Optional<List<byte[]>> pieces = PieceFile.read(disk, NAME);
      if (pieces.isPresent()) {
        return decode(pieces.get().getFirst());
      }
    } catch (DamagedException e) {
      return ALL_LOST;
    }
    return RecordFile.NAMES.list(disk).isEmpty()
        ? new Manifest(List.of(), List.of(), 0, Lineage.NONE, RestoredBounds.NONE)
        : ALL_LOST;
  }

  Manifest save(Disk disk) throws IOException {
    PieceFile.write(disk, NAME, encode());
    return this;
  }

  byte[] encode() {
    ByteWriter out =
        new ByteWriter()
            .u8(VERSION)
            .list(files, Entry::write)
            .list(losses, LostRecords::write)
            .varint(forgottenThroughMs);
    lineage.write(out);
    // Last, where release 0.5.0 does not look, so that a node can still go back to it.
    files.forEach(file -> out.varint(file.ageMs()));
    if (!restored.stretches().isEmpty()) {
      out.list(restored.stretches(), Bounds::write);
    }
    return out.toArray();
  }

  static Manifest decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    int version = in.u8();
    if (version < 1 || version > VERSION) {
      throw new MalformedException(
          "the record files have format version "
              + version
              + "; this release reads up to "
              + VERSION);
    }
    List<Entry> files = new ArrayList<>(in.list(Entry::read));
    List<LostRecords> losses = in.list(LostRecords::read);
    long forgottenThroughMs = version == 1 ? FORGOTTEN_UNRECORDED : in.varint();
    Lineage lineage = version == 1 ? Lineage.OF_VERSION_1 : Lineage.read(in);
    if (in.remaining() > 0) {
      files.replaceAll(file -> file.withAge(in.varint()));
    }
    var restored = new RestoredBounds(in.remaining() > 0 ? in.list(Bounds::read) : List.of());
    return new Manifest(files, losses, forgottenThroughMs, lineage, restored);
  }
}
