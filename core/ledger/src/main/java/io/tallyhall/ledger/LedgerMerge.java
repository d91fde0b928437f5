package io.tallyhall.ledger;

import io.tallyhall.api.Bounds;
import io.tallyhall.api.Position;
import io.tallyhall.ledger.budget.Account;
import io.tallyhall.ledger.command.Command;
import io.tallyhall.ledger.earlier.Version1;
import io.tallyhall.ledger.rules.AlertRules;
import io.tallyhall.ledger.state.LedgerState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Merges a range into its left neighbour. Only home absorbs a holder, since it alone has the other
 * end of every transfer and verdict.
 */
public final class LedgerMerge {
  private LedgerMerge() {}

  public static boolean isPossible(Ledger left, Ledger right) {
    Position cut = right.state().bounds().first();
    Position home = cut.firstOfWorkspace();
    return !left.state().restoreState().isLoading()
        && !right.state().restoreState().isLoading()
        && !awaitsARecount(left.state(), right.state())
        && !awaitsARecount(right.state(), left.state())
        && (right.state().isUpgraded() || right.state().accounts().isEmpty())
        && (cut.equals(home)
            || (left.state().bounds().contains(home)
                && left.state().accounts().ranksLike(right.state().accounts(), home)));
  }

  /** A mark of an earlier format fences its range as that enters format 9, but not in a merge. */
  private static boolean awaitsARecount(LedgerState one, LedgerState other) {
    return one.accounts().anyFenced()
        || (one.usesFormat9()
            ? one.lossMark().awaitsStamp()
            : one.lossMark().isSet() && other.usesFormat9());
  }

  /** Only if it {@link #isPossible}, and the right range has no claim pending. */
  public static void absorb(Ledger left, Bounds bounds, Version1 version1, Iterator<byte[]> image) {
    // It may have been idle since before format 6.
    left.beginEntry(6, 0);
    List<Account> homes = left.state().accounts().sharingHash(bounds.first());
    Iterator<byte[]> pieces =
        homes.isEmpty()
            ? image
            : prepareHolders(
                left, homes, LedgerImage.restore(bounds, left.state().records(), version1, image));
    LedgerImage.join(left.state(), bounds, version1, pieces);
    // A sole holder takes no census that would find what the other had caused.
    left.state()
        .accounts()
        .sharingHash(bounds.first())
        .forEach(home -> AlertRules.review(left.state(), home));
  }

  /**
   * Returns their image, once they have their homes' limits and no claims of theirs are remembered.
   */
  private static Iterator<byte[]> prepareHolders(Ledger left, List<Account> homes, Ledger right) {
    if (right.state().claims().anyPending()) {
      throw new AssertionError("a range was sealed while claims were pending");
    }
    right.state().advanceTo(left.state().timeMs());
    right.beginEntry(Math.max(left.state().format(), 6), 0);
    for (Account home : homes) {
      right.apply(new Command.Adopt(home.first(), home.name(), home.limitSet()));
      Account holder = right.state().accounts().get(home.slot(), home.rank());
      right.state().claims().forgetNumbering(holder);
      left.state().claims().forgetVerdicts(holder);
    }
    List<byte[]> pieces = new ArrayList<>();
    right.freeze().encode(pieces::add);
    return pieces.iterator();
  }
}
