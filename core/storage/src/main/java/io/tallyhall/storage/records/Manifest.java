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
 * @param restored where the store has all the records of its cluster's restore. Those reach each
 *     node directly and are in no log, so only this says whether they came.
 * @param vacated where records were freed because no replica needed them
 */
record Manifest(
    List<Entry> files,
    List<LostRecords> losses,
    long forgottenThroughMs,
    Lineage lineage,
    PositionSet restored,
    PositionSet vacated) {
  /** Version 1 did not record what it forgot, but kept every record for at least this long. */
  static final long VERSION_1_KEPT_MS = TimeUnit.HOURS.toMillis(25);

  static final long FORGOTTEN_UNRECORDED = Long.MAX_VALUE;

  static final String NAME = "records";

  private static final int VERSION = 3;
  private static final int VERSION_OF_0_5 = 2;
  private static final Manifest ALL_LOST =
      new Manifest(
          List.of(),
          List.of(new LostRecords(Bounds.ALL, LostRecords.UNDATED)),
          0,
          Lineage.NONE,
          PositionSet.NONE,
          PositionSet.NONE);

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
        ? new Manifest(List.of(), List.of(), 0, Lineage.NONE, PositionSet.NONE, PositionSet.NONE)
        : ALL_LOST;
  }

  long wantedMemoryBytes() {
    return files.stream().mapToLong(file -> file.summary().memoryBytes()).sum();
  }

  Manifest save(Disk disk) throws IOException {
    PieceFile.write(disk, NAME, encode());
    return this;
  }

  byte[] encode() {
    // Neither comes about before cluster format 6.
    boolean isNew =
        !vacated.stretches().isEmpty()
            || files.stream().anyMatch(file -> file.summary().hasLayout());
    ByteWriter out =
        new ByteWriter()
            .u8(isNew ? VERSION : VERSION_OF_0_5)
            .list(files, Entry::write)
            .list(losses, LostRecords::write)
            .varint(forgottenThroughMs);
    lineage.write(out);
    // Last, where release 0.5.0 does not look, so that a node can still go back to it.
    files.forEach(file -> out.varint(file.ageMs()));
    out.list(restored.stretches(), Bounds::write);
    losses.forEach(loss -> out.varint(loss.oldestMs()));
    if (isNew) {
      files.forEach(file -> file.summary().writeLayout(out));
      out.list(vacated.stretches(), Bounds::write);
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
    var restored = PositionSet.of(in.remaining() > 0 ? in.list(Bounds::read) : List.of());
    if (in.remaining() > 0) {
      losses.replaceAll(loss -> new LostRecords(loss.bounds(), in.varint(), loss.newestMs()));
    }
    PositionSet vacated = PositionSet.NONE;
    if (version > VERSION_OF_0_5) {
      files.replaceAll(
          file -> new Entry(file.summary().withLayout(in), file.badBlocks(), file.ageMs()));
      vacated = PositionSet.of(in.list(Bounds::read));
    }
    return new Manifest(files, losses, forgottenThroughMs, lineage, restored, vacated);
  }
}
