package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.claims.Claim;
import java.util.List;

/**
 * From a holder to home: its claims from number {@code first} on.
 *
 * @param copied home may forget the verdicts before this number
 */
record ClaimBatch(
    String workspace,
    Position holder,
    long limitSetVersion,
    long copied,
    long first,
    List<Claim> claims)
    implements EscrowMessage {
  @Override
  public byte[] encode() {
    ByteWriter out = EscrowMessage.start(Type.CLAIMS, workspace);
    holder.write(out);
    return out.varint(limitSetVersion)
        .varint(copied)
        .varint(first)
        .list(claims, Claim::write)
        .toArray();
  }

  static ClaimBatch readBody(ByteReader in) {
    return new ClaimBatch(
        in.string(),
        Position.read(in),
        in.varint(),
        in.varint(),
        in.varint(),
        in.list(Claim::read));
  }
}
