package io.tallyhall.ledger;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.claims.DenialGrounds;
import java.util.List;

/**
 * Ends a limit's expired credit, moves the rest into its current period, and perhaps takes a grant
 * back.
 *
 * @param takeBack the key of that grant, or empty
 * @param tallies from a census of a split workspace
 * @param grounds what shows that the budgets with credit lie wholly at home
 */
public record CreditCommand(
    Position home,
    String workspace,
    String name,
    String takeBack,
    List<Tally> tallies,
    DenialGrounds grounds)
    implements Command.OfPlans {
  /** One budget's sums over all holders. */
  public record Tally(Budget budget, long used, long held, long openHolds) {
    private void write(ByteWriter out) {
      budget.write(out);
      out.varint(used).varint(held).varint(openHolds);
    }

    private static Tally read(ByteReader in) {
      return new Tally(Budget.read(in), in.varint(), in.varint(), in.varint());
    }
  }

  @Override
  public void write(ByteWriter out) {
    grounds.write(
        CommandCodec.start(Tag.SETTLE_CREDIT, this, out)
            .string(name)
            .string(takeBack)
            .list(tallies, Tally::write));
  }

  static CreditCommand read(Position home, ByteReader in) {
    return new CreditCommand(
        home, in.string(), in.string(), in.string(), in.list(Tally::read), DenialGrounds.read(in));
  }
}
