package io.tallyhall.ledger.command;

import io.tallyhall.api.Position;
import io.tallyhall.api.bytes.ByteWriter;
import io.tallyhall.ledger.budget.IdleRun;
import io.tallyhall.ledger.claims.DenialGrounds;
import java.util.List;

/** What home's leader logs for a workspace's wallets, from cluster format 7. */
public sealed interface WalletCommand extends Command.OfPlans {
  /**
   * Opens the wallets that wait, and applies their due events.
   *
   * @param throughMs no other holder has an open hold that ends by then
   */
  record Advance(Position home, String workspace, long throughMs, List<IdleRun> idleRuns)
      implements WalletCommand {
    @Override
    public void write(ByteWriter out) {
      CommandCodec.start(Tag.ADVANCE_WALLETS, this, out)
          .varint(throughMs)
          .list(idleRuns, IdleRun::write);
    }
  }

  /**
   * A census has shown that every holder has told its usage in those rounds.
   *
   * @param latestMs the latest time among those holders
   */
  record Counted(
      Position home, String workspace, List<DenialGrounds.Gathering> rounds, long latestMs)
      implements WalletCommand {
    @Override
    public void write(ByteWriter out) {
      CommandCodec.start(Tag.COUNT_WALLETS, this, out)
          .list(rounds, DenialGrounds.Gathering::write)
          .varint(latestMs);
    }
  }

  /** Ends one grant of the limit with that name. */
  record TakeBack(Position home, String workspace, String name, String key)
      implements WalletCommand {
    @Override
    public void write(ByteWriter out) {
      CommandCodec.start(Tag.TAKE_BACK, this, out).string(name).string(key);
    }
  }

  /** Saves memory, since no key from before that instant is remembered. */
  record Fold(Position home, String workspace, long oldestKeyMs) implements WalletCommand {
    @Override
    public void write(ByteWriter out) {
      CommandCodec.start(Tag.FOLD_WALLETS, this, out).varint(oldestKeyMs);
    }
  }
}
