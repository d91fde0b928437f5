package io.tallyhall.replication.state;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.raft.LogId;
import io.tallyhall.raft.Membership;
import java.util.List;

/**
 * The one log entry that widens a range by its sealed right neighbour. It has that range's whole
 * image, so a replica applies the same whatever its node has of the neighbour.
 *
 * @param sealed an entry of that group at which it had this state
 */
public record Absorption(long group, LogId sealed, GroupConfig config, List<byte[]> image) {
  /** The tombstone of an absorbed group. No membership can come after it. */
  public static final Membership GONE =
      new Membership(new LogId(Long.MAX_VALUE, Long.MAX_VALUE), List.of(), List.of());

  public byte[] encode() {
    ByteWriter out = new ByteWriter().fixed64(group);
    sealed.write(out);
    config.write(out);
    return out.list(image, (piece, to) -> to.bytes(piece)).toArray();
  }

  public static Absorption decode(byte[] command) {
    ByteReader in = new ByteReader(command);
    return new Absorption(
        in.fixed64(), LogId.read(in), GroupConfig.read(in), in.list(ByteReader::bytes));
  }
}
