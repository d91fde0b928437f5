package io.tallyhall.ledger.command;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Units;

/** Goes ahead of a grant, with the usage that the budget's earlier grants must pay for. */
public record BookCommand(Position home, String workspace, Units used) implements Command.OfPlans {
  @Override
  public void write(ByteWriter out) {
    used.write(CommandCodec.start(Tag.BOOK_GRANTS, this, out));
  }
}
