package io.tallyhall.ledger.command;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteReader;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.Budget;
import io.tallyhall.ledger.budget.BudgetCounters;
import java.util.List;

/** Raises a workspace's alerts, or forgets those that have been sent. */
public sealed interface AlertCommand extends Command.OfPlans {
  /**
   * One budget's sums over all holders.
   *
   * @param closed whether they can no longer change
   */
  record Count(Budget budget, BudgetCounters sum, boolean closed) {
    private void write(ByteWriter out) {
      budget.write(out);
      sum.write(out);
      out.bool(closed);
    }

    private static Count read(ByteReader in) {
      return new Count(Budget.read(in), BudgetCounters.read(in), in.bool());
    }
  }

  /** {@code counts} are from a census of that version. A workspace in one range needs none. */
  record Look(Position home, String workspace, long limitSetVersion, List<Count> counts)
      implements AlertCommand {
    @Override
    public void write(ByteWriter out) {
      CommandCodec.start(Tag.LOOK_FOR_ALERTS, this, out)
          .varint(limitSetVersion)
          .list(counts, Count::write);
    }

    static Look read(Position home, ByteReader in) {
      return new Look(home, in.string(), in.varint(), in.list(Count::read));
    }
  }

  /** Judges this range's next subjects and members by their limits' changes. From format 9. */
  record TellParties(Position home, String workspace) implements AlertCommand {
    @Override
    public void write(ByteWriter out) {
      CommandCodec.start(Tag.TELL_PARTIES, this, out);
    }
  }

  /** Those alerts were taken, or are given up. */
  record Forget(Position home, String workspace, List<Position> ids) implements AlertCommand {
    @Override
    public void write(ByteWriter out) {
      CommandCodec.start(Tag.FORGET_ALERTS, this, out).list(ids, Position::write);
    }

    static Forget read(Position home, ByteReader in) {
      return new Forget(home, in.string(), in.list(Position::read));
    }
  }
}
