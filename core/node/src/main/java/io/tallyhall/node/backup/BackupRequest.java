package io.tallyhall.node.backup;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.cluster.directory.RestoreMark;
import io.tallyhall.ledger.command.Command;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * A call to one particular node. Each may be repeated. In snake case, each is its own JSON body.
 */
public sealed interface BackupRequest {
  /** About the most that a page of keys takes, either way. */
  int PAGE_BYTES = 1_100_000;

  /** Answered by {@link BackupReply.Inventory}. */
  record Inventory() implements BackupRequest {}

  /** For the leader of that position; answered by {@link BackupReply.Barrier}. */
  record Barrier(Position position) implements BackupRequest {}

  /** The same for a holder whose home has stopped, so that its claims may never get verdicts. */
  record BarrierWithoutHome(Position position) implements BackupRequest {}

  /**
   * For the leader of that position, which then merges nothing for a minute; answered by {@link
   * BackupReply.Done}.
   */
  record Hold(Position position) implements BackupRequest {}

  /**
   * Freezes a replica's image and its records in one instant; answered by {@link
   * BackupReply.Opened}.
   *
   * @param export chosen by the caller, to name it in later calls
   * @param bounds only records within these are read
   * @param index the replica must have applied this entry
   * @param sinceMs only records that ended at or after this are read
   * @param salvage whether to include the replica's entries that are not known to be committed
   */
  record Open(long export, long range, Bounds bounds, long index, long sinceMs, boolean salvage)
      implements BackupRequest {}

  /**
   * Pages count from 0, and only the last may be read again; answered by {@link BackupReply.Page}.
   */
  record Read(long export, long page) implements BackupRequest {}

  /**
   * In place of {@link Read}, where {@link BackupReply.Opened#scans}. It tallies the records from
   * {@code fromMs} through {@code throughMs}, and sends those from {@code sendFromMs} on. After a
   * last page, the next begins another pass over the same records, with the times that it gives.
   */
  record Scan(long export, long page, long fromMs, long sendFromMs, long throughMs)
      implements BackupRequest {}

  /** Answered by {@link BackupReply.Done}. */
  record Close(long export) implements BackupRequest {}

  /**
   * For a range's leader; answered by {@link BackupReply.Restored}.
   *
   * @param command a {@link Command.Restore}, as it stands in the log
   */
  record Restore(byte[] command) implements BackupRequest {}

  /** For a replica with those bounds; answered by {@link BackupReply.Loaded}. */
  record Loaded(long range, Bounds bounds) implements BackupRequest {}

  /**
   * Gives one replica a page of all the keys that a restore has within some bounds; answered by
   * {@link BackupReply.Done}. Its body is these bytes, and not JSON.
   *
   * @param index the replica must have applied this entry, so that it has the restore's limits
   * @param page counts from 0, which starts over. One restore has the same pages in every run
   * @param chunks none in the last page, which is answered once all are synced
   */
  record Load(long restore, long range, Bounds bounds, long index, long page, List<byte[]> chunks)
      implements BackupRequest {
    /** It is measured first, since a restore makes gigabytes of these. */
    public byte[] encode() {
      int size =
          write(new ByteWriter(), (chunk, to) -> to.varint(chunk.length)).size()
              + chunks.stream().mapToInt(chunk -> chunk.length).sum();
      ByteWriter out = write(new ByteWriter(size), (chunk, to) -> to.bytes(chunk));
      return out.array().length == size ? out.array() : out.toArray();
    }

    private ByteWriter write(ByteWriter out, BiConsumer<byte[], ByteWriter> writeChunk) {
      bounds.write(out.fixed64(restore).fixed64(range));
      return out.varint(index).varint(page).list(chunks, writeChunk);
    }

    public static Load read(ByteReader in) {
      return new Load(
          in.fixed64(),
          in.fixed64(),
          Bounds.read(in),
          in.varint(),
          in.varint(),
          in.list(ByteReader::bytes));
    }
  }

  /** Answered by {@link BackupReply.Layout}. */
  record Layout() implements BackupRequest {}

  /** For a range's leader; answered by {@link BackupReply.Done} once the split is proposed. */
  record Cut(long range, List<Position> points) implements BackupRequest {}

  /** Moves a replica between the named nodes; answered by {@link BackupReply.Done} once it has. */
  record Move(long range, String from, String to) implements BackupRequest {}

  /** Tells the whole cluster how far a restore is; answered by {@link BackupReply.Done}. */
  record Mark(long restore, RestoreMark step) implements BackupRequest {}
}
