package io.tallyhall.range.escrow;

import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.api.bytes.MalformedException;
import io.tallyhall.ledger.budget.Recount;
import io.tallyhall.ledger.command.CommandCodec;
import io.tallyhall.ledger.command.RecountCommand;
import io.tallyhall.ledger.limits.LimitSet;
import java.util.List;

/**
 * Home asks a holder to log a step of a recount, and then to say how it stands.
 *
 * @param id {@link #NO_CENSUS} if it wants no answer
 * @param limits how many home has
 * @param cuts see {@link Recount#cuts}
 */
record RecountQuestion(RecountCommand step, long id, int limits, List<Long> cuts)
    implements EscrowMessage {
  @Override
  public String workspace() {
    return step.workspace();
  }

  @Override
  public byte[] encode() {
    ByteWriter out = EscrowMessage.start(Type.RECOUNT_QUESTION, "");
    step.write(out);
    return out.fixed64(id).varint(limits).list(cuts, (cut, to) -> to.varint(cut)).toArray();
  }

  static RecountQuestion readBody(ByteReader in) {
    in.string();
    if (!(CommandCodec.read(in) instanceof RecountCommand step)) {
      throw new MalformedException("a recount has a step of another kind");
    }
    return new RecountQuestion(
        step, in.fixed64(), in.upTo(LimitSet.MAX_LIMITS_EVER), in.list(ByteReader::varint));
  }
}
