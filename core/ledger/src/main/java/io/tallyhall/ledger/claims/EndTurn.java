package io.tallyhall.ledger.claims;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.HolderName;
import org.jspecify.annotations.Nullable;

/**
 * The place of a hold's end in a row of them, which home logs without waiting for their verdicts.
 * If one is put off after all, so are the rest. From cluster format 8.
 *
 * @param homeEndsAt the row counts on home's own holds up to here, which apply can see
 * @param holder whose claim of that number comes just before in the row; null if none does
 */
public record EndTurn(Position homeEndsAt, @Nullable HolderName holder, long number) {
  public EndTurn after(HolderName previous, long claim) {
    return new EndTurn(homeEndsAt, previous, claim);
  }

  void write(ByteWriter out) {
    homeEndsAt.write(out);
    out.optional(holder, HolderName::write).varint(number);
  }

  static EndTurn read(ByteReader in) {
    return new EndTurn(Position.read(in), in.optional(HolderName::read), in.varint());
  }
}
