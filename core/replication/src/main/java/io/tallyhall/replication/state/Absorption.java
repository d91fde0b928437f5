package io.tallyhall.replication.state;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.raft.History;
import io.tallyhall.raft.LogId;
import io.tallyhall.raft.Membership;
import java.util.List;

/**
 * The one log entry that widens a range by its sealed right neighbour. It has that range's whole
 * image, so a replica applies the same whatever its node has of the neighbour.
 *
 * @param sealed an entry of that group at which it had this state
 * @param signers of its log until then
 */
public record Absorption(
    long group, LogId sealed, GroupConfig config, List<Long> signers, List<byte[]> image) {
  /** The tombstone of an absorbed group. No membership can come after it. */
  public static final Membership GONE =
      new Membership(new LogId(Long.MAX_VALUE, Long.MAX_VALUE), List.of(), List.of());

  /** At most one more than a range keeps, by which it knows that it has not kept them all. */
  public static List<Long> signersOf(History history) {
    return history.signatures().stream()
        .map(History.Signature::signer)
        .limit(AbsorbedSignatures.MOST_KEPT + 1)
        .toList();
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().fixed64(group);
    sealed.write(out);
    config.write(out);
    out.list(signers, (signer, to) -> to.fixed64(signer));
    return out.list(image, (piece, to) -> to.bytes(piece)).toArray();
  }

  public static Absorption decode(byte[] command) {
    ByteReader in = new ByteReader(command);
    return new Absorption(
        in.fixed64(),
        LogId.read(in),
        GroupConfig.read(in),
        in.list(ByteReader::fixed64),
        in.list(ByteReader::bytes));
  }
}
