package io.tallyhall.range.escrow;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.budget.HolderName;
import io.tallyhall.ledger.budget.Units;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A holder asks what home's pools have to spare, and gets the same back with that. Nothing is
 * logged, since it only settles which limit a denial names. From cluster format 9.
 *
 * @param spare null in the question
 */
record SpareCall(String workspace, HolderName holder, long id, @Nullable List<Units> spare)
    implements EscrowMessage {
  SpareCall answeredBy(Account home, long nowMs) {
    List<Units> pools =
        home.limitSet().live().stream()
            .filter(it -> it.spec().isPooled() && home.hasPeriod(it.id(), nowMs))
            .map(it -> new Units(home.budgetAt(it.id(), nowMs), home.surelyFree(it.id(), nowMs)))
            .toList();
    return new SpareCall(workspace, holder, id, pools);
  }

  @Override
  public byte[] encode() {
    ByteWriter out = EscrowMessage.start(Type.SPARE_CALL, workspace);
    holder.address().write(out);
    return out.fixed64(id).optional(spare, (pools, to) -> to.list(pools, Units::write)).toArray();
  }

  static SpareCall readBody(ByteReader in) {
    return new SpareCall(
        in.string(),
        HolderName.at(Position.read(in)),
        in.fixed64(),
        in.optional(from -> from.list(Units::read)));
  }
}
