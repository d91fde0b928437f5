package io.tallyhall.replication.state;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.raft.History;
import io.tallyhall.raft.LogId;
import io.tallyhall.raft.Membership;

/**
 * Which state a snapshot holds: that of the group once {@code last} is applied.
 *
 * @param recordsAfter records of this entry and earlier ones may be left out; 0 if none is
 * @param heapBytes what the state takes once it is restored
 * @param history through {@code last}
 */
public record SnapshotHeader(
    LogId last,
    Membership membership,
    GroupConfig config,
    long recordsAfter,
    long heapBytes,
    History history) {
  public byte[] encode() {
    ByteWriter out = new ByteWriter();
    last.write(out);
    membership.write(out);
    config.write(out);
    out.varint(recordsAfter).varint(heapBytes);
    if (!history.isEmpty()) {
      history.write(out);
    }
    return out.toArray();
  }

  public static SnapshotHeader decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes);
    return new SnapshotHeader(
        LogId.read(in),
        Membership.read(in),
        GroupConfig.read(in),
        in.varint(),
        in.varint(),
        in.remaining() > 0 ? History.read(in) : History.NONE);
  }
}
