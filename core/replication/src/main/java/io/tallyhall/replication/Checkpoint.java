package io.tallyhall.replication;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.platform.Disk;
import io.tallyhall.raft.Membership;
import io.tallyhall.storage.PieceFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Every replica of the node at one instant, which replaces the log before {@code logStart}. Because
 * it is one instant, a split is either wholly inside it or wholly in the log after it.
 *
 * @param lostState the disk has at some time been found damaged
 * @param tombstones why each dropped replica was dropped, by group
 * @param repaired the groups that have recovered from the last damage
 */
record Checkpoint(
    long logStart,
    boolean lostState,
    TreeMap<Long, Membership> tombstones,
    List<Part> parts,
    List<Long> repaired) {
  static final String FILE = "checkpoint";

  /** One replica. An empty one has an image of no pieces. */
  record Part(SavedReplica replica, StateMachine.Image image) {}

  static Checkpoint empty(long logStart, boolean lostState) {
    return new Checkpoint(logStart, lostState, new TreeMap<>(), List.of(), List.of());
  }

  /**
   * Blocks. The file has every image's pieces, then a table of contents. Returns about its size.
   */
  long write(Disk disk) throws IOException {
    long[] bytes = {0};
    PieceFile.write(
        disk,
        FILE,
        file ->
            emit(
                piece -> {
                  bytes[0] += piece.length;
                  file.accept(piece);
                }));
    return bytes[0];
  }

  private void emit(Consumer<byte[]> file) {
    ByteWriter contents = new ByteWriter().varint(logStart).bool(lostState);
    contents.list(tombstones.entrySet(), (t, out) -> t.getValue().write(out.fixed64(t.getKey())));
    contents.varint(parts.size());
    for (Part part : parts) {
      int[] pieces = {0};
      part.image().encode(file.andThen(_ -> pieces[0]++));
      part.replica().write(contents.varint(pieces[0]));
    }
    contents.list(repaired, (group, out) -> out.fixed64(group));
    file.accept(contents.toArray());
  }

  /** Blocks. A new disk has an empty checkpoint. */
  static Checkpoint read(Disk disk) throws IOException {
    return PieceFile.read(disk, FILE).map(Checkpoint::decode).orElseGet(() -> empty(0, false));
  }

  private static Checkpoint decode(List<byte[]> pieces) {
    ByteReader contents = new ByteReader(pieces.getLast());
    var checkpoint =
        new Checkpoint(
            contents.varint(),
            contents.bool(),
            new TreeMap<>(),
            new ArrayList<>(),
            new ArrayList<>());
    for (int left = contents.count(); left > 0; left--) {
      checkpoint.tombstones.put(contents.fixed64(), Membership.read(contents));
    }
    int from = 0;
    for (int left = contents.count(); left > 0; left--) {
      List<byte[]> image = pieces.subList(from, from + contents.upTo(pieces.size()));
      checkpoint.parts.add(new Part(SavedReplica.read(contents), image::forEach));
      from += image.size();
    }
    // Version 1 ends here.
    if (contents.remaining() > 0) {
      checkpoint.repaired.addAll(contents.list(ByteReader::fixed64));
    }
    return checkpoint;
  }
}
