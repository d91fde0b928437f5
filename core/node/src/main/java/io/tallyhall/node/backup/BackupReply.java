package io.tallyhall.node.backup;

import static java.util.Objects.requireNonNull;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Status;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.storage.records.RecordTally;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link BackupRequest}. */
public sealed interface BackupReply {
  /** After {@code BUSY}, {@code MOVING} or {@code NOT_FOUND}, another try may succeed. */
  record Failed(Status status, String message) implements BackupReply {}

  record Done() implements BackupReply {}

  /**
   * What one node has.
   *
   * @param settings the node's copy of the cluster's, with their {@code settingsVersion}
   * @param self null from a node of 0.4.0 or earlier
   */
  record Inventory(
      long cluster,
      long timeMs,
      long retentionMs,
      long settingsVersion,
      Map<String, String> settings,
      List<ReplicaInfo> replicas,
      @Nullable Self self)
      implements BackupReply {}

  /**
   * @param http the address that the node advertises
   * @param zoneRules the edition of its time zone table
   * @param rivals the names of nodes whose folders have another history than this one's
   * @param foundedForRestore if not, as for a {@code dev} cluster, a restore into it is a rehearsal
   */
  record Self(
      String name, String http, String zoneRules, List<String> rivals, boolean foundedForRestore) {}

  /**
   * @param damaged its disk was found damaged, so its log may end before its records do
   * @param lostKeys some of its records are lost, or cannot be read
   * @param mergedAt of two ranges that overlap, the one with the higher is from after a merge
   */
  record ReplicaInfo(
      long range,
      Bounds bounds,
      boolean leads,
      long lastTerm,
      long lastIndex,
      boolean damaged,
      boolean lostKeys,
      long mergedAt) {}

  /**
   * Where a node is, and the ranges that it leads.
   *
   * @param takesReplicas false if it drains, is behind, or belongs to a single cluster
   * @param starting it has not caught up yet, and may take replicas once it has
   */
  record Layout(
      String zone, String host, boolean takesReplicas, boolean starting, List<LedRange> led)
      implements BackupReply {}

  /** {@code voters} are names. */
  record LedRange(long range, Bounds bounds, List<String> voters) {}

  /**
   * The range's entries up to {@code index} hold all that it acknowledged before the call.
   *
   * @param lacks null, unless a stopped range keeps that from being sure; then it says so in words
   */
  record Barrier(long range, long index, @Nullable String lacks) implements BackupReply {}

  /**
   * The image's bounds, and the time of its last entry.
   *
   * @param nextSinceMs the range's later decisions are recorded under this time or a later one
   * @param scans whether {@link BackupRequest.Scan} is answered: not in a salvage
   * @param lostKeys only in a salvage: the disk is damaged, so some records will be left out
   * @param mergedAt as in {@link ReplicaInfo}
   * @param restoredAtMs when a restore brought older records; 0 if none has, and before 0.8.0
   * @param withoutHolds the image has no open hold; false before 0.9.0
   */
  record Opened(
      Bounds bounds,
      long timeMs,
      long nextSinceMs,
      boolean scans,
      boolean lostKeys,
      long mergedAt,
      long restoredAtMs,
      boolean withoutHolds)
      implements BackupReply {}

  /**
   * Pieces of the image, then chunks of records; about 1 MB at most.
   *
   * @param tallies of the windows that a scan has finished
   */
  record Page(
      List<byte[]> image, List<byte[]> records, @Nullable List<RecordTally> tallies, boolean last)
      implements BackupReply {
    /** For a caller that accepts it in place of JSON. */
    public void write(ByteWriter out) {
      out.list(image, (piece, to) -> to.bytes(piece))
          .list(records, (chunk, to) -> to.bytes(chunk))
          .list(
              requireNonNull(tallies),
              (tally, to) ->
                  to.varint(tally.windowMs()).varint(tally.count()).fixed64(tally.digest()))
          .bool(last);
    }

    public static Page read(ByteReader in) {
      return new Page(
          in.list(ByteReader::bytes),
          in.list(ByteReader::bytes),
          in.list(from -> new RecordTally(from.varint(), from.varint(), from.fixed64())),
          in.bool());
    }
  }

  /** {@code complete} if the replica needs no more of the restore's keys there. */
  record Loaded(boolean complete) implements BackupReply {}

  /**
   * @param finished whether the range has finished this restore
   * @param timeMs of the range's log
   * @param format the cluster's; 0 from release 0.5.0
   */
  record Restored(boolean finished, long timeMs, int format) implements BackupReply {}
}
