package io.tallyhall.replication.persistence;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.platform.Disk;
import io.tallyhall.raft.Membership;
import io.tallyhall.replication.StateMachine;
import io.tallyhall.storage.PieceFile;
import io.tallyhall.storage.log.LogPosition;
import io.tallyhall.storage.records.StoreVersion;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Every replica of the node at one instant, which replaces the log up to there. Because it is one
 * instant, a split is either wholly inside it or wholly in the log after it.
 *
 * @param lostState the disk has at some time been found damaged
 * @param repaired the groups that have recovered from the last damage
 * @param givenUp see {@link DamagedGroups#gaveUp}
 * @param onlyRecalled see {@link DamagedGroups#isOnlyRecalled}
 */
public record Checkpoint(
    boolean lostState,
    DroppedGroups dropped,
    List<Part> parts,
    List<Long> repaired,
    List<Bounds> givenUp,
    boolean onlyRecalled,
    Testimony testimony) {
  public static final String FILE = "checkpoint";

  /** One replica. An empty one has an image of no pieces. */
  public record Part(SavedReplica replica, StateMachine.Image image) {}

  /**
   * What ties a checkpoint to the rest of its folder.
   *
   * @param owner the node that wrote it; 0 in version 1
   * @param logStart where the log takes over
   * @param store has the key records of all that came before
   */
  public record Stamp(long owner, LogPosition logStart, StoreVersion store) {
    boolean isForeignTo(long node) {
      return owner != 0 && owner != node;
    }
  }

  public record Stored(Checkpoint checkpoint, Stamp stamp) {}

  /**
   * Blocks. The file has every image's pieces, then a table of contents. Returns about its size.
   */
  public long write(Disk disk, Stamp stamp) throws IOException {
    long[] bytes = {0};
    PieceFile.write(
        disk,
        FILE,
        file ->
            emit(
                stamp,
                piece -> {
                  bytes[0] += piece.length;
                  file.accept(piece);
                }));
    return bytes[0];
  }

  private void emit(Stamp stamp, Consumer<byte[]> file) {
    ByteWriter contents = new ByteWriter().varint(stamp.logStart().number()).bool(lostState);
    contents.list(
        dropped.tombstones.entrySet(), (t, out) -> t.getValue().write(out.fixed64(t.getKey())));
    contents.varint(parts.size());
    for (Part part : parts) {
      int[] pieces = {0};
      part.image().encode(file.andThen(_ -> pieces[0]++));
      part.replica().write(contents.varint(pieces[0]));
    }
    contents.list(repaired, (group, out) -> out.fixed64(group));
    stamp.store().write(contents.fixed64(stamp.owner()).fixed64(stamp.logStart().run()));
    boolean hasForgotten = dropped.forgotten.length > 0;
    if (onlyRecalled || !testimony.isEmpty() || !givenUp.isEmpty() || hasForgotten) {
      testimony.write(contents.bool(onlyRecalled));
      contents.list(givenUp, Bounds::write);
    }
    if (hasForgotten) {
      contents.bytes(dropped.forgotten);
    }
    file.accept(contents.toArray());
  }

  /** Blocks. */
  public static Optional<Stored> read(Disk disk) throws IOException {
    return PieceFile.read(disk, FILE).map(Checkpoint::decode);
  }

  private static Stored decode(List<byte[]> pieces) {
    ByteReader contents = new ByteReader(pieces.getLast());
    long logStart = contents.varint();
    boolean lostState = contents.bool();
    var dropped = new DroppedGroups();
    List<Part> parts = new ArrayList<>();
    for (int left = contents.count(); left > 0; left--) {
      dropped.put(contents.fixed64(), Membership.read(contents));
    }
    int from = 0;
    for (int left = contents.count(); left > 0; left--) {
      List<byte[]> image = pieces.subList(from, from + contents.upTo(pieces.size()));
      parts.add(new Part(SavedReplica.read(contents), image::forEach));
      from += image.size();
    }
    List<Long> repaired = List.of();
    var position = new LogPosition(LogPosition.VERSION_1_RUN, logStart);
    var stamp = new Stamp(0, position, StoreVersion.UNNUMBERED);
    // Version 1 ends here.
    if (contents.remaining() > 0) {
      repaired = contents.list(ByteReader::fixed64);
      stamp =
          new Stamp(
              contents.fixed64(),
              new LogPosition(contents.fixed64(), logStart),
              StoreVersion.read(contents));
    }
    // Release 0.4.0 wrote no more.
    boolean onlyRecalled = contents.remaining() > 0 && contents.bool();
    Testimony testimony = contents.remaining() > 0 ? Testimony.read(contents) : new Testimony();
    List<Bounds> givenUp = contents.remaining() > 0 ? contents.list(Bounds::read) : List.of();
    if (contents.remaining() > 0) {
      dropped.forgotten = contents.bytes();
    }
    return new Stored(
        new Checkpoint(lostState, dropped, parts, repaired, givenUp, onlyRecalled, testimony),
        stamp);
  }
}
