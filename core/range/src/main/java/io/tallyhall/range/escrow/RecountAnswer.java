package io.tallyhall.range.escrow;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Count;
import io.tallyhall.ledger.budget.Fence;
import io.tallyhall.ledger.budget.HolderName;
import org.jspecify.annotations.Nullable;

/**
 * How a holder stands in a recount. A fenced one also says so unasked, until it may go on.
 *
 * @param last the end of its range
 * @param id that of the question, or {@link #NO_CENSUS}
 * @param firstClaim the number of its oldest pending one
 * @param count with {@code openHolds}, if it was asked and has ended its claims
 */
record RecountAnswer(
    String workspace,
    HolderName holder,
    Position last,
    long id,
    Fence fence,
    long firstClaim,
    long openHolds,
    @Nullable Count count)
    implements EscrowMessage {
  @Nullable Position successor() {
    return CensusRound.successor(new Bounds(holder.first(), last));
  }

  @Override
  public byte[] encode() {
    ByteWriter out = EscrowMessage.start(Type.RECOUNT_ANSWER, workspace);
    new Bounds(holder.address(), last).write(out);
    fence.write(out.fixed64(id));
    return out.varint(firstClaim).varint(openHolds).optional(count, Count::write).toArray();
  }

  static RecountAnswer readBody(ByteReader in) {
    String workspace = in.string();
    Bounds fromAddress = Bounds.read(in);
    return new RecountAnswer(
        workspace,
        HolderName.at(fromAddress.first()),
        fromAddress.last(),
        in.fixed64(),
        Fence.read(in),
        in.varint(),
        in.varint(),
        in.optional(Count::read));
  }
}
