package io.tallyhall.ledger.command;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.claims.DenialGrounds;
import java.util.List;

/**
 * Takes a limit's ended credit out of its budgets, and moves the rest into its current period.
 *
 * @param takeBack the key of a grant that ends first, or empty
 * @param ended the keys of the credit that had ended when the census began
 * @param tallies from a census of a split workspace
 * @param grounds what shows that the budgets with credit lie wholly at home
 */
public record CreditCommand(
    Position home,
    String workspace,
    String name,
    String takeBack,
    List<String> ended,
    List<Tally> tallies,
    DenialGrounds grounds)
    implements Command.OfPlans {
  /** With no census, which is all that a workspace in one range needs. */
  public CreditCommand(Position home, String workspace, String name, String takeBack) {
    this(home, workspace, name, takeBack, List.of(), List.of(), DenialGrounds.NONE);
  }

  /** One budget's usage over all holders. */
  public record Tally(Budget budget, BudgetCounters sum) {
    private void write(ByteWriter out) {
      budget.write(out);
      sum.write(out);
    }

    private static Tally read(ByteReader in) {
      return new Tally(Budget.read(in), BudgetCounters.read(in));
    }
  }

  @Override
  public void write(ByteWriter out) {
    grounds.write(
        CommandCodec.start(Tag.SETTLE_CREDIT, this, out)
            .string(name)
            .string(takeBack)
            .list(ended, (key, to) -> to.string(key))
            .list(tallies, Tally::write));
  }

  static CreditCommand read(Position home, ByteReader in) {
    return new CreditCommand(
        home,
        in.string(),
        in.string(),
        in.string(),
        in.list(ByteReader::string),
        in.list(Tally::read),
        DenialGrounds.read(in));
  }
}
