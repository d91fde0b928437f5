package io.tallyhall.ledger;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.BudgetCounters;
import io.tallyhall.ledger.claims.DenialGrounds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes a limit's ended credit out of its budgets, and moves the rest into its current period.
 *
 * @param takeBack the key of a grant that ends first, or empty
 * @param ended the keys of the credit that had ended when the census began
 * @param tallies from a census of a split workspace
 * @param grounds what shows that the budgets with credit lie wholly at home
 * @param asOf null if it applies as of its entry
 */
public record CreditCommand(
    Position home,
    String workspace,
    String name,
    String takeBack,
    List<String> ended,
    List<Tally> tallies,
    DenialGrounds grounds,
    @Nullable CreditTime asOf)
    implements Command.OfPlans {
  /** With no census, which is all that a workspace in one range needs. */
  public CreditCommand(Position home, String workspace, String name, String takeBack) {
    this(home, workspace, name, takeBack, List.of(), List.of(), DenialGrounds.NONE, null);
  }

  public CreditCommand with(CreditTime time) {
    return new CreditCommand(home, workspace, name, takeBack, ended, tallies, grounds, time);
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
        CommandCodec.start(asOf == null ? Tag.SETTLE_CREDIT : Tag.SETTLE_CREDIT_AS_OF, this, out)
            .string(name)
            .string(takeBack)
            .list(ended, (key, to) -> to.string(key))
            .list(tallies, Tally::write));
    if (asOf != null) {
      asOf.write(out);
    }
  }

  static CreditCommand read(Tag tag, Position home, ByteReader in) {
    return new CreditCommand(
        home,
        in.string(),
        in.string(),
        in.string(),
        in.list(ByteReader::string),
        in.list(Tally::read),
        DenialGrounds.read(in),
        tag == Tag.SETTLE_CREDIT ? null : CreditTime.read(in));
  }
}
